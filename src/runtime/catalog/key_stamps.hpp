// Which containers have had keys that depend on a program's code, and which this opening has
// checked. Thread-safe.
#pragma once

#include <cstdint>
#include <mutex>
#include <set>
#include <utility>

#include "farheap/function_ref.hpp"
#include "farheap/object_space.hpp"

namespace farheap::runtime {

class KeyStamps {
 public:
  explicit KeyStamps(ObjectSpace settings) : settings_(std::move(settings)) {}

  /// Calls `check`, unless that has passed since the heap was opened. If it throws `DataLost`, it
  /// passes, and the next owner checks again.
  void check_once(std::uint64_t container, FunctionRef<void()> check) const;
  /// True if the container has a stamp, or that is lost.
  bool may_have(std::uint64_t container) const;
  void erase_if_all_checked(std::uint64_t container) const;
  void erase(std::uint64_t container) const;

 private:
  const ObjectSpace settings_;
  mutable std::mutex mutex_;
  mutable std::set<std::uint64_t> checked_;
};

}  // namespace farheap::runtime
