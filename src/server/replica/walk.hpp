// A scan of one container in one shard that can be put down between any two objects.
//
// It keeps keys, not pointers, so the lane may quiesce between calls, and the table may grow.
// It skips nothing: a stray whose key it cannot restore is offered as such.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "server/store/table.hpp"

namespace farheap::server {

struct AlwaysNeedsValue {
  bool operator()(const Object& /*object*/) const { return true; }
};

class Walk {
 public:
  /// With `until_hash`, the walk ends there, and that is then its cursor.
  explicit Walk(Lane& lane, std::uint64_t from_hash = 0,
                std::optional<std::uint64_t> until_hash = {})
      : lane_(&lane), from_(from_hash), until_(until_hash), unlisted_(from_hash) {}

  /// Offers objects and tombstones in hash order to `take(HashedObject)`, for a few microseconds or
  /// until that returns false, or a value must come from flash. A null table is an empty one.
  /// Only an object for which `needs_value` is false may be offered as a stub.
  template <class Take, class NeedsValue = AlwaysNeedsValue>
  void step(Table* table, Take&& take, NeedsValue needs_value = {}) {
    awaits_value_ = false;
    if (table == nullptr) {
      pending_.clear();
      next_ = 0;
      unlisted_ = until_;
      return;
    }
    // What has only just been listed need not be found again.
    const bool is_fresh = next_ == pending_.size();
    if (is_fresh) list(*table);
    for (std::size_t bytes = 0; next_ < pending_.size() && bytes < kSliceBytes;) {
      HashedObject found = listed_[next_];
      const Pending& item = pending_[next_++];
      if (!is_fresh || item.stray) {
        const auto key = std::string_view(keys_).substr(item.offset, item.key_bytes);
        found.object = table->find(item.hash, key);
        if (found.object == nullptr) found.object = table->find_or_stray(item.hash, key);
        if (found.object == nullptr && !item.stray) continue;
        if (item.stray && found.object != nullptr && awaits_record(*found.object)) return;
        if (found.object == nullptr || found.object->key() != key ||
            (item.stray && table->guess_key(*lane_, found))) {
          return list_again_from(item.hash);
        }
      }
      if (lane_->flash() != nullptr && needs_value(*found.object)) {
        found.object = lane_->load(*found.object, Access::kInWalk);
        if (found.object == nullptr) return await_values(*table, needs_value);
      }
      bytes += found.object->value_bytes() + kBytesPerObject;
      if (!take(found)) return;
    }
  }

  /// The hash of the first object not offered yet. Empty at the end of the shard.
  std::optional<std::uint64_t> cursor() const {
    return next_ < pending_.size() ? std::max(pending_[next_].hash, listed_from_) : unlisted_;
  }
  /// Where the next step will scan the table from, if it does.
  std::optional<std::uint64_t> next_scan() const {
    return next_ == pending_.size() ? unlisted_ : std::nullopt;
  }
  /// Whether it waits for a drive that is not answering, so that another copy should be asked.
  bool is_flash_stalled() const { return awaits_value_ && lane_->is_flash_stalled(); }
  bool ended() const { return cursor() == until_; }
  /// False between two keys with the same hash, which no cursor could tell apart.
  bool can_stop() const {
    return cursor() != from_ && (next_ == 0 || next_ == pending_.size() ||
                                 pending_[next_].hash != pending_[next_ - 1].hash);
  }
  /// Ends the walk before what it has just offered, such as a stray that only another copy can
  /// list. Returns false if that leaves it where it began.
  bool end_before(const HashedObject& offered) {
    list_again_from(offered.hash);
    until_ = unlisted_;
    return until_ != from_;
  }

 private:
  static constexpr std::size_t kSliceBytes = std::size_t{24} << 10;
  static constexpr std::size_t kBytesPerObject = 128;

  struct Pending {
    std::uint64_t hash;
    std::uint32_t offset;
    std::uint16_t key_bytes;
    bool stray;
  };

  void list(const Table& table);
  void list_again_from(std::uint64_t hash);
  /// Steps back if it is a stub, and the record that would show its key is on its way.
  bool awaits_record(const Object& stray);
  /// Steps back, and asks flash for all that has been listed.
  void await_values(const Table& table, absl::FunctionRef<bool(const Object&)> needs_value);

  Lane* lane_;
  std::uint64_t from_;
  std::uint64_t listed_from_ = 0;
  std::optional<std::uint64_t> until_;
  std::optional<std::uint64_t> unlisted_;
  std::vector<HashedObject> listed_;
  std::vector<Pending> pending_;
  std::string keys_;
  std::size_t next_ = 0;
  std::size_t prefetched_ = 0;
  bool awaits_value_ = false;
};

}  // namespace farheap::server
