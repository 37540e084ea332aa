// An `OrderedMap` of strings whose leaves keep splitting and merging, written with and without
// groups.
#include <algorithm>
#include <string>

#include "farheap/ordered_map.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint32_t kTreeKeys = 10'000;

class TreeSubject final : public Subject {
 public:
  TreeSubject(Heap& heap, Recorder& recorder)
      : Subject(recorder, Container::kTree, kTreeKeys), heap_(heap), map_(heap.root<Map>("tree")) {}

  void audit(Instant until) override {
    recorder().call(Call::kScan, key_at(0), [&](Token token) {
      const std::uint64_t size = map_.size();
      return Seen(read_range(token, 0, keys(), false) == size ? kAbsent : kTorn);
    });
    Subject::audit(until);
  }

 private:
  using Map = OrderedMap<std::uint32_t, std::string>;
  struct Leaf {
    void evict() const { map.evict(index); }
    bool is_local() const { return map.is_local(index); }

    const Map& map;
    std::uint32_t index;
  };

  // A few values need a leaf to themselves.
  static std::size_t bytes_for(Token token) {
    return 16 + (token * 7919 % (token % 97 == 0 ? 20'000 : 1200));
  }
  static std::string value_of(Key key, Token token) {
    return make_value(key, token, bytes_for(token));
  }
  static Token token_in(Key key, std::string_view value) {
    return value.empty() ? kAbsent : token_of(key, value, bytes_for(claimed_token(value)));
  }

  void step(Key key, Dice& dice) override {
    const std::uint32_t roll = dice.below(100);
    if (roll < 25) {
      read(key);
    } else if (roll < 28) {
      const std::uint32_t end = std::min(keys(), key.index + dice.between(1, 100));
      recorder().act(Call::kScan, key,
                     [&](Token token) { read_range(token, key.index, end, dice.one_in(2)); });
    } else if (roll < 52) {
      recorder().act(Call::kPut, key,
                     [&](Token token) { map_.put(key.index, value_of(key, token)); });
    } else if (roll < 82) {
      update(key, dice.one_in(2));
    } else if (roll < 86) {
      for (std::uint32_t index = key.index; index < std::min<std::uint32_t>(keys(), key.index + 8);
           ++index) {
        erase(key_at(index), dice.one_in(4));
      }
    } else {
      save(key, Leaf{map_, key.index}, dice);
    }
  }

  void update(Key key, bool in_group) {
    recorder().call(Call::kUpdate, key, [&](Token token) {
      const auto replace = [&](std::string& value) {
        return token_in(key, std::exchange(value, value_of(key, token)));
      };
      if (!in_group) return Seen(map_.update(key.index, replace));
      return Seen(
          heap_.atomically([&](Group& group) { return group.update(map_, key.index, replace); }));
    });
  }

  void erase(Key key, bool in_group) {
    recorder().act(Call::kErase, key, [&](Token) {
      in_group ? heap_.atomically([&](Group& group) { return group.erase(map_, key.index); })
               : map_.erase(key.index);
    });
  }

  // Inner nodes are evicted too, so one lookup may miss several times.
  void read(Key key) override { read_long(key); }
  Seen look_up(Key key) override { return token_in(key, map_.get(key.index).value_or("")); }

  // A key that is out of order or out of range is torn. Returns how many it found.
  std::uint64_t read_range(Token scan, std::uint32_t low, std::uint32_t high, bool reversed) {
    const auto key_after = [&](std::uint32_t steps) {
      return reversed ? high - 1 - steps : low + steps;
    };
    std::uint32_t steps = 0;
    std::uint64_t found = 0;
    const Map::Range range = map_.range(low, high);
    for (const auto& [index, value] : reversed ? range.reversed() : range) {
      for (; steps < high - low && key_after(steps) != index; ++steps) {
        recorder().scanned(scan, key_at(key_after(steps)), kAbsent);
      }
      recorder().scanned(scan, key_at(index),
                         steps++ < high - low ? token_in(key_at(index), value) : kTorn);
      ++found;
    }
    for (; steps < high - low; ++steps) recorder().scanned(scan, key_at(key_after(steps)), kAbsent);
    return found;
  }

  Heap& heap_;
  Map map_;
};

}  // namespace

std::unique_ptr<Subject> open_tree(Heap& heap, Recorder& recorder) {
  return std::make_unique<TreeSubject>(heap, recorder);
}

}  // namespace farheap::chaos
