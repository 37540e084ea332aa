// Handles of several kinds, and calls on them whose answers do not matter. They show whether calls
// are refused: in the child of a fork, and in an owner that has lost its heap.
#pragma once

#include <cstdint>

#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"
#include "farheap/vector.hpp"

namespace farheap::chaos {

class SpareHandles {
 public:
  explicit SpareHandles(Heap& heap);

  /// Successive numbers go through the calls that need nothing but what is resident.
  void call_locally(std::uint64_t number);
  /// The same for those that need the pool.
  void call_pool(std::uint64_t number);

 private:
  Heap& heap_;
  HashMap<std::uint32_t, std::uint64_t> map_;
  Vector<std::uint64_t> vector_;
  Ptr<std::uint64_t> cell_;
};

}  // namespace farheap::chaos
