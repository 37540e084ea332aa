// A range of the arena's memory.
#pragma once

#include <cstddef>

namespace farheap::runtime {

struct Block {
  char* end() const { return begin + bytes; }
  bool contains(const void* address) const { return address >= begin && address < end(); }

  char* begin = nullptr;
  std::size_t bytes = 0;
};

}  // namespace farheap::runtime
