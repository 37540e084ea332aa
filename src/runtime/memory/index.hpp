// Finds resident entries, and fetches in progress, by hash. A remote object has no slot.
//
// The table is cut into partitions, each probed linearly and changed under its own lock. Lookups
// take no lock: one may miss an entry that is being shifted, but never finds a wrong one.
// Partitions move one at a time within memory that stays mapped, so a late reader finds only zeroes
// or slots that are valid.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>
#include <string_view>
#include <vector>

#include "base/mapping.hpp"
#include "base/spin_lock.hpp"
#include "runtime/memory/entry.hpp"
#include "runtime/memory/hazards.hpp"

namespace farheap::runtime {

class Index {
 public:
  /// 24 bits of the hash, a bit that marks a fetch, and an entry's offset or a fetch's number. If
  /// offsets leave room, three bits above them give the entry's rough length.
  using Slot = std::atomic<std::uint64_t>;
  static constexpr std::uint32_t kMinPartitionSlots = 64;

  /// A partition, locked.
  class Locked {
   public:
    Locked(Index& index, std::uint64_t hash)
        : index_(index), hash_(hash), lock_(index.locks_[index.partition_of(hash)].lock) {}

    /// Returns the first slot of this hash whose content `matches` accepts, or null.
    template <class Matches>
    Slot* find(Matches matches) const {
      return index_.probe(hash_, [&](Slot&, std::uint64_t content) { return matches(content); });
    }
    Slot* find_content(std::uint64_t content) const {
      return find([&](std::uint64_t other) { return other == content; });
    }
    /// The entry must be in the index.
    Slot& slot_of(const Entry& entry) const;
    /// False if the partition is too full, and the index must grow first.
    [[nodiscard]] bool insert(std::uint64_t content);
    void erase(Slot& slot);

   private:
    Index& index_;
    std::uint64_t hash_;
    std::lock_guard<SpinLock> lock_;
  };

  /// Entries lie within `memory`.
  Index(std::span<char> memory, std::size_t budget_bytes);

  std::uint64_t content_of(const Entry& entry, std::uint64_t hash) const {
    return tag_of(hash) << kTagShift | (length_class_of(entry) << kLengthShift & ~offset_mask_) |
           static_cast<std::uint64_t>(entry.start() - base_) / Entry::kAlignment;
  }
  static std::uint64_t content_of_fetch(std::uint32_t fetch, std::uint64_t hash) {
    return tag_of(hash) << kTagShift | kFetchBit | fetch;
  }
  static bool is_fetch(std::uint64_t content) { return (content & kFetchBit) != 0; }
  static std::uint32_t fetch_of(std::uint64_t content) {
    return static_cast<std::uint32_t>(content);
  }
  Entry* entry_of(std::uint64_t content) const {
    return reinterpret_cast<Entry*>(base_ + ((content & offset_mask_) * Entry::kAlignment) +
                                    Entry::kStartOffset);
  }
  Whereabouts whereabouts_of(std::uint64_t content) const {
    return {entry_of(content), kLengths[(content & ~offset_mask_) >> kLengthShift & 7U]};
  }

  /// Finds the entry, and leaves it in `hazard`. The caller clears that, found or not.
  [[gnu::always_inline]] Entry* protect(std::uint64_t hash, SpaceIndex space, std::string_view key,
                                        HazardSlot& hazard) const {
    Entry* entry = nullptr;
    const Slot* found = probe(hash, [&](const Slot& slot, std::uint64_t content) {
      entry = protect(slot, content, hazard);
      return entry != nullptr && entry->is(space, key);
    });
    return found != nullptr ? entry : nullptr;
  }
  /// The same for the entry that is very likely this key's. The caller compares the key.
  [[gnu::always_inline]] Entry* protect_likely(std::uint64_t hash, HazardSlot& hazard) const {
    std::uint64_t first = 0;
    const Slot* slot =
        probe(hash, [&](const Slot&, std::uint64_t content) { return (first = content) != 0; });
    return slot != nullptr ? protect(*slot, first, hazard) : nullptr;
  }
  /// The content of a slot that is very likely this key's, or zero. No key is compared.
  std::uint64_t peek(std::uint64_t hash) const {
    std::uint64_t first = 0;
    probe(hash, [&](const Slot&, std::uint64_t content) { return (first = content) != 0; });
    return first;
  }
  bool contains(std::uint64_t hash, std::uint64_t content) const {
    return probe(hash, [&](const Slot&, std::uint64_t other) { return other == content; }) !=
           nullptr;
  }
  /// A probe often runs on into the next line, and a change more often.
  void prefetch(std::uint64_t hash) const {
    const Slot* home = home_of(hash);
    prefetch_for_read(home);
    prefetch_for_read(home + 4);
  }
  void prefetch_lock(std::uint64_t hash) const { prefetch_for_write(&locks_[partition_of(hash)]); }
  void prefetch_slots(std::uint64_t hash) const {
    const Slot* home = home_of(hash);
    prefetch_for_write(home);
    prefetch_for_write(home + 8);
  }
  void prefetch_change(std::uint64_t hash) const {
    prefetch_slots(hash);
    prefetch_lock(hash);
  }

