// Keys whose value is spread over three objects, which only atomic groups change.
//
// A head points to an object that holds the value, and that each write frees and makes anew. A tail
// repeats the token. Each family of keys also counts its writes, and so does each key. So a group
// that is torn, or that shows without one that it read from, is a torn value.
#include <array>
#include <string>

#include "farheap/hash_map.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

constexpr std::uint32_t kFamilyKeys = 8;
constexpr std::uint32_t kGroupedKeys = 1000 * kFamilyKeys;

struct GroupedHead {
  Token token = kAbsent;
  std::uint64_t writes = 0;
  Ptr<std::string> value;
  /// Changed with no group, so that eviction and flushes have a part of a group to save.
  std::uint64_t touches = 0;
};

class GroupSubject final : public Subject {
 public:
  GroupSubject(Heap& heap, Recorder& recorder)
      : Subject(recorder, Container::kGroups, kGroupedKeys),
        heap_(heap),
        heads_(heap.root<HashMap<std::uint32_t, GroupedHead>>("group heads")),
        tails_(heap.root<HashMap<std::uint32_t, Token>>("group tails")),
        families_(heap.root<HashMap<std::uint32_t, std::uint64_t>>("group families")) {}

 private:
  struct Abandoned {};

  void step(Key key, Dice& dice) override {
    const std::uint32_t roll = dice.below(100);
    if (roll < 25) {
      read(key);
    } else if (roll < 28) {
      read_family(key);
    } else if (roll < 65) {
      update(key, dice.one_in(10));
    } else if (roll < 72) {
      recorder().act(Call::kErase, key, [&](Token) {
        heap_.atomically([&](Group& group) { replace(group, key, kAbsent); });
      });
    } else if (roll < 85) {
      recorder().act(Call::kOther, key, [&](Token) {
        if (auto head = heads_.find_for_write(key.index)) ++head->touches;
      });
    } else if (dice.one_in(2)) {
      save(key, heads_.ref(key.index), dice);  // If one part is saved, all of it must be.
    } else {
      save(key, tails_.ref(key.index), dice);
    }
  }

  void update(Key key, bool is_abandoned) {
    recorder().call(Call::kUpdate, key, [&](Token token) -> Seen {
      try {
        return heap_.atomically([&](Group& group) {
          const Token seen = replace(group, key, token);
          if (is_abandoned) throw Abandoned();
          return seen;
        });
      } catch (const Abandoned&) {
        return std::nullopt;
      }
    });
  }

  Token replace(Group& group, Key key, Token token) {
    const Token seen = token_in(group, key);
    group.update(heads_, key.index, [&](GroupedHead& head) {
      group.free(head.value);
      head.value = token == kAbsent ? nullptr : group.make<std::string>(make_value(key, token));
      head.token = token;
      ++head.writes;
    });
    token == kAbsent ? static_cast<void>(group.erase(tails_, key.index))
                     : group.put(tails_, key.index, token);
    group.update(families_, key.index / kFamilyKeys, [](std::uint64_t& writes) { ++writes; });
    return seen;
  }

  Token token_in(Group& group, Key key) const {
    const GroupedHead head = group.get(heads_, key.index).value_or(GroupedHead{});
    if (group.get(tails_, key.index).value_or(kAbsent) != head.token) return kTorn;
    if (!head.value) return head.token == kAbsent ? kAbsent : kTorn;
    if (!group.exists(head.value)) return kDangling;
    return token_of(key, group.load(head.value)) == head.token ? head.token : kTorn;
  }

  void read(Key key) override { read_long(key); }
  Seen look_up(Key key) override {
    return heap_.atomically([&](Group& group) { return token_in(group, key); });
  }

  void read_family(Key key) {
    recorder().call(Call::kScan, key, [&](Token) {
      return heap_.atomically([&](Group& group) {
        const std::uint32_t family = key.index / kFamilyKeys;
        std::uint64_t left = group.get(families_, family).value_or(0);
        for (std::uint32_t i = 0; i < kFamilyKeys; ++i) {
          left -= group.get(heads_, (family * kFamilyKeys) + i).value_or(GroupedHead{}).writes;
        }
        return Seen(left == 0 ? kAbsent : kTorn);
      });
    });
  }

  Heap& heap_;
  HashMap<std::uint32_t, GroupedHead> heads_;
  HashMap<std::uint32_t, Token> tails_;
  HashMap<std::uint32_t, std::uint64_t> families_;
};

}  // namespace

std::unique_ptr<Subject> open_groups(Heap& heap, Recorder& recorder) {
  return std::make_unique<GroupSubject>(heap, recorder);
}

}  // namespace farheap::chaos
