// The keys of a wholly resident container, one partition of the index at a time. It ends early if
// an object leaves, and then says which keys it has dealt with.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/heap/hash_roster.hpp"

namespace farheap::runtime {

class CoreSpace;

class ResidentKeys {
 public:
  explicit ResidentKeys(CoreSpace& space);

  /// Null at the end. A key lasts until the first call after the next `advance`.
  const std::string* current();
  void advance() { ++position_; }

  /// These two are for when it has ended.
  bool has_given_all() const { return next_partition_ == index_.partitions(); }
  bool has_given(std::string_view key) const;

 private:
  bool collect_next();
  void collect(const Entry& entry);

  CoreSpace& space_;
  Index& index_;
  /// If the container has a roster: its hashes that are yet to come, the last partition's first.
  std::optional<HashRoster::Hashes> hashes_;
  std::size_t next_partition_ = 0;
  std::vector<std::string> keys_;
  std::size_t position_ = 0;
};

}  // namespace farheap::runtime
