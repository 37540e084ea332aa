// The bottom of the index: a small open-addressed table for one range of hashes, in one slot.
//
// An entry is one word, so readers see it whole: 24 bits of the hash, and the object's offset. A
// leaf always keeps a vacant entry, which ends every probe.
#pragma once

#include <atomic>
#include <cstdint>

#include "server/store/object.hpp"

namespace farheap::server {

struct Leaf : Slot {
  using Entry = std::atomic<std::uint64_t>;

  static constexpr int kTagBits = 24;
  static constexpr int kOffsetBits = 64 - kTagBits;
  static constexpr std::uint64_t kAddressableBytes = kSlotAlignment << kOffsetBits;
  static constexpr std::uint64_t kVacant = 0;
  static constexpr std::uint64_t kRemoved = 1;
  static constexpr std::size_t kMaxEntries = 254;

  std::uint16_t occupied;  // Entries that are not vacant.
  std::uint16_t live;
  std::uint64_t first_position;  // Where its range starts.

  Entry* entries() { return reinterpret_cast<Entry*>(this + 1); }

  /// Offsets start at 2, clear of the two special entries.
  static std::uint64_t entry(std::uint32_t tag, const Object* object, const char* base) {
    const auto offset = static_cast<std::uint64_t>(reinterpret_cast<const char*>(object) - base);
    return (std::uint64_t{tag} << kOffsetBits) | ((offset / kSlotAlignment) + 2);
  }
  static std::uint32_t tag_of(std::uint64_t entry) { return entry >> kOffsetBits; }
  static Object* object_of(std::uint64_t entry, char* base) {
    const std::uint64_t offset = (entry & ((std::uint64_t{1} << kOffsetBits) - 1)) - 2;
    return reinterpret_cast<Object*>(base + (offset * kSlotAlignment));
  }

  /// Scattered, not in hash order: repair inserts in that order, and would pile up at one place.
  static std::size_t home(std::uint32_t tag, std::size_t capacity) {
    return (std::uint64_t{tag * 0x9E3779B1U} * capacity) >> 32;
  }
};

static_assert(sizeof(Leaf) + (Leaf::kMaxEntries * sizeof(Leaf::Entry)) == kMaxSharedSlotBytes);

}  // namespace farheap::server
