// The bottom of the index: a small open-addressed table for one range of hashes, in one slot.
//
// An entry is one word, so readers see it whole: 24 bits of the hash, and the object's offset. A
// leaf always keeps a vacant entry, which ends every probe.
//
// An entry has room for just one more bit, its parity. That shows when a bit has flipped, and the
// leaf's sum shows which.
//
// A store of over 8 TiB of addresses needs longer offsets. Its leaves cover at most a half, a
// quarter or an eighth of their node, so the first bits of a tag are implied, and are left out.
#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdint>

#include "server/store/object.hpp"

namespace farheap::server {

struct Leaf : Slot {
  using Entry = std::atomic<std::uint64_t>;

  static constexpr int kTagBits = 24;
  static constexpr int kOffsetBits = 64 - kTagBits;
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

  /// Scattered, not in hash order: repair inserts in that order, and would pile up at one place.
  static std::size_t home(std::uint32_t tag, std::size_t capacity) {
    return (std::uint64_t{tag * 0x9E3779B1U} * capacity) >> 32;
  }
};

static_assert(sizeof(Leaf) + (Leaf::kMaxEntries * sizeof(Leaf::Entry)) == kMaxSharedSlotBytes);

/// How one store's entries divide their bits between the tag and the offset.
class EntryFormat {
 public:
  explicit constexpr EntryFormat(std::uint64_t addressed_bytes)
      : tag_shift_(std::max<int>(
            Leaf::kOffsetBits,
            static_cast<int>(std::bit_width((addressed_bytes / kSlotAlignment) + kFirstOffset)) +
                1)) {}

  /// How many of a tag's first bits are left out.
  constexpr int implied_bits() const { return tag_shift_ - Leaf::kOffsetBits; }

  /// `rest` is the position, from its leaf's level on.
  std::uint32_t tag_at(std::uint64_t rest) const { return rest << implied_bits() >> tag_shift_; }
  std::uint32_t tag_of(std::uint64_t entry) const { return entry >> tag_shift_; }

  std::uint64_t entry(std::uint32_t tag, const Object* object, const char* base) const {
    const auto offset = static_cast<std::uint64_t>(reinterpret_cast<const char*>(object) - base);
    const std::uint64_t word =
        (std::uint64_t{tag} << tag_shift_) | (((offset / kSlotAlignment) + kFirstOffset) << 1);
    return word | (has_odd_parity(word) ? 1 : 0);
  }
  Object* object_of(std::uint64_t entry, char* base) const {
    const std::uint64_t offset =
        ((entry & ((std::uint64_t{1} << tag_shift_) - 1)) >> 1) - kFirstOffset;
    return reinterpret_cast<Object*>(base + (offset * kSlotAlignment));
  }

 private:
  static constexpr std::uint64_t kFirstOffset = 2;  // Clear of the two special entries.

  std::uint8_t tag_shift_;
};

}  // namespace farheap::server
