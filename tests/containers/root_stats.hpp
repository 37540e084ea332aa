// One root's counters, which the heap's own background work does not touch.
#pragma once

#include <string_view>

#include "farheap/heap.hpp"

namespace farheap::testing {

inline ContainerStats stats_of_root(Heap& heap, std::string_view name) {
  const HeapStats stats = heap.stats();
  for (const ContainerStats& each : stats.containers) {
    if (each.name == name) return each;
  }
  throw NotFound("the heap has no such open root");
}

}  // namespace farheap::testing
