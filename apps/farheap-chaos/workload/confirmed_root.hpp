// For a root whose structs are as they were in release 0.2, so that upgrades can be checked.
#pragma once

#include <string_view>

#include "farheap/migrate.hpp"

namespace farheap::chaos {

template <class Root>
Root confirmed_root(Heap& heap, std::string_view name) {
  confirm_root_type<Root>(heap, name);
  return heap.root<Root>(name);
}

}  // namespace farheap::chaos
