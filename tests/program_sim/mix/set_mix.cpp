// A key's slot has a one while the key is in the set.
#include "farheap/set.hpp"
#include "program_sim/mix/keyed_mix.hpp"

namespace farheap::sim {
namespace {

template <class Set>
class SetMix final : public KeyedMix {
 public:
  explicit SetMix(const MixSetting& setting)
      : KeyedMix(setting, 24), set_(heap().template root<Set>(setting.name)) {
    allow_migration<Set>(setting.name, [](const Set& old, Set& fresh) {
      for (const Key key : old) fresh.put(key);
    });
    add_keyed_step("contains", looks_for, [this](Key key) { return set_.contains(key); });
    add_keyed_step("erase", erases, [this](Key key) { return set_.erase(key); });
    add_keyed_step(
        "insert", [](Key key) { return inserts(key, 1); },
        [this](Key key) { return set_.insert(key).second; });
    add_keyed_step(
        "put", [](Key key) { return writes(key, 1); },
        [this](Key key) { return set_.put(key), kDone; });
    add_step(1, [this] { call("clear", clears, [&] { return set_.clear(), kDone; }); });
    add_step(2, [this] { check_count([&] { return set_.size(); }); });
    add_step(2, [this] { check_loop("loop", [&](State& seen) { seen = read_all(); }, 0, keys()); });
  }

 private:
  void add_keyed_step(const char* name, auto effect_on, auto make) {
    add_step(6, [=, this] {
      const Key key = any_key();
      call(fmt::format("{} {}", name, key), effect_on(key), [&]() -> Answer { return make(key); });
    });
  }
  State read_all() override {
    State seen(keys(), kAbsent);
    for (const Key key : set_) require(seen.at(key)++ == kAbsent, "a loop gave a key twice");
    return seen;
  }

  Set set_;
};

const ListedMix<SetMix<HashSet<std::uint64_t>>> kHashSet("hash-set");
const ListedMix<SetMix<OrderedSet<std::uint64_t>>> kOrderedSet("ordered-set");

}  // namespace
}  // namespace farheap::sim
