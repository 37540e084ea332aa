// Keeps servers' records and the catalog in step, in both directions: a server that is behind gets
// the record, and `farheap pool recover` rebuilds an old or empty store from the servers.
//
// Invariants:
//  - Outside that command, the catalog takes a server's record only if it descends from its own.
//  - Only an operator chooses between two histories of a heap that servers have followed.
//  - No heap that a server holds is removed because of what etcd or a roll lacks.
#pragma once

#include <string>

#include "coordinator/recovery/catalog_check.hpp"
#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

/// Acts on what a server last said of a heap, if only that it does not hold it.
void reconcile(Pool& pool, const Server& server, HeapId heap);

/// Weighs a record that a server holds.
void recover_record(Pool& pool, const Server& server, HeapRecord offered);

/// A deposed leader can store one more record if etcd goes back to its claim. The witnesses refuse
/// it, so no server gets it. Such a record makes way for the history that they have followed.
void replace_unseen_records(const CatalogCheck& check);

/// For when every server on the newest roll has been heard or given up, and the catalog differs
/// from that roll's. Takes out the heaps that an old etcd or server may have brought back, and
/// returns whether the catalog then matches.
bool weed_catalog(const CatalogCheck& check);

/// A running server that the record calls a complete member, and that holds nothing of the heap.
const Server* find_empty_member(Pool& pool, const HeapRecord& record);

/// For a heap that is disputed. Otherwise it is an orphan with one.
bool has_two_histories(Pool& pool, HeapId heap);

/// Each ends a dispute on an operator's word. The heap goes on from that record, or is removed.
void adopt_disputed_heap(Pool& pool, HeapRecord chosen, const std::string& name);
void remove_disputed_heap(Pool& pool, HeapId heap);

}  // namespace farheap::coordinator
