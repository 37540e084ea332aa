// Heaps that an import or a clone is filling.
//
// Until it is whole, such a heap has a name that no program could have chosen. The pool removes it
// when its owner has gone.
#pragma once

#include <string>

#include "coordinator/state/pool.hpp"
#include "protocol/unfinished_name.hpp"

namespace farheap::coordinator {

/// Whether a server that holds the heap has shown that its record is not an old one.
bool is_vouched_for(Pool& pool, const Heap& heap);
/// `kRetry` until servers hold the name that the heap has just been given.
protocol::HeapReply await_servers_of_name(Pool& pool, const Heap& heap);

/// Why the tenant cannot have a new heap of that name, or `kOk`.
protocol::HeapReply check_new_name(Pool& pool, const std::string& tenant, const std::string& name);
/// It may be repeated. A success counts once it is stored.
protocol::HeapReply name_unfinished_heap(Pool& pool, Heap& heap, const std::string& name);

/// Call it at each tick. True if it removed any.
bool remove_abandoned_imports(Pool& pool);

/// Whether an import or a clone is filling one of the tenant's heaps.
bool is_importing(const Pool& pool, const std::string& tenant);

}  // namespace farheap::coordinator
