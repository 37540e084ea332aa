// A `HashMap` of strings, several times the local budget, through every way to read and write it.
#include <algorithm>
#include <array>
#include <string>

#include "farheap/hash_map.hpp"
#include "farheap/task.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint32_t kMapKeys = 40'000;

class MapSubject final : public Subject {
 public:
  MapSubject(Heap& heap, Recorder& recorder)
      : Subject(recorder, Container::kMap, kMapKeys), map_(heap.root<Map>("map")) {}

 private:
  using Map = HashMap<std::uint32_t, std::string>;

  void step(Key key, Dice& dice) override {
    const std::uint32_t roll = dice.below(100);
    if (dice.one_in(40'000)) {
      iterate();
    } else if (roll < 35) {
      read(key);
    } else if (roll < 39) {
      prefetch_then_use(dice);
    } else if (roll < 59) {
      put(key);
    } else if (roll < 74) {
      update(key);
    } else if (roll < 79) {
      rewrite_in_place(key);
    } else if (roll < 85) {
      erase(key, dice.one_in(2));
    } else {
      save(key, map_.ref(key.index), dice);
    }
  }

  Seen look_up(Key key) override {
    const ReadGuard<std::string> value = map_.find(key.index);
    return value ? token_of(key, *value) : kAbsent;
  }

  void put(Key key) {
    recorder().act(Call::kPut, key,
                   [&](Token token) { map_.put(key.index, make_value(key, token)); });
  }

  void update(Key key) {
    recorder().call(Call::kUpdate, key, [&](Token token) {
      return Seen(map_.update(key.index, [&](std::string& value) {
        const Token seen = value.empty() ? kAbsent : token_of(key, value);
        value = make_value(key, token);
        return seen;
      }));
    });
  }

  // The value is wrong until the copy ends, so a write-back that ignored the guard would tear it.
  void rewrite_in_place(Key key) {
    recorder().call(Call::kUpdate, key, [&](Token token) -> Seen {
      WriteGuard<std::string> guard = map_.find_for_write(key.index);
      if (!guard) return std::nullopt;
      const Token seen = token_of(key, {(*guard).data(), (*guard).size()});
      const std::string value = make_value(key, token);
      guard.resize(value.size());
      (*guard).front() = static_cast<char>(~value.front());
      yield();
      std::ranges::copy(value, (*guard).begin());
      return seen;
    });
  }

  void erase(Key key, bool blind) {
    recorder().act(Call::kErase, key, [&](Token) {
      if (blind) {
        map_.discard(key.index);
      } else {
        map_.erase(key.index);
      }
    });
  }

  // Blind writes overtake the fetches that are still in flight.
  void prefetch_then_use(Dice& dice) {
    std::array<std::uint32_t, 6> indexes{};
    for (std::uint32_t& index : indexes) index = dice.key(keys());
    recorder().act(Call::kOther, key_at(0), [&](Token) { map_.prefetch(indexes); });
    for (const std::uint32_t index : indexes) {
      if (dice.one_in(3)) put(key_at(index));
      read(key_at(index));
    }
  }

  void iterate() {
    scan([&](FunctionRef<void(Key, Token)> found) {
      for (const auto& [index, value] : map_) found(key_at(index), token_of(key_at(index), value));
    });
  }

  Map map_;
};

}  // namespace

std::unique_ptr<Subject> open_map(Heap& heap, Recorder& recorder) {
  return std::make_unique<MapSubject>(heap, recorder);
}

}  // namespace farheap::chaos
