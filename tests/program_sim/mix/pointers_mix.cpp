// Objects that the program makes and frees itself, behind pointers in a map. None may dangle.
#include "farheap/hash_map.hpp"
#include "program_sim/mix/keyed_mix.hpp"

namespace farheap::sim {
namespace {

class PointersMix final : public KeyedMix {
  using Pointer = Ptr<std::string>;

 public:
  explicit PointersMix(const MixSetting& setting)
      : KeyedMix(setting, 12), map_(heap().root<HashMap<Key, Pointer>>(setting.name)) {
    allow_migration<decltype(map_)>(setting.name, kCopyEntries);
    add_step(6, [this] { read(any_key()); });
    add_step(8, [this] { replace(any_key(), new_tag()); });
    add_step(3, [this] { erase(any_key()); });
    add_step(3, [this] { attempt("evict", [&] { map_.ref(any_key()).evict(); }); });
    add_step(3, [this] {
      attempt("evict the object", [&] {
        if (const auto pointer = map_.get(any_key())) pointer->evict();
      });
    });
  }

 private:
  // The guard keeps the pointer in the map, and so its object from being freed.
  Tag follow(Key key) {
    const auto guard = map_.find(key);
    return guard ? tag_in(guard->load()) : kAbsent;
  }
  State read_all() override {
    State seen;
    for (Key key = 0; key < keys(); ++key) seen.push_back(follow(key));
    return seen;
  }

  void read(Key key) {
    call(fmt::format("follow {}", key), reads(key), [&] { return follow(key); });
  }
  void replace(Key key, Tag tag) {
    Pointer spare;
    if (!attempt("make", [&] { spare = heap().make<std::string>(text_of(tag)); })) return;
    require(model().object_numbers.insert(spare.id().number).second, "an ID was used again");
    call(fmt::format("point {} at {}", key, tag), writes(key, tag), [&] {
      spare = map_.update(key, [&](Pointer& stored) { return std::exchange(stored, spare); });
      return kDone;
    });
    attempt("free", [&] { spare.free(); });
  }
  void erase(Key key) {
    Pointer old;
    call(fmt::format("take {}", key), erases(key), [&]() -> Answer {
      old = map_.take(key).value_or(nullptr);
      return static_cast<bool>(old);
    });
    attempt("free", [&] { old.free(); });
  }

  HashMap<Key, Pointer> map_;
};

const ListedMix<PointersMix> kPointers("pointers");

}  // namespace
}  // namespace farheap::sim
