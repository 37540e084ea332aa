// How the plain reads of a group's body take part in the group.
//
// They hold their objects with read pins, so other readers and flushes go on. Beyond a share of the
// budget they hold nothing, and a `ChangeWatch` tells if what they saw has changed.
//
// The reader may be `noexcept`, so a plain read avoids the exception that starts the body
// again. It waits a while before it lets go of anything. If the group is overtaken all the same,
// the body goes on *behind*: it reads the state of before, from the old values that writers leave.
// Only at an object whose old value nobody had, or found no room, does the read throw.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <exception>
#include <utility>

#include "base/pause_point.hpp"
#include "base/units.hpp"
#include "runtime/groups/open_group.hpp"
#include "runtime/interface/dropped_writes.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kBudgetBytesPerPlainlyPinnedByte = 16;
// A small object that cannot move also keeps the memory around it from being used again.
constexpr std::size_t kLeastPlainlyPinnedBytes = 16 * kKiB;
// After this many wasted runs it pins all that it reads, so that it ends one way or the other.
constexpr int kMostLostUnpinnedReads = 8;

}  // namespace

OpenGroup* OpenGroup::around_read_of(const Space& space) {
  auto* const group = static_cast<OpenGroup*>(Caller::current().group());
  return group != nullptr && &group->heap_ == &space.heap() ? group : nullptr;
}

bool OpenGroup::try_read_through(const Space& space, FunctionRef<void(OpenGroup&)> read) {
  OpenGroup* const group = around_read_of(space);
  if (group == nullptr) return false;
  PlainReads& plain = group->plain_;
  const absl::Cleanup end_read = [&, was_reading = std::exchange(plain.is_reading, true)] {
    plain.is_reading = was_reading;
    if (!plain.is_behind && !plain.has_unpinned_reads) plain.watch = nullptr;
  };
  const auto try_read = [&] {
    try {
      read(*group);
      return true;
    } catch (const Overtaken&) {  // NOLINT(bugprone-empty-catch): a task must not wait in here.
    }
    group->release_all();
    return false;
  };
  // Writers leave no old values for objects that the group let go of before this read.
  const bool may_fall_behind = !group->is_overtaken_ && !group->lacks_pins_;
  if (try_read()) return true;
  plain.is_behind = may_fall_behind;
  if (may_fall_behind && try_read()) return true;
  // A destructor is reading, and the body is on its way out.
  if (std::uncaught_exceptions() > group->outer_exceptions_) return false;
  group->restart();
}

std::optional<std::string_view> OpenGroup::read_plainly(Space& space, std::string_view key) {
  if (plain_.is_behind) return read_behind(space, key);
  if (members_.find(space, key) != nullptr) return read_member(space, key);
  if (plain_.pinned_bytes > heap_.budget().limit_bytes() / kBudgetBytesPerPlainlyPinnedByte &&
      lost_unpinned_reads_ < kMostLostUnpinnedReads &&
      !DroppedWrites::precede({.space = &space, .key = key})) {
    return read_unpinned(space, key);
  }
  const std::optional<std::string_view> bytes = read_member(space, key);
  plain_.pinned_bytes += std::max(bytes.value_or("").size(), kLeastPlainlyPinnedBytes);
  return bytes;
}

std::optional<std::string_view> OpenGroup::read_unpinned(Space& space, std::string_view key) {
  plain_.has_unpinned_reads = true;
  note_use_of(space);
  keep_known(space);
  watch().add_read(space.hash(key));
  if (!peek(space, key, [this](std::string_view bytes) { plain_.copy = bytes; }))
    return std::nullopt;
  pause_point("group.read_unpinned");
  return plain_.copy;
}

std::optional<std::string_view> OpenGroup::read_behind(Space& space, std::string_view key) {
  const Member* const known = members_.find(space, key);
  if (known != nullptr && known->change != Member::Change::kNone) return known->current();
  // The clear may have come before the watch, whose old values are then too new.
  if (is_cleared()) restart();
  note_use_of(space);
  keep_known(space);
  const OutsideBody outside(*this);
  const auto show = [this](const auto& value) -> std::optional<std::string_view> {
    if (!value) return std::nullopt;
    return plain_.copy = *value;
  };
  if (const auto old = watch().old_value(space, key)) return show(*old);
  watch().add_read(space.hash(key));
  std::optional<ReadPin> pin;
  // The holder may be waiting for one of the body's guards.
  if (!body_holds_pins() || !space.is_local(key)) {
    pin = space.read(key, Access::kNormal);
  } else if (!wait_briefly(space, key, [&] { return (pin = space.try_read(key)).has_value(); })) {
    restart();
  }
  if (const auto old = watch().old_value(space, key)) return show(*old);
  if (!pin || is_cleared() || watch().may_be_changed(space, key)) restart();
  return show(*pin ? std::optional(pin->bytes()) : std::nullopt);
}

// A task's condition runs outside the task, and so cannot take its pin.
bool OpenGroup::wait_briefly(Space& space, std::string_view key, FunctionRef<bool()> try_pin) {
  constexpr Duration kLongestWaitForHolder = std::chrono::milliseconds(2);
  const Instant began = Clock::now();
  if (!space.is_local(key)) space.await_local(key, began + kLongestHeldMiss);
  pause_point("group.plain_read_waited");
  for (; !try_pin(); yield()) {
    if (Clock::now() >= began + kLongestWaitForHolder) return false;
  }
  return true;
}

ChangeWatch& OpenGroup::watch() {
  if (!plain_.watch) plain_.watch = heap_.change_watches().start(heap_.budget().for_old_values());
  return *plain_.watch;
}

void OpenGroup::upgrade(Member& member) {
  plain_.has_upgraded = true;
  keep_known(*member.space);
  release(member);
  member.is_shared = false;
  lacks_pins_ = true;
  if (!pin(member, /*waits=*/false)) return;
  if (member.was_released && member.digest() != member.seen) restart();
  lacks_pins_ = false;
}

}  // namespace farheap::runtime
