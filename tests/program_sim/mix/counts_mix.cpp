// Compound writes through a map's `[]`. A key's slot has its count.
#include "farheap/hash_map.hpp"
#include "farheap/ordered_map.hpp"
#include "program_sim/mix/keyed_mix.hpp"

namespace farheap::sim {
namespace {

template <class Map>
class CountsMix final : public KeyedMix {
 public:
  explicit CountsMix(const MixSetting& setting)
      : KeyedMix(setting, 8), counts_(heap().template root<Map>(setting.name)) {
    static_assert(kAbsent == 0);
    allow_migration<Map>(setting.name, kCopyEntries);
    add_step(6, [this] { add(any_key(), new_tag()); });
    add_step(6, [this] { increment(any_key()); });
    add_step(4, [this] { get(any_key()); });
    add_step(2, [this] { erase(any_key()); });
    add_step(4, [this] { evict(any_key()); });
  }

 private:
  State read_all() override {
    State seen(keys(), kAbsent);
    for (const auto& [key, count] : counts_) seen.at(key) = count;
    return seen;
  }

  void add(Key key, Tag amount) {
    call(
        fmt::format("[{}] += {}", key, amount), [=](State& state) { return state[key] += amount; },
        [&] { return counts_[key] += amount; });
  }
  void increment(Key key) {
    call(
        fmt::format("[{}]++", key), [=](State& state) { return state[key]++; },
        [&] { return counts_[key]++; });
  }
  void get(Key key) {
    call(fmt::format("get {}", key), reads(key),
         [&] { return counts_.get(key).value_or(kAbsent); });
  }
  void erase(Key key) {
    call(fmt::format("erase {}", key), erases(key), [&]() -> Answer { return counts_.erase(key); });
  }
  void evict(Key key) {
    if constexpr (requires { counts_.evict(key); }) {
      check_evict(key, [&] { counts_.evict(key); });
    } else {
      check_evict(key, [&] { counts_.ref(key).evict(); });
    }
  }

  Map counts_;
};

const ListedMix<CountsMix<HashMap<std::uint64_t, Tag>>> kHashedCounts("hash-map-of-counts");
const ListedMix<CountsMix<OrderedMap<std::uint64_t, Tag>>> kOrderedCounts("ordered-map-of-counts");

}  // namespace
}  // namespace farheap::sim
