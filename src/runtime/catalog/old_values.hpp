// What a container's objects were before the groups that have changed them since a query began.
//
// A query that puts these in place of what it finds sees no part of those groups, and holds none
// of them up. See journal/queries-beside-groups.md. Thread-safe.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "farheap/function_ref.hpp"
#include "protocol/object.hpp"

namespace farheap::runtime {

class OpenHeap;
class Space;

class OldValues {
 public:
  /// Nothing if the key was absent.
  using Value = std::optional<std::string>;
  using Entries = std::map<std::string, Value, std::less<>>;
  /// A part of a shard, by hash.
  struct Page {
    protocol::ShardIndex shard = 0;
    std::uint64_t from = 0;
    std::optional<std::uint64_t> until;
  };

  /// Unless the query `may_read_again`, nothing is kept of what it has passed.
  OldValues(Space& space, bool may_read_again);
  OldValues(const OldValues&) = delete;
  OldValues& operator=(const OldValues&) = delete;
  ~OldValues();

  /// For a group, before it changes anything.
  void keep(const Space& space, std::string_view key, std::optional<std::string_view> value);

  // For the query, after it has read. These throw `BudgetExceeded` if too much has changed.

  bool has_any(const Page& page) const;
  Entries of(const Page& page) const;
  std::optional<Value> of(std::string_view key) const;

  /// A query passes each shard's pages in order, or else single keys.
  void pass(const Page& page);
  std::optional<Value> pass(std::string_view key);
  /// Ends a pass by single keys, and gives those that it did not meet.
  Entries pass_rest();

 private:
  using Place = std::tuple<protocol::ShardIndex, std::uint64_t, std::string>;
  using Values = std::map<Place, Value>;

  Place place_of(std::string_view key) const;
  std::pair<Values::const_iterator, Values::const_iterator> find(const Page& page) const;
  std::unique_lock<std::mutex> lock_if_whole() const;
  void forget(Values::const_iterator first, Values::const_iterator last);

  /// A group may still be using this when the container has ended.
  const void* const space_;
  const std::uint64_t seed_;
  OpenHeap& heap_;
  const bool may_read_again_;

  mutable std::mutex mutex_;
  Values values_;
  std::size_t bytes_ = 0;
  bool has_overflowed_ = false;
  /// By shard.
  std::vector<std::uint64_t> passed_below_;
  absl::flat_hash_set<std::uint64_t> passed_hashes_;
};

/// A heap's queries in progress.
class Queries {
 public:
  /// A group keeps its old values for all of these or for none.
  void add(std::span<const std::shared_ptr<OldValues>> queries);
  bool any() const { return any_; }
  void for_each(FunctionRef<void(OldValues&)> visit);

 private:
  void forget_ended();

  std::atomic<bool> any_{false};
  std::mutex mutex_;
  std::vector<std::weak_ptr<OldValues>> queries_;
};

}  // namespace farheap::runtime
