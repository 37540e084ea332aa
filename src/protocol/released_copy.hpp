// The marks of a whole copy that a shard no longer needs.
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

inline constexpr Epoch kBeyondEveryOwner = Epoch{1} << 61;
inline constexpr Version kReleasedCutoff{kBeyondEveryOwner, 1};
inline constexpr Version kRecalledCutoff{kBeyondEveryOwner, 0};

/// Whether the copy is released or recalled, so that only its server knows if it still exists.
inline bool may_be_erased(const OustedCopy& copy) {
  return copy.state == OustedCopy::State::kSetAside && copy.cutoff >= kRecalledCutoff;
}

inline bool is_released(const OustedCopy& copy) {
  return may_be_erased(copy) && copy.cutoff == kReleasedCutoff;
}

inline bool is_recalled(const OustedCopy& copy) {
  return may_be_erased(copy) && !is_released(copy);
}

/// Whether the leader keeps an ousted copy from which a member may yet mend its corrupt objects.
inline bool may_be_mended(const Shard& shard) {
  return !shard.lost && !std::ranges::all_of(shard.ousted, is_released);
}

}  // namespace farheap::protocol
