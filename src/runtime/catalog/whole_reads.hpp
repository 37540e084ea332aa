// A query's read of all of a container, a shard at a time. It sees no group that comes after its
// start, and is told if the container goes meanwhile.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string_view>

#include "farheap/function_ref.hpp"
#include "runtime/catalog/old_values.hpp"

namespace farheap::runtime {

class Space;

/// Throws `UsageError` if the container has been removed, or is being emptied for that.
void check_not_removed(const Space& space);

class WholeRead {
 public:
  /// Nothing is pinned while it runs.
  using Feed = FunctionRef<void(std::string_view key, std::string_view value)>;

  /// Saves the container's earlier writes.
  explicit WholeRead(Space& space);
  /// Two that start at one instant. Each may read its container more than once.
  static std::array<std::shared_ptr<const WholeRead>, 2> of_both(Space& a, Space& b);

  /// Throws `UsageError` if the container has been cleared or removed. Call it after reading,
  /// before using what was read.
  void check() const;
  Space& space() const { return space_; }
  /// For a query that reads in another way than the calls below.
  OldValues& old_values() const { return *old_values_; }

  void scan(Feed feed) const;
  void scan_shard(protocol::ShardIndex shard, std::uint64_t from_hash, Feed feed) const;
  void read(std::string_view key, Feed feed) const;

 private:
  WholeRead(Space& space, bool may_read_again);
  void save_earlier_writes();
  void scan_resident(Feed feed) const;

  Space& space_;
  std::shared_ptr<OldValues> old_values_;
  std::uint64_t drop_stamp_ = 0;
};

}  // namespace farheap::runtime
