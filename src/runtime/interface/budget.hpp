// A runtime's local memory, for what the layers above the core keep outside objects. Thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>

#include "runtime/interface/buffer_share.hpp"

namespace farheap::runtime {

class Budget {
 public:
  /// It may change, as the cgroup's limit or the rest of the process does.
  virtual std::size_t limit_bytes() const = 0;
  /// Counts memory that the caller has taken, or with a negative number, given back. It never
  /// waits: eviction makes up for it. `ObjectSpace::reserve_local` waits for the room first.
  virtual void charge(std::int64_t bytes) = 0;
  /// Below zero while eviction has yet to make up for a charge.
  virtual std::int64_t room() const = 0;

  BufferShare& for_groups() { return for_groups_; }
  BufferShare& for_old_values() { return for_old_values_; }
  BufferShare& for_pages() { return for_pages_; }
  BufferShare& for_pending_puts() { return for_pending_puts_; }

 protected:
  ~Budget() = default;

 private:
  BufferShare for_groups_{*this, 2};
  BufferShare for_old_values_{*this, 4};
  BufferShare for_pages_{*this, 16};
  BufferShare for_pending_puts_{*this, 16};
};

}  // namespace farheap::runtime
