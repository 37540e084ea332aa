// The calls behind `farheap pool recover` and `farheap heap adopt`, and what is shown of an orphan.
// Those that can fail throw `Refusal`.
#pragma once

#include <string>

#include "coordinator/operator/operator_json.hpp"
#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

/// The doubt, the servers that are heard and missing, and the heaps that may be old or do not open.
Json survey_recovery(Pool& pool);

/// Has its caller ask again until the pool has gone on.
void order_recovery(Pool& pool, bool gives_up_missing);

/// The orphan that a call's "id", or its "heap" and "tenant", name, or zero. A name is that of a
/// heap in the catalog, if there is one.
HeapId find_orphan(Pool& pool, const Json& arguments);

/// With the fields of `heap_json`.
Json orphan_json(Pool& pool, HeapId heap);

/// For a disputed heap: whether some history of it has readers, or an owner not known to have
/// ended.
bool may_be_in_use(Pool& pool, HeapId heap);

/// `from` is the server whose record to go on from, which only a heap with two histories needs.
/// Unless `name` is empty, the heap takes it.
void adopt_heap(Pool& pool, HeapId heap, const Server* from, const std::string& name);

}  // namespace farheap::coordinator
