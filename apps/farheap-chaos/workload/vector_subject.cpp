// A `Vector` of cells that share chunks, so that threads on different keys meet in one object.
#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "farheap/task.hpp"
#include "farheap/vector.hpp"
#include "workload/confirmed_root.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint32_t kVectorKeys = 20'000;

class VectorSubject final : public Subject {
 public:
  VectorSubject(Heap& heap, Recorder& recorder)
      : Subject(recorder, Container::kVector, kVectorKeys),
        cells_(confirmed_root<Vector<Cell>>(heap, "vector")) {
    if (cells_.size() == kVectorKeys) return;
    cells_.resize(kVectorKeys);
    heap.flush();
  }

 private:
  struct Element {
    void evict() const { cells.evict(index); }
    bool is_local() const { return cells.is_local(index); }

    const Vector<Cell>& cells;
    std::uint64_t index;
  };

  void step(Key key, Dice& dice) override {
    const std::uint32_t roll = dice.below(100);
    if (dice.one_in(5000)) {
      iterate();
    } else if (dice.one_in(10)) {
      use_run(key, dice);
    } else if (roll < 45) {
      read(key);
    } else if (roll < 65) {
      recorder().act(Call::kPut, key,
                     [&](Token token) { cells_[key.index] = Cell::make(key, token); });
    } else if (roll < 85) {
      recorder().call(Call::kUpdate, key, [&](Token token) {
        return Seen(cells_[key.index].update(
            [&](Cell& cell) { return std::exchange(cell, Cell::make(key, token)).token(key); }));
      });
    } else {
      save(key, Element{cells_, key.index}, dice);
    }
  }

  Seen look_up(Key key) override { return cells_.at(key.index).load().token(key); }

  // The run ends at `key`. Other threads write the cells before it meanwhile.
  void use_run(Key key, Dice& dice) {
    const std::uint32_t first = key.index - std::min<std::uint32_t>(key.index, dice.below(12));
    const std::uint32_t roll = dice.below(3);
    if (roll == 0) {
      recorder().act(Call::kScan, key, [&](Token token) {
        std::vector<Cell> run(key.index + 1 - first);
        cells_.read(first, run);
        for (std::uint32_t i = 0; i < run.size(); ++i)
          recorder().scanned(token, key_at(first + i), run[i].token(key_at(first + i)));
      });
    } else if (roll == 1) {
      recorder().act(Call::kPut, key, [&](Token token) {
        cells_.write(key.index, std::array{Cell::make(key, token)});
      });
    } else {
      recorder().call(Call::kUpdate, key,
                      [&](Token token) { return update_last(first, key, token); });
    }
  }

  Seen update_last(std::uint32_t first, Key key, Token token) try {
    Seen seen;
    std::size_t left = key.index + 1 - first;
    cells_.update_chunks({first, key.index + 1U}, [&](std::span<Cell> run) {
      left -= run.size();
      if (left == 0) seen = std::exchange(run.back(), Cell::make(key, token)).token(key);
      yield();
    });
    return seen;
  } catch (const UsageError&) {
    return std::nullopt;  // Another writer of this cell had waited long enough, and went ahead.
  }

  void iterate() {
    scan([&](FunctionRef<void(Key, Token)> found) {
      std::uint32_t index = 0;
      for (const Cell& cell : cells_.scan()) {
        const Key key = key_at(index++);
        if (const Token token = cell.token(key); token != kAbsent) found(key, token);
      }
    });
  }

  Vector<Cell> cells_;
};

}  // namespace

std::unique_ptr<Subject> open_vector(Heap& heap, Recorder& recorder) {
  return std::make_unique<VectorSubject>(heap, recorder);
}

}  // namespace farheap::chaos
