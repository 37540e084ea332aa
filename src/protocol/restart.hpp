// What a server that has started from its disk and the leader say to each other.
//
// The disk may be old, so the server trusts none of its copies, nor its list of them. It says that
// it is *restarting* until a `Briefing` has given it the present records. It then compares each
// copy with the shard's other holders, and its heartbeats list those that have not passed.
//
// A disk's *sync count* is the number of batches that have changed its copies since it was new.
// Heartbeats give it, etcd keeps it, and the briefing gives it back.
// - The count rises only after a briefing, and is reported only once it is synced. So a sound disk
//   is never below it, and no number of starts brings an old one up to it.
// - Unchecked copies do not raise it. So an image that is mounted by mistake, and none of whose
//   copies passes or is refilled, leaves the right disk sound. It is dealt no new heap.
// - A disk that is below it logs that its heaps are from an old disk, and only then takes it over.
//   Its server never reports less than the briefing gave.
// - Their copies pass only on the word of an owner or of a copy that has passed, unless the heap is
//   sealed (sealed_heap.hpp).
//
// No copy that has loaded is called missing unless copies that have passed can refill it.
#pragma once

#include <map>

#include "protocol/numbered_fields.hpp"
#include "protocol/server_control.hpp"

namespace farheap::protocol {

/// Every heap that names the server, with the epoch of a record in which each of its shards has got
/// a new epoch. So nothing that it acknowledged before its restart can count any more. A server
/// that lacks one of these records ignores it, and is sent it again.
struct Briefing {
  std::map<HeapId, Epoch> heaps;
  std::uint64_t sync_count = 0;  // The last that the disk is known to have reported.
  FARHEAP_MESSAGE(38, field<1>(heaps), field<2>(sync_count))
};

/// An operator has given up the holders that this copy could not be compared with. It passes if it
/// is behind none of those that the shard still has at this epoch. It is kept even if it is.
struct WaiveCheck {
  HeapId heap = 0;
  ShardIndex shard = 0;
  Epoch shard_epoch = 0;
  FARHEAP_MESSAGE(39, field<1>(heap), field<2>(shard), field<3>(shard_epoch))
};

}  // namespace farheap::protocol
