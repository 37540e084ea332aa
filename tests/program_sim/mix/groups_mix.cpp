// Values that only groups write, in two maps and behind pointers. So a restart must see them all as
// they were at one moment.
#include "farheap/hash_map.hpp"
#include "farheap/ordered_map.hpp"
#include "program_sim/mix/mix.hpp"

namespace farheap::sim {
namespace {

class GroupsMix final : public Mix {
  using Slot = std::uint64_t;
  enum Home : std::uint8_t { kHashed, kOrdered, kPointed, kHomes };

 public:
  explicit GroupsMix(const MixSetting& setting)
      : Mix(setting, State(kSlots, kAbsent)),
        hashed_(heap().root<HashMap<Slot, std::string>>(setting.name + "/hashed")),
        ordered_(heap().root<OrderedMap<Slot, std::string>>(setting.name + "/ordered")),
        pointers_(heap().root<HashMap<Slot, Ptr<std::string>>>(setting.name + "/pointers")) {
    allow_migration<decltype(hashed_)>(setting.name + "/hashed", kCopyEntries);
    add_step(8, [this] { write_several(); });
    add_step(8, [this] { exchange(below(kSlots)); });
    add_step(1, [this] { write_and_throw(below(kSlots), new_tag()); });
    add_step(4, [this] { read_plainly(below(kSlots)); });
    add_step(3, [this] { count(one_in(2) ? kHashed : kOrdered); });
    add_step(4, [this] { attempt("evict", [&] { evict(below(kSlots)); }); });
  }

 private:
  static constexpr Slot kSlots = 36;
  static constexpr std::size_t kValueBytes = 700;

  static Home home_of(Slot slot) { return static_cast<Home>(slot % kHomes); }
  static Tag tag_of(const std::optional<std::string>& value) {
    return value ? tag_in(*value, kValueBytes) : kAbsent;
  }

  Tag get(Group& group, Slot slot) {
    if (home_of(slot) == kHashed) return tag_of(group.get(hashed_, slot));
    if (home_of(slot) == kOrdered) return tag_of(group.get(ordered_, slot));
    const auto pointer = group.get(pointers_, slot);
    return pointer ? tag_of(group.load(*pointer)) : kAbsent;
  }
  void set(Group& group, Slot slot, Tag tag) {
    const std::string text = text_of(tag, kValueBytes);
    if (home_of(slot) == kHashed) {
      tag == kAbsent ? void(group.erase(hashed_, slot)) : group.put(hashed_, slot, text);
    } else if (home_of(slot) == kOrdered) {
      tag == kAbsent ? void(group.erase(ordered_, slot)) : group.put(ordered_, slot, text);
    } else {
      if (const auto old = group.get(pointers_, slot)) group.free(*old);
      tag == kAbsent ? void(group.erase(pointers_, slot))
                     : group.put(pointers_, slot, group.make<std::string>(text));
    }
  }

  State read_all() override {
    return heap().atomically([&](Group& group) {
      State seen;
      for (Slot slot = 0; slot < kSlots; ++slot) seen.push_back(get(group, slot));
      return seen;
    });
  }

  void write_several() {
    std::map<Slot, Tag> changes;
    std::string what = "write";
    for (std::uint64_t left = 1 + below(6); left != 0; --left) {
      const Slot slot = below(kSlots);
      changes[slot] = one_in(3) ? kAbsent : new_tag();
      what += fmt::format(" {}={}", slot, changes[slot]);
    }
    const auto effect = [=](State& state) {
      for (const auto& [slot, tag] : changes) state[slot] = tag;
      return kDone;
    };
    call(what, effect, [&] {
      heap().atomically([&](Group& group) {
        for (const auto& [slot, tag] : changes) set(group, slot, tag);
      });
      return kDone;
    });
  }
  // Half are within one container, whose size must then stay as it is.
  void exchange(Slot a) {
    const Slot b = one_in(2) ? below(kSlots) : (a + (kHomes * below(kSlots))) % kSlots;
    const auto effect = [=](State& state) { return std::swap(state[a], state[b]), state[b]; };
    call(fmt::format("exchange {} {}", a, b), effect, [&] {
      return heap().atomically([&](Group& group) {
        const Tag first = get(group, a);
        linger();
        set(group, a, get(group, b));
        set(group, b, first);
        return first;
      });
    });
  }
  void write_and_throw(Slot slot, Tag tag) {
    abandon(fmt::format("write {}={}, and throw", slot, tag), [&] {
      heap().atomically([&](Group& group) {
        set(group, slot, tag);
        throw GivenUp{};
      });
    });
  }
  void read_plainly(Slot slot) {
    if (home_of(slot) == kPointed) return;
    call(
        fmt::format("get {}", slot), [=](State& state) { return state[slot]; },
        [&] { return tag_of(home_of(slot) == kHashed ? hashed_.get(slot) : ordered_.get(slot)); });
  }
  void count(Home home) {
    const auto effect = [=](State& state) {
      Answer size = 0;
      for (Slot slot = home; slot < kSlots; slot += kHomes) size += state[slot] != kAbsent;
      return size;
    };
    call(home == kHashed ? "size of the hash map" : "size of the ordered map", effect,
         [&] { return home == kHashed ? hashed_.size() : ordered_.size(); });
  }
  void evict(Slot slot) {
    if (home_of(slot) == kHashed) return hashed_.ref(slot).evict();
    if (home_of(slot) == kOrdered) return ordered_.evict(slot);
    if (const auto pointer = pointers_.get(slot)) pointer->evict();
  }

  HashMap<Slot, std::string> hashed_;
  OrderedMap<Slot, std::string> ordered_;
  HashMap<Slot, Ptr<std::string>> pointers_;
};

const ListedMix<GroupsMix> kGroups("groups");

}  // namespace
}  // namespace farheap::sim
