// A `Vector` of cells that share chunks, so that threads on different keys meet in one object.
#include "farheap/vector.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint32_t kVectorKeys = 20'000;

class VectorSubject final : public Subject {
 public:
  VectorSubject(Heap& heap, Recorder& recorder)
      : Subject(recorder, Container::kVector, kVectorKeys),
        cells_(heap.root<Vector<Cell>>("vector")) {
    if (cells_.size() == kVectorKeys) return;
    cells_.resize(kVectorKeys);
    heap.flush();
  }

 private:
  void step(Key key, Dice& dice) override {
    const std::uint32_t roll = dice.below(100);
    if (dice.one_in(5000)) {
      iterate();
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
      save(key, cells_[key.index], dice);
    }
  }

  Seen look_up(Key key) override { return cells_.at(key.index).token(key); }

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
