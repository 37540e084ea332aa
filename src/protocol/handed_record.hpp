// A server's way to give an owner the record that it has missed, so that saving needs no leader.
// A published heap's readers get every record in the same way.
//
// Before it says "stale" or "not served", a server sends a `kStale` refusal that answers no
// request, with the encoded record as its reason.
#pragma once

#include <algorithm>

#include "protocol/heap_record.hpp"

namespace farheap::protocol {

/// Set in a record's ID by a leader that counts the record as sent to the owner.
inline constexpr RecordId kCountsAsSent = 1;

/// A leader grows ousted copies' spans over the epochs that no owner can have seen. So only these
/// records are handed over, and it counts them as seen.
inline bool may_be_handed_over(const HeapRecord& record) {
  return record.owner_token != 0 &&
         ((record.id & kCountsAsSent) != 0 ||
          std::ranges::all_of(record.shards, [](const Shard& one) { return one.ousted.empty(); }));
}

}  // namespace farheap::protocol
