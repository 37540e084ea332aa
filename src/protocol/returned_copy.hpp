// The phase of the copies that have come back to a lost shard.
//
// An owner may have opened the shard without them, so they can differ in its predecessor's unsaved
// writes, and no cutoff could take those back. Until the shard is settled, one member alone pulls
// from them, no server joins with what it held, and a new owner reads nothing.
#pragma once

#include <algorithm>

#include "protocol/released_copy.hpp"

namespace farheap::protocol {

inline bool has_returned_copies(const Shard& shard) {
  return std::ranges::any_of(
      shard.ousted, [](const OustedCopy& copy) { return copy.phase == CopyPhase::kReturned; });
}

/// Whether the shard's copies may differ in writes that no levelling would find. While a lost
/// shard still has a complete member, no owner can level it.
inline bool may_be_uneven(const Shard& shard) {
  return (shard.lost && std::ranges::none_of(shard.members, &Member::complete)) ||
         has_returned_copies(shard);
}

}  // namespace farheap::protocol