  /// These two are for the holder of the entry's write lock.
  void replace(std::uint64_t hash, const Entry& old_entry, const Entry& new_entry);
  void erase(std::uint64_t hash, const Entry& entry);
  /// Visits each entry with its partition locked, so `visit` must not use the index.
  void for_each(std::size_t partition, FunctionRef<void(Entry&)> visit);
  std::size_t partitions() const { return locks_.size(); }
  std::size_t partition_of(std::uint64_t hash) const { return hash >> kTagBits & partition_mask_; }

  /// Roughly, while the partitions are being moved.
  std::size_t slots() const { return partitions() * table(0).size; }
  bool is_crowded() const { return crowded_.load(std::memory_order_relaxed); }

  /// The rest are for the one thread at a time that resizes the table.
  /// The size that would suit the partitions' contents. It resets `is_crowded`.
  std::uint32_t fitted_partition_slots(std::uint32_t present_slots);
  /// Gives a partition this many slots, or more if it needs them, but then no more than it has.
  /// No other partition may lie there. Returns the slot after its last.
  std::size_t move(std::size_t partition, std::size_t first_slot, std::uint32_t slots);
  /// Makes the slots up to `end` usable, and faults in those from `first`.
  void prepare(std::size_t first, std::size_t end);
  const Mapping& memory() const { return memory_; }

 private:
  static constexpr int kTagShift = 40;
  static constexpr int kTagBits = 24;
  static constexpr std::uint64_t kFetchBit = std::uint64_t{1} << (kTagShift - 1);
  static constexpr int kLengthShift = kTagShift - 4;
  /// Class 0 stands for an unknown length.
  static constexpr std::array<std::uint16_t, 8> kLengths = {
      Whereabouts::kUsualBytes, 48, 112, 192, 288, 400, 560, Whereabouts::kMostBytes};

  struct alignas(kCacheLineBytes) Partition {
    SpinLock lock;
    std::atomic<std::uint32_t> count{0};
  };
  struct Table {
    Slot* slots;
    std::uint32_t size;
  };

  static std::uint64_t length_class_of(const Entry& entry) {
    const std::size_t bytes = entry.bytes();
    std::uint64_t length_class = 1;
    for (std::size_t i = 1; i + 1 < kLengths.size(); ++i)
      length_class += bytes > kLengths[i] ? 1 : 0;
    return length_class;
  }
  // The pool's shards take the hash's top bits.
  static std::uint64_t tag_of(std::uint64_t hash) { return hash & ((1U << kTagBits) - 1); }
  static std::uint32_t home(std::uint64_t tag, std::uint32_t size) {
    return static_cast<std::uint32_t>(tag * size >> kTagBits);
  }
  Table table(std::size_t partition) const {
    const std::uint64_t packed = tables_[partition].load(std::memory_order_acquire);
    return {first_slot_ + (packed >> kTagBits), static_cast<std::uint32_t>(tag_of(packed))};
  }
  const Slot* home_of(std::uint64_t hash) const {
    const Table table = this->table(partition_of(hash));
    return table.slots + home(tag_of(hash), table.size);
  }

  [[gnu::always_inline]] Entry* protect(const Slot& slot, std::uint64_t content,
                                        HazardSlot& hazard) const {
    if (is_fetch(content)) return nullptr;
    Entry* entry = entry_of(content);
    // Otherwise the value's first cache miss would start only once the header's was over.
    prefetch_for_read(entry->start() + kCacheLineBytes);
    hazard.exchange(entry);
    return slot.load() == content ? entry : nullptr;
  }
  template <class Matches>
  [[gnu::always_inline]] Slot* probe(std::uint64_t hash, Matches matches) const {
    const Table table = this->table(partition_of(hash));
    const std::uint64_t tag = tag_of(hash);
    std::uint32_t at = home(tag, table.size);
    for (std::uint32_t steps = table.size; steps != 0; --steps) {
      const std::uint64_t content = table.slots[at].load(std::memory_order_acquire);
      if (content == 0) break;
      if (content >> kTagShift == tag && matches(table.slots[at], content)) return &table.slots[at];
      if (++at == table.size) at = 0;
    }
    return nullptr;
  }
  static void place(Table table, std::uint64_t content);

  char* base_;
  std::uint64_t offset_mask_;
  std::vector<Partition> locks_;
  std::size_t partition_mask_;
  std::vector<std::atomic<std::uint64_t>> tables_;  // The first slot's number, and the size.
  std::uint32_t max_partition_slots_;
  Mapping memory_;
  OpenRange open_{memory_};
  Slot* first_slot_;

  alignas(kCacheLineBytes) std::atomic<bool> crowded_{false};
  alignas(kCacheLineBytes) std::vector<std::uint64_t> moving_;
};

}  // namespace farheap::runtime
