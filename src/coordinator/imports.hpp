// Heaps that `farheap heap import` is filling.
//
// Until it is whole, such a heap has a name that no program could have chosen. Those are the only
// heaps that the pool removes by itself, which it does when their owner has gone.
#pragma once

#include <string>

#include "coordinator/pool.hpp"

namespace farheap::coordinator {

/// Each is different, so that an import never finds what another has left.
std::string new_unfinished_name(Pool& pool);
bool is_unfinished_name(const std::string& name);

/// Call it at each tick. True if it removed any.
bool remove_abandoned_imports(Pool& pool);

}  // namespace farheap::coordinator
