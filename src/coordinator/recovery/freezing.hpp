// Keeps each heap's ID to one history, when a recovery cannot show that it has every record.
//
// A server that a record names is sent the next one. So a heap goes on if all of its servers are
// heard, or if every server that is not has ended with no disk, and so can bring no record back.
// Its servers' word does not count if all of them may have slept while two others went on.
//
// Any other heap is *frozen* (state/frozen_heaps.hpp), and thaws once that is so. Otherwise an
// operator removes it, or seals it, after which only a clone with a new ID can be written.
//
// An owner can hold a record that no server has. So a heap also stays frozen until its owner shows
// its record, has ended, or is replaced in one of the usual ways (heaps/ownership.hpp).
#pragma once

#include "coordinator/recovery/catalog_check.hpp"
#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

/// Whether the roll shows that the server was being sent every record.
bool was_up(const protocol::Roll& roll, ServerId id);
/// Whether all of the heap's servers may have missed its later records.
bool rests_on_sleepers(const CatalogCheck& check, const HeapRecord& record);

/// For the end of a check that has doubted etcd. `matches` says whether the catalog has just the
/// records of the newest roll that is known.
void freeze_unproven_heaps(const CatalogCheck& check, bool matches);
void thaw_proven_heaps(const CatalogCheck& check);

/// For an orphan that has just been adopted. It is frozen unless its servers prove its record.
void admit_orphan(Pool& pool, Heap& heap);
/// Ends a frozen heap's wait on an operator's word. It never has an owner again.
void seal_frozen_heap(Pool& pool, Heap& heap);

/// Takes what the server holds off the record, as of `epoch`. A shard that needed it is lost.
void disown_copies(protocol::Shard& shard, ServerId server, Epoch epoch);

}  // namespace farheap::coordinator
