// One entry in a heap's history: the beginning or the end of a call.
//
// An event's position in the history is the only clock that safety checks use. A beginning is
// recorded before the call is made and an end after it returns, so "A ended before B began" in the
// history is true of the calls too.
#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

namespace farheap::chaos {

using Position = std::uint64_t;
inline constexpr Position kNever = std::numeric_limits<Position>::max();

/// Names a value by the position at which the call that wrote it began.
using Token = std::uint64_t;
inline constexpr Token kAbsent = 0;
/// Bytes that no call wrote to this key, or a container whose parts contradict each other.
inline constexpr Token kTorn = kNever;
/// A stored pointer whose object does not exist.
inline constexpr Token kDangling = kNever - 1;
/// In place of what a call saw: its `Fenced` was a `HandedOver`.
inline constexpr Token kHandedOver = kNever - 2;
/// The same: its error was no `OutcomeUnknown`, but one that promises that nothing has changed.
inline constexpr Token kChangedNothing = kNever - 3;

/// Counts the processes that have tried to own one heap, from one.
using Owner = std::uint16_t;
/// Microseconds of the wall clock, which machines share well enough to judge a bound of seconds.
using WallTime = std::int64_t;

/// Of the entries in `Container::kExpiries`.
inline constexpr WallTime kEntryLifetimeUs = 700'000;

enum class Container : std::uint8_t {
  kMap,
  kPointers,
  kOwners,
  kVector,
  kCache,
  kQueues,
  kLists,
  kFrames,
  kFields,
  kPiles,
  kOrders,
  kSizes,
  kSwings,
  kLocals,
  kGuards,
  kExpiries,
  kYoung,
  kBulk,
  kAppends,
  kGroups,
  kTree,
  kClears,
  kVisits,
  kLinked,
};

struct Key {
  static constexpr std::uint32_t kMaxIndex = (1U << 24) - 1;

  Container container : 8 = Container::kMap;
  std::uint32_t index : 24 = 0;

  std::uint32_t packed() const {
    return std::uint32_t{static_cast<std::uint8_t>(container)} << 24 | index;
  }
};

enum class Call : std::uint8_t {
  kOpen,
  kFlush,  // Or a close.
  kRead,
  kPut,
  kUpdate,  // Reads and writes in one atomic step.
  kErase,
  kSave,       // Succeeds if the key is known to be saved: it was evicted, or is not local.
  kMake,       // Sees the new object's ID.
  kProbe,      // Writes an object that is no key, evicts it and reads it back.
  kOther,      // Promises nothing about any key, but may fail.
  kScan,       // Brackets the `kScanned` ends that name its beginning.
  kScanned,    // A read, at some time during the scan.
  kRearrange,  // A write that is saved when it returns, and may take effect though it throws.
  kSort,       // The same, but if it throws or never ends, the key may also be left absent.
  kLocal,      // Uses a local object. Sees how many milliseconds it waited while that stayed local.
  kPop,        // Removes a chain's first element, and sees its token.
  kFront,      // Sees the token of the element that came before a chain's first.
  kShare,      // Lies wholly within the life of a read guard, and sees its value.
  kExclude,    // Lies wholly within the life of a write guard, or another exclusive section.
  kClaim,      // From inside an update's change until the update returns. Sees the old value.
  kFork,       // Sees the exit status of the first child that failed.
  kTouch,      // A call that needs only resident objects, none of which is a key.
};

enum class Outcome : std::uint8_t {
  kUnwritten,  // The process died after it took this position.
  kBegun,
  kOk,
  kDeclined,  // The call worked, but wrote or showed nothing.
  kUnavailable,
  kPoolFull,
  kHeapInUse,
  kFenced,
  kDataLost,
  kOtherError,
  kUnknown,  // A write in a batch that threw. It may have taken effect.
};

struct Event {
  Position began = 0;
  /// After `DataLost`, one more than the shard of the call's one object, or that the error names.
  Token seen = kAbsent;
  WallTime time = 0;
  Key key;
  Owner owner = 0;
  Call call = Call::kOpen;
  Outcome outcome = Outcome::kUnwritten;
};
static_assert(sizeof(Event) == 32);

constexpr bool reorders(Call call) { return call == Call::kRearrange || call == Call::kSort; }

constexpr bool writes(Call call) {
  return call == Call::kPut || call == Call::kUpdate || call == Call::kErase || reorders(call);
}

constexpr bool lies_within_call(Call call) {
  return call == Call::kShare || call == Call::kExclude || call == Call::kClaim;
}

constexpr bool in_container(Call call) {
  return call != Call::kOpen && call != Call::kFlush && call != Call::kProbe &&
         call != Call::kFork && call != Call::kTouch;
}

WallTime wall_time();
std::string_view name_of(Container container);
std::string_view name_of(Call call);
std::string_view name_of(Outcome outcome);
/// One line for people, such as "#812 owner 3 read map[17]: ok, began #809, saw #455".
std::string describe(Position position, const Event& event);

}  // namespace farheap::chaos
