// Gathers writes a few dozen at a time, so that their cache misses overlap before any is applied.
#pragma once

#include <array>
#include <span>
#include <utility>

#include "protocol/checksum.hpp"
#include "server/replica/heap_copy.hpp"
#include "server/replica/outputs.hpp"

namespace farheap::server {

inline bool is_within_limits(const Write& write) {
  return write.key.size() <= protocol::kMaxKeyBytes &&
         write.value.size() <= (write.erased ? 0 : protocol::kMaxValueBytes) &&
         write.version.number <= Object::kMaxNumber &&
         write.version.owner_epoch <= Object::kMaxOwnerEpoch;
}

class WriteRun {
 public:
  WriteRun(Lane& lane, MemoryBudget& budget, Outputs& outputs)
      : lane_(lane), budget_(budget), outputs_(outputs) {}

  /// A full run takes a few microseconds to apply.
  bool full() const { return size_ == kMaxWrites || bytes_ >= kMaxBytes; }
  std::size_t size() const { return size_; }
  const Write& last() const { return writes_[size_ - 1].write; }
  void drop_last() { bytes_ -= writes_[--size_].write.value.size(); }
  /// Call it after each `prepare()`.
  void clear() {
    size_ = bytes_ = copied_bytes_ = 0;
    if (!pages_.is_taken) retire_chain(lane_, pages_.first);
    pages_ = {};
  }

  /// Fills in the hash. Returns false if the write is out of bounds, or belongs to another shard.
  [[nodiscard, gnu::always_inline]] bool add(const HeapCopy& heap, protocol::ShardIndex shard,
                                             const ContainerWrite& change) {
    Write& write = (writes_[size_] = change).write;
    write.hash =
        protocol::key_hash(protocol::container_seed(heap.id(), change.container), write.key);
    if (protocol::shard_of(write.hash, heap.shard_count()) != shard || !is_within_limits(write)) {
      return false;
    }
    if (change.container == protocol::kKeptForUndo || change.container == protocol::kHeldWrites)
      return false;
    if (change.container == protocol::kDropsContainer) {
      const auto drop = protocol::ContainerDrop::of(change.container, write.key);
      if (!drop || !write.erased || write.version <= drop->through) return false;
    }
    // With this, a tombstone too knows its key.
    if (write.erased) write.checksum = protocol::object_checksum(write.hash, {});
    const std::size_t slot_bytes = sizeof(Object) + write.key.size() + write.value.size();
    lookups_[size_] = {table_for(heap.shard(shard), change.container), write.hash,
                       slot_bytes <= kMaxSharedSlotBytes ? slot_bytes : kCacheLineBytes};
    write.lookup = &lookups_[size_];
    bytes_ += write.value.size();
    ++size_;
    return true;
  }

  /// Fetches the objects to be replaced, whole: their slots are the next ones to be written.
  std::span<const ContainerWrite> prepare() {
    const std::span<const ContainerWrite> writes = prepare_sorted();
    look_up({lookups_.data(), size_}, LookupFor::kReplacing);
    // That was half of the run's time, and the last fetches have yet to arrive.
    outputs_.serve_reads();
    return writes;
  }
  /// After that, fetches the rest of each object that is longer than its replacement.
  void fetch_longer_objects() const {
    for (const Lookup& lookup : std::span(lookups_).first(size_)) {
      const std::size_t bytes = lookup.object != nullptr ? lookup.object->slot_bytes() : 0;
      if (bytes <= lookup.wanted_bytes) continue;
      farheap::prefetch_bytes(reinterpret_cast<const char*>(lookup.object) + lookup.wanted_bytes,
                              bytes - lookup.wanted_bytes, false);
    }
  }
  /// For new keys in the order of their hashes, whose leaf is in the cache already.
  std::span<const ContainerWrite> prepare_sorted() {
    has_room_ = size_ == 0 || budget_.has_room();
    // A large value ends its run. Reads are served while it is copied.
    if (has_room_ && bytes_ >= kPageBytes) {
      Write& last = writes_[size_ - 1].write;
      pages_.first = make_pages(lane_, last.value, [this](std::string_view copied) {
        copied_bytes_ = copied.size();
        outputs_.note_copied(copied);
        outputs_.serve_reads();
      });
      last.pages = &pages_;
    }
    return {writes_.data(), size_};
  }

  /// What the server's memory leaves of `allowed`, for the run that has been prepared.
  Room room(Room allowed = {}) const {
    const std::int64_t room = budget_.room_to_hold() + static_cast<std::int64_t>(copied_bytes_);
    return {std::min(allowed.growth_bytes, room),
            allowed.for_long_logs && room > 0,
            allowed.for_any && has_room_,
            std::min(allowed.undo_bytes, room),
            allowed.for_tombstones,
            allowed.is_seen_by_all,
            room};
  }

 private:
  static constexpr std::size_t kMaxWrites = 32;
  static constexpr std::size_t kMaxBytes = std::size_t{16} << 10;

  /// Most writes go to the same table as the one before.
  const Table* table_for(const ShardCopy& shard, protocol::ContainerId container) {
    const bool is_same_shard = std::exchange(last_shard_, &shard) == &shard;
    if (size_ != 0 && is_same_shard && writes_[size_ - 1].container == container)
      return lookups_[size_ - 1].table;
    const TableMap* tables = shard.held();
    return tables != nullptr ? tables->find(container) : nullptr;
  }

  Lane& lane_;
  MemoryBudget& budget_;
  Outputs& outputs_;
  ValuePages pages_;
  std::array<ContainerWrite, kMaxWrites> writes_;
  std::array<Lookup, kMaxWrites> lookups_;
  std::size_t size_ = 0;
  std::size_t bytes_ = 0;
  std::size_t copied_bytes_ = 0;  // Into `pages_`.
  bool has_room_ = true;
  const ShardCopy* last_shard_ = nullptr;
};

inline ContainerWrite write_of(const protocol::StoredObject& object) {
  return {object.container,
          {.key = object.key,
           .value = object.value,
           .version = object.version,
           .checksum = object.checksum,
           .erased = object.erased}};
}

}  // namespace farheap::server
