// The bottom of the index: a small open-addressed table for one range of hashes, in one slot.
//
// An entry is one word, so readers see it whole: 24 bits of the hash, and the object's offset. A
// leaf always keeps a vacant entry, which ends every probe.
//
// An entry has room for just one more bit, its parity. That shows when a bit has flipped, and the
// leaf's sum shows which.
#pragma once

#include <atomic>
#include <cstdint>

#include "server/store/object.hpp"

namespace farheap::server {

struct Leaf : Slot {
  using Entry = std::atomic<std::uint64_t>;

  static constexpr int kTagBits = 24;
  static constexpr int kOffsetBits = 64 - kTagBits;
  static constexpr std::uint64_t kAddressableBytes = kSlotAlignment << (kOffsetBits - 1);
  static constexpr std::uint64_t kVacant = 0;
  static constexpr std::uint64_t kRemoved = 3;
  static constexpr std::size_t kMaxEntries = 253;

  struct Counts {
    std::uint32_t occupied = 0;  // Entries that are not vacant.
    std::uint32_t live = 0;
  };

  Corrected<std::uint32_t> packed_counts;
  std::uint64_t first_position;  // Where its range starts.
  Entry sum;                     // The exclusive or of all entries.

  Counts counts() const {
    const std::uint32_t packed = packed_counts.load();
    return {packed >> 8, packed & 0xFF};
  }
  void set_counts(Counts counts) { packed_counts.store((counts.occupied << 8) | counts.live); }

  Entry* entries() { return reinterpret_cast<Entry*>(this + 1); }
  std::uint64_t read(Entry& entry, std::size_t capacity) {
    const std::uint64_t word = entry.load(std::memory_order_acquire);
    if (has_odd_parity(word)) [[unlikely]] {
      return mend(entry, capacity);
    }
    return word;
  }
  void write(Entry& entry, std::size_t capacity, std::uint64_t word) {
    const std::uint64_t change = read(entry, capacity) ^ word;
    entry.store(word, std::memory_order_release);
    sum.store(sum.load(std::memory_order_relaxed) ^ change, std::memory_order_release);
  }
  /// Ends the process if the leaf is beyond that, as failing memory with ECC would.
  [[gnu::cold]] std::uint64_t mend(Entry& entry, std::size_t capacity);

  /// Offsets start at 2, clear of the two special entries.
  static std::uint64_t entry(std::uint32_t tag, const Object* object, const char* base) {
    const auto offset = static_cast<std::uint64_t>(reinterpret_cast<const char*>(object) - base);
    const std::uint64_t word =
        (std::uint64_t{tag} << kOffsetBits) | (((offset / kSlotAlignment) + 2) << 1);
    return word | (has_odd_parity(word) ? 1 : 0);
  }
  static std::uint32_t tag_of(std::uint64_t entry) { return entry >> kOffsetBits; }
  static Object* object_of(std::uint64_t entry, char* base) {
    const std::uint64_t offset = ((entry & ((std::uint64_t{1} << kOffsetBits) - 1)) >> 1) - 2;
    return reinterpret_cast<Object*>(base + (offset * kSlotAlignment));
  }

  /// Scattered, not in hash order: repair inserts in that order, and would pile up at one place.
  static std::size_t home(std::uint32_t tag, std::size_t capacity) {
    return (std::uint64_t{tag * 0x9E3779B1U} * capacity) >> 32;
  }
};

static_assert(sizeof(Leaf) + (Leaf::kMaxEntries * sizeof(Leaf::Entry)) == kMaxSharedSlotBytes);

}  // namespace farheap::server
