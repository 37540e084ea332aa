// Reads one root's container as its next owner would find it, and repairs nothing.
// docs/internals/heap-format.md has each kind's records.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "farheap/prefetcher.hpp"
#include "inspect/heap_records.hpp"
#include "inspect/stored_type.hpp"

namespace farheap::inspect {

struct Size {
  /// Entries, elements, rows or objects. For a `ListMap`, its keys.
  std::uint64_t count = 0;
  /// Of the stored keys and values, in one copy.
  std::uint64_t bytes = 0;
};

class StoredContainer {
 public:
  StoredContainer(HeapRecords& records, protocol::ContainerId id, const RootShape& shape)
      : records_(records), id_(id), shape_(shape) {}

  /// It reads values only for a list or an ordered map whose summary is out of date.
  Size size();
  /// For a map, a set or a cache. It takes a key's stored bytes.
  std::optional<std::string> find(const std::string& key);
  /// For a vector or a queue.
  std::optional<std::string> at(std::uint64_t index);

 private:
  ItemRange positions();
  /// What a list's or a tree's summary says, if that is exact.
  std::optional<std::uint64_t> summarised_count();
  std::uint64_t count_links();
  std::uint64_t count_rows();
  /// Returns the sum of `weigh` over the leaves that the tree's root leads to.
  std::uint64_t sum_over_leaves(FunctionRef<std::uint64_t(std::string_view)> weigh);
  std::optional<std::string> find_in_tree(const std::string& key);
  std::optional<std::string> search_leaves(const std::string& key);
  std::optional<std::string> find_in_cache(const std::string& key);

  HeapRecords& records_;
  const protocol::ContainerId id_;
  const RootShape& shape_;
};

}  // namespace farheap::inspect
