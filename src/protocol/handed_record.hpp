// A server's way to give an owner the record that it has missed, so that saving needs no leader.
//
// Before it says "stale" or "not served", a server sends a `kStale` refusal that answers no
// request, with the encoded record as its reason. To an owner of 0.3 that is one more "stale".
#pragma once

#include <algorithm>

#include "protocol/released_copy.hpp"

namespace farheap::protocol {

/// A leader grows ousted copies' spans over the epochs that it has not sent to the owner. So only
/// these records are handed over, and it counts them as sent.
inline bool may_be_handed_over(const HeapRecord& record) {
  return record.owner_token != 0 && std::ranges::all_of(record.shards, [](const Shard& shard) {
           return std::ranges::all_of(shard.ousted, is_released);
         });
}

}  // namespace farheap::protocol
