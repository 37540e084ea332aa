// Tells a query that reads all of a container, a shard at a time, if the container went meanwhile.
#pragma once

#include <cstdint>

namespace farheap::runtime {

class Space;

/// Throws `UsageError` if the container has been removed, or is being emptied for that.
void check_not_removed(const Space& space);

class WholeRead {
 public:
  /// Saves the container's earlier writes.
  explicit WholeRead(Space& space);

  /// Throws `UsageError` if the container has been cleared or removed. Call it after reading,
  /// before using what was read.
  void check() const;

 private:
  const Space& space_;
  std::uint64_t drop_stamp_ = 0;
};

}  // namespace farheap::runtime
