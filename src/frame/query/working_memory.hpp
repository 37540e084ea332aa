// A query's own memory, which comes out of the runtime's budget.
//
// It is set aside only as the query turns out to need it, so a small query evicts nothing.
// Thread-safe.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "farheap/object_space.hpp"
#include "farheap/task.hpp"

namespace farheap::frame {

class WorkingMemory {
 public:
  /// Zero asks for the default: a quarter of the budget, or less beside other queries.
  WorkingMemory(ObjectSpace space, std::size_t wanted_bytes);
  WorkingMemory(const WorkingMemory&) = delete;
  WorkingMemory& operator=(const WorkingMemory&) = delete;
  ~WorkingMemory();

  std::size_t limit_bytes() const { return limit_bytes_; }
  /// Makes room for a total of this much, or of the limit if that is less.
  void expect(std::uint64_t bytes);
  /// Raises the limit to this much if it is less, for rows so long that each copy counts. No other
  /// thread may be using the memory.
  void allow_long_rows(std::size_t bytes);

 private:
  static inline std::atomic<std::size_t> running{0};

  ObjectSpace space_;
  std::size_t limit_bytes_ = 0;
  bool held_long_rows_ = false;
  std::atomic<std::size_t> reserved_bytes_{0};
  Mutex mutex_;
  std::vector<std::shared_ptr<void>> reservations_;
};

}  // namespace farheap::frame
