// Loads the next object into the processor's cache, a little at each step of the work on this one.
//
// A core has only a few dozen loads from memory under way, and drops prefetches beyond that. It
// never reads the bytes, so they may be freed meanwhile.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

namespace farheap::agents {

class PrefetchQueue {
 public:
  /// Starts on another object, expecting as many steps as the last one got.
  void restart();
  void add(std::string_view bytes);
  void step();

 private:
  struct Lines {
    std::uintptr_t next;
    std::uintptr_t end;
  };

  std::vector<Lines> ranges_;
  std::size_t next_range_ = 0;
  std::size_t lines_ = 0;
  std::size_t steps_ = 0;
  std::size_t expected_steps_ = 1;
};

}  // namespace farheap::agents
