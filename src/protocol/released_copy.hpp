// The phases of a whole copy that a shard no longer needs.
//
// An order can be long on its way, and the shard's members may die meanwhile. So the leader only
// *releases* such a copy. Its server erases it once every member has answered a ping that was sent
// after the order arrived, and the record names it until then or until it has missed a write. If a
// member fails first, the leader *recalls* the copy, and its server reports a rollback if it still
// has it.
#pragma once

#include <algorithm>

#include "protocol/heap_record.hpp"

namespace farheap::protocol {

inline bool is_released(const OustedCopy& copy) { return copy.phase == CopyPhase::kReleased; }

inline bool is_recalled(const OustedCopy& copy) { return copy.phase == CopyPhase::kRecalled; }

/// Whether only its server knows if the copy still exists.
inline bool may_be_erased(const OustedCopy& copy) { return is_released(copy) || is_recalled(copy); }

/// Whether the leader keeps an ousted copy from which a member may yet mend its corrupt objects.
inline bool may_be_mended(const Shard& shard) {
  return !shard.lost && !std::ranges::all_of(shard.ousted, is_released);
}

}  // namespace farheap::protocol
