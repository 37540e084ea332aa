// The life cycle of one server's copy of a shard. docs/internals/coordinator.md has its table.
#pragma once

#include <cstdint>
#include <string_view>

namespace farheap::protocol {

enum class CopyPhase : std::uint8_t {
  kAbsent,

  // A member.
  kFilling,
  kComplete,

  // A former member that may be a repair's source, or be admitted again.
  kOusted,      // As it was when it left.
  kRolledBack,  // It holds no write that is not saved.
  kReturned,    // It has come back to a lost shard (returned_copy.hpp).

  // A former member that is *set aside*, and may do neither.
  /// A new owner has levelled the members without it, so its server must take back every write
  /// above the cutoff.
  kRollingBack,
  kReleased,  // Its server may erase it (released_copy.hpp).
  kRecalled,  // That leave has been taken back, perhaps too late.
};

constexpr bool is_member(CopyPhase phase) {
  return phase == CopyPhase::kFilling || phase == CopyPhase::kComplete;
}

constexpr bool is_set_aside(CopyPhase phase) {
  return phase == CopyPhase::kRollingBack || phase == CopyPhase::kReleased ||
         phase == CopyPhase::kRecalled;
}

/// Whether one change of a shard may take a copy from one phase to the other. A change can take
/// several steps, as when a copy goes and its server joins empty.
bool may_become(CopyPhase from, CopyPhase to);

std::string_view name_of(CopyPhase phase);

}  // namespace farheap::protocol
