// Keeps servers' records and the catalog in step, in both directions: a server that is behind gets
// the record, and a store that has come back old or empty is rebuilt from the servers.
#pragma once

#include "coordinator/recovery/catalog_check.hpp"
#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

/// Acts on what a server last said of a heap, if only that it does not hold it.
void reconcile(Pool& pool, const Server& server, HeapId heap);

/// Weighs a record that a server holds. Returns the heap if the catalog has changed.
Heap* recover_record(Pool& pool, const Server& server, HeapRecord offered);

/// For the end of the check. Removes the heaps that only an old disk has brought back.
void judge_unknown_heaps(const CatalogCheck& check, bool has_rebuilt_all);

/// For when every server on the newest roll has been heard, or given up. Removes the heaps that an
/// old etcd has brought back, and returns whether the catalog then matches the roll.
bool remove_disowned_heaps(Pool& pool, const protocol::Roll& newest);

/// Records have been lost that no server which is heard holds, but an owner may. Moves each heap
/// past their epochs, so that none is used twice and the owners accept what comes next. One that
/// may have gone on among the missed servers is listed as outdated instead.
void skip_lost_epochs(const CatalogCheck& check);

/// Lets the heap go on from the record that it has, if it is listed as outdated.
void resume_outdated_heap(Pool& pool, HeapId heap);

}  // namespace farheap::coordinator
