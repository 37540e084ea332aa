// A `HashMap` of strings, several times the local budget, through every way to read and write it.
#include <algorithm>
#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "farheap/hash_map.hpp"
#include "farheap/migrate.hpp"
#include "farheap/task.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

using Map = HashMap<std::uint32_t, std::string>;

struct MapShape {
  Container container;
  std::uint32_t keys;
  /// Zero for a map that is never cleared.
  std::uint32_t steps_per_clear = 0;
};
constexpr MapShape kLargeMap{Container::kMap, 40'000};
constexpr MapShape kYoungMap{Container::kYoung, 4000, 20'000};
/// Cleared so often that most crashes and flushes find a clear that is not saved yet.
constexpr MapShape kClearedMap{Container::kClears, 64, 100};

// To the history, `body` erases every key.
void erase_all(Recorder& recorder, const MapShape& shape, FunctionRef<void()> body) {
  std::vector<Event> erasures;
  erasures.reserve(shape.keys);
  for (std::uint32_t index = 0; index < shape.keys; ++index)
    erasures.push_back(recorder.begin(Call::kErase, {shape.container, index & Key::kMaxIndex}));
  const Outcome outcome = recorder.act(Call::kOther, erasures.front().key, [&](Token) { body(); });
  for (const Event& erasure : erasures)
    recorder.end(erasure, outcome == Outcome::kOk ? outcome : Outcome::kUnknown);
}

class MapSubject final : public Subject {
 public:
  MapSubject(Heap& heap, Recorder& recorder, const MapShape& shape)
      : Subject(recorder, shape.container, shape.keys),
        shape_(shape),
        map_(heap.root<Map>(name_of(shape.container))) {
    lies_in(map_.space());
  }

 private:
  void step(Key key, Dice& dice) override {
    const std::uint32_t roll = dice.below(100);
    if (dice.one_in(40'000)) {
      iterate();
    } else if (shape_.steps_per_clear != 0 && dice.one_in(shape_.steps_per_clear)) {
      erase_all(recorder(), shape_, [&] { map_.clear(); });
    } else if (dice.one_in(100)) {
      use_batch(dice);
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
      return Seen(map_.update(
          key.index, [&](std::string& value) { return replace_value(key, value, token); }));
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

  // A few are longer than what the map fetches at once. Keys may repeat.
  void use_batch(Dice& dice) {
    std::vector<std::uint32_t> indexes(dice.between(1, dice.one_in(8) ? 150 : 16));
    for (std::uint32_t& index : indexes) index = dice.key(keys());
    const std::uint32_t roll = dice.below(10);
    if (roll < 4) {
      visit_when_ready(indexes, dice);
    } else if (roll < 7) {
      read_many(indexes, dice.one_in(2));
    } else {
      write_many(indexes, roll == 9);
    }
  }

  void visit_when_ready(std::span<const std::uint32_t> indexes, Dice& dice) {
    recorder().call(Call::kOther, key_at(0), [&](Token) {
      std::vector<int> visits(indexes.size());
      map_.for_each_ready(indexes, [&](std::size_t i) {
        ++visits.at(i);
        dice.one_in(3) ? update(key_at(indexes[i])) : read(key_at(indexes[i]));
      });
      return Seen(std::ranges::count(visits, 1) == std::ssize(visits) ? kAbsent : kTorn);
    });
  }

  void read_many(std::span<const std::uint32_t> indexes, bool copies) {
    recorder().act(Call::kScan, key_at(0), [&](Token token) {
      const auto found = [&](std::size_t i, const auto& value) {
        const Key key = key_at(indexes[i]);
        recorder().scanned(token, key, value ? token_of(key, *value) : kAbsent);
      };
      if (!copies) return map_.find_many(indexes, found);
      const auto values = map_.get_many(indexes);
      for (std::size_t i = 0; i < indexes.size(); ++i) found(i, values.at(i));
    });
  }

  // A batch that throws does not say how far it got.
  void write_many(std::span<const std::uint32_t> indexes, bool erases) {
    std::vector<Event> writes;
    // It begins before its key is locked, since a clear that comes after that is later than it.
    std::optional<Event> next_update;
    const auto end_writes = [&](Outcome outcome) {
      for (const Event& write : std::exchange(writes, {})) recorder().end(write, outcome);
    };
    const Outcome outcome = recorder().act(Call::kOther, key_at(0), [&](Token) {
      if (erases) {
        for (const std::uint32_t index : indexes)
          writes.push_back(recorder().begin(Call::kErase, key_at(index)));
        map_.erase_many(indexes);
        return;
      }
      next_update = recorder().begin(Call::kUpdate, key_at(indexes.front()));
      map_.update_many(indexes, [&](std::size_t i, std::string& value) {
        end_writes(Outcome::kOk);
        Event& write = writes.emplace_back(std::exchange(next_update, std::nullopt).value());
        write.seen = replace_value(write.key, value, write.began);
        if (i + 1 < indexes.size())
          next_update = recorder().begin(Call::kUpdate, key_at(indexes[i + 1]));
      });
    });
    if (next_update) recorder().end(*next_update, Outcome::kDeclined);
    end_writes(outcome == Outcome::kOk ? Outcome::kOk : Outcome::kUnknown);
  }

  void iterate() {
    scan([&](FunctionRef<void(Key, Token)> found) {
      for (const auto& [index, value] : map_) found(key_at(index), token_of(key_at(index), value));
    });
  }

  MapShape shape_;
  Map map_;
};

}  // namespace

std::unique_ptr<Subject> open_map(Heap& heap, Recorder& recorder) {
  return std::make_unique<MapSubject>(heap, recorder, kLargeMap);
}

std::unique_ptr<Subject> open_clears(Heap& heap, Recorder& recorder) {
  return std::make_unique<MapSubject>(heap, recorder, kClearedMap);
}

// An owner knows more about a container that it made than about one that it found. So every second
// owner makes this one anew, and the next reads what that one left. Half of those migrate it first,
// which the history must not notice, wherever a crash cuts that short.
std::unique_ptr<Subject> open_young(Heap& heap, Recorder& recorder) {
  const std::vector<std::string> roots = heap.root_names();
  if (recorder.owner() % 2 == 0 && std::ranges::count(roots, name_of(Container::kYoung)) != 0) {
    erase_all(recorder, kYoungMap, [&] {
      heap.remove_root(name_of(Container::kYoung));
      heap.flush();
    });
  }
  if (recorder.owner() % 4 == 3) {
    migrate_root<Map, Map>(heap, name_of(Container::kYoung), 1, [](Map& old, Map& fresh) {
      for (const auto& [index, value] : old) fresh.put(index, value);
    });
  }
  return std::make_unique<MapSubject>(heap, recorder, kYoungMap);
}

}  // namespace farheap::chaos
