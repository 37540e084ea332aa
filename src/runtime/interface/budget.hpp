// A runtime's local memory, for what the layers above the core keep outside objects. Thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>

namespace farheap::runtime {

class Budget {
 public:
  /// It may change, as the cgroup's limit or the rest of the process does.
  virtual std::size_t limit_bytes() const = 0;
  /// Counts memory that the caller has taken, or with a negative number, given back. It never
  /// waits: eviction makes up for it. `ObjectSpace::reserve_local` waits for the room first.
  virtual void charge(std::int64_t bytes) = 0;

 protected:
  ~Budget() = default;
};

}  // namespace farheap::runtime
