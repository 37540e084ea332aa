// A scan of one container in one shard that can be put down between any two objects.
//
// It keeps keys, not pointers, so the lane may quiesce between calls, and the table may grow.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "server/store/table.hpp"

namespace farheap::server {

class Walk {
 public:
  /// With `until_hash`, the walk ends there, and that is then its cursor.
  explicit Walk(std::uint64_t from_hash = 0, std::optional<std::uint64_t> until_hash = {})
      : until_(until_hash), unlisted_(from_hash) {}

  /// Offers objects and tombstones in hash order to `take(hash, object)`, for a few microseconds or
  /// until that returns false. A null table is an empty one.
  template <class Take>
  void step(const Table* table, Take&& take) {
    if (table == nullptr) {
      pending_.clear();
      next_ = 0;
      unlisted_ = until_;
    } else if (next_ == pending_.size()) {
      list(*table);
    } else {
      for (std::size_t bytes = 0; next_ < pending_.size() && bytes < kSliceBytes;) {
        if (next_ + kAhead < pending_.size()) {
          table->prefetch_object(pending_[next_ + kAhead].hash, kAheadBytes);
        }
        const Pending& item = pending_[next_++];
        const Object* object =
            table->find(item.hash, std::string_view(keys_).substr(item.offset, item.key_bytes));
        if (object == nullptr) continue;
        bytes += object->value_bytes() + kBytesPerObject;
        if (!take(item.hash, *object)) return;
      }
    }
  }

  /// The hash of the first object not offered yet. Empty at the end of the shard.
  std::optional<std::uint64_t> cursor() const {
    return next_ < pending_.size() ? pending_[next_].hash : unlisted_;
  }
  bool ended() const { return cursor() == until_; }
  /// False between two keys with the same hash, which no cursor could tell apart.
  bool can_stop() const {
    return next_ == 0 || next_ == pending_.size() ||
           pending_[next_].hash != pending_[next_ - 1].hash;
  }

 private:
  static constexpr std::size_t kSliceBytes = std::size_t{24} << 10;
  static constexpr std::size_t kBytesPerObject = 128;
  static constexpr std::size_t kAhead = 8;
  static constexpr std::size_t kAheadBytes = 6 * kCacheLineBytes;

  struct Pending {
    std::uint64_t hash;
    std::uint32_t offset;
    std::uint32_t key_bytes;
  };

  void list(const Table& table);

  std::optional<std::uint64_t> until_;
  std::optional<std::uint64_t> unlisted_;
  std::vector<HashedObject> listed_;
  std::vector<Pending> pending_;
  std::string keys_;
  std::size_t next_ = 0;
};

}  // namespace farheap::server
