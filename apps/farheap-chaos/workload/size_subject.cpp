// Small maps and caches, whose `size()` must be the number of keys that they answer for.
#include <array>
#include <mutex>
#include <string>
#include <vector>

#include "base/units.hpp"
#include "farheap/cache.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/task.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint32_t kTables = 8;
constexpr std::uint32_t kCountedKeys = 200 * kTables;

class SizeSubject final : public Subject {
 public:
  SizeSubject(Heap& heap, Recorder& recorder) : Subject(recorder, Container::kSizes, kCountedKeys) {
    for (std::uint32_t i = 0; i < kTables / 2; ++i) {
      maps_.push_back(heap.root<Map>("counted map" + std::to_string(i)));
      caches_.push_back(heap.root<RoomyCache>("counted cache" + std::to_string(i), kGiB));
    }
  }

  void audit(Instant until) override {
    for (std::uint32_t table = 0; table < kTables && Clock::now() < until; ++table)
      count(key_at(table));
  }

 private:
  using Map = HashMap<std::uint32_t, std::string>;
  using RoomyCache = Cache<std::uint32_t, std::string>;

  template <class Use>
  auto with_table(Key key, Use use) {
    const std::uint32_t table = key.index % kTables;
    return table % 2 == 0 ? use(maps_[table / 2]) : use(caches_[table / 2]);
  }

  void step(Key key, Dice& dice) override {
    const std::scoped_lock lock(locks_.at(key.index % kTables));
    const std::uint32_t roll = dice.below(100);
    if (dice.one_in(300)) {
      count(key);
    } else if (roll < 15) {
      read(key);
    } else if (roll < 65) {
      recorder().act(Call::kPut, key, [&](Token token) {
        with_table(key, [&](auto& table) { table.put(key.index, make_value(key, token)); });
      });
    } else if (roll < 90) {
      recorder().act(Call::kErase, key, [&](Token) { erase(key, dice.one_in(2)); });
    } else if (key.index % 2 == 0) {
      save(key, maps_[key.index % kTables / 2].ref(key.index), dice);
    }
  }

  void erase(Key key, bool blind) {
    if (blind && key.index % 2 == 0) return maps_[key.index % kTables / 2].discard(key.index);
    with_table(key, [&](auto& table) { table.erase(key.index); });
  }

  Seen look_up(Key key) override { return token_at(key); }

  Token token_at(Key key) {
    const auto value = with_table(key, [&](const auto& table) { return table.get(key.index); });
    return value ? token_of(key, *value) : kAbsent;
  }

  // The size comes first, so that no read has brought the keys in.
  void count(Key key) {
    recorder().call(Call::kScan, key, [&](Token token) {
      std::uint64_t left = with_table(key, [](const auto& table) { return table.size(); });
      std::vector<std::uint32_t> indexes;
      for (std::uint32_t index = key.index % kTables; index < keys(); index += kTables)
        indexes.push_back(index);
      with_table(key, [&](const auto& table) { table.prefetch(indexes); });
      for (const std::uint32_t index : indexes) {
        const Token seen = token_at(key_at(index));
        recorder().scanned(token, key_at(index), seen);
        if (seen != kAbsent) --left;
      }
      return Seen(left == 0 ? kAbsent : kTorn);
    });
  }

  std::vector<Map> maps_;
  std::vector<RoomyCache> caches_;
  std::array<Mutex, kTables> locks_;
};

}  // namespace

std::unique_ptr<Subject> open_sizes(Heap& heap, Recorder& recorder) {
  return std::make_unique<SizeSubject>(heap, recorder);
}

}  // namespace farheap::chaos
