// A resident object: a 16-byte header, the key, then the value.
//
// An entry starts 8 bytes before a 16-byte boundary, so that after an 8-byte key its value is
// aligned. Entries lie end to end in a segment, which can therefore be walked. The key never
// changes. Everything else changes only under the write lock, except where `State` says otherwise.
#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <new>
#include <string_view>

#include "base/spin_lock.hpp"

namespace farheap::runtime {

/// A container's place in its runtime's table. Zero marks unused bytes in a segment.
using SpaceIndex = std::uint32_t;
inline constexpr int kSpaceIndexBits = 22;
/// The number of the batch that last carried an entry to the pool. It wraps.
using Ticket = std::uint32_t;

/// The bits of an entry's state word.
struct State {
  /// How many counted read pins there are.
  static constexpr std::uint32_t kReaders = (1U << 14) - 1;
  static constexpr std::uint32_t kWriter = 1U << 14;
  /// A writer is waiting, so those who hold no other pin keep off.
  static constexpr std::uint32_t kWanted = 1U << 15;
  /// That writer also holds a read pin. Without `kWanted`, the holder lets the entry be saved.
  static constexpr std::uint32_t kUpgrading = 1U << 16;
  /// Readers pin through their thread's hazard slots, and write nothing here.
  static constexpr std::uint32_t kBiased = 1U << 17;
  /// No longer in the index.
  static constexpr std::uint32_t kDead = 1U << 18;
  /// The object does not exist.
  static constexpr std::uint32_t kAbsent = 1U << 19;
  /// Changed since it was last copied out. A read pin is enough to clear this and `kCharged`.
  static constexpr std::uint32_t kDirty = 1U << 20;
  /// Credit for its whole size is spent, and not yet named in a batch.
  static constexpr std::uint32_t kCharged = 1U << 21;
  /// An erasure that waits for a barrier. The ticket field holds its serial number instead.
  static constexpr std::uint32_t kHeld = 1U << 22;
  /// It lies in the reserve for read misses, and must move before it changes.
  static constexpr std::uint32_t kBorrowed = 1U << 23;
  /// Out of the index, but kept for the read pins that show it. See snapshots.hpp.
  static constexpr std::uint32_t kSnapshot = kDead | kBorrowed;
  /// Fetched and not yet used, so the next access is not a repeat.
  static constexpr std::uint32_t kFresh = 1U << 24;
  /// Accesses that eviction has not yet taken into account.
  static constexpr std::uint32_t kUseUnit = 1U << 25;
  static constexpr std::uint32_t kUses = 7 * kUseUnit;
  /// Reads since the last write. The entry turns biased when this fills.
  static constexpr std::uint32_t kStreakUnit = 1U << 28;
  static constexpr std::uint32_t kStreak = 15 * kStreakUnit;
  /// With `kWriter`, which ends a streak: another thread or task is waiting for this guard.
  static constexpr std::uint32_t kAskedFor = 8 * kStreakUnit;
  /// With both: one of those is a reader, who has waited long.
  static constexpr std::uint32_t kReaderWaits = 4 * kStreakUnit;

  static constexpr std::uint32_t after_use(std::uint32_t state) {
    // Neither test can be predicted, so neither is a branch.
    constexpr std::uint32_t kNeitherFreshNorFull = 0b0001'0101'0101'0101;
    const std::uint32_t counts = kNeitherFreshNorFull >> ((state & (kFresh | kUses)) / kFresh) & 1;
    return (state & ~kFresh) + (counts * kUseUnit);
  }
};

class Entry;

/// Where an entry was, and about how long. It may be gone, so this is only for prefetching.
struct Whereabouts {
  /// A guess for when the length is not known.
  static constexpr std::uint32_t kUsualBytes = 5 * kCacheLineBytes;
  /// Past this, the processor's own prefetcher has caught on.
  static constexpr std::uint32_t kMostBytes = 12 * kCacheLineBytes;

  /// Lengths cannot be predicted, so most are covered in a fixed number of steps, with no branch.
  [[gnu::always_inline]] void prefetch(bool for_write) const {
    constexpr std::size_t kSteps = 8;
    const char* const start = reinterpret_cast<const char*>(entry);
    if (bytes > kSteps * kCacheLineBytes) return prefetch_bytes(start, bytes, for_write);
    const auto each_step = [&](auto load) {
      for (std::size_t i = 0; i < kSteps; ++i) load(start + (i * (bytes / kSteps)));
      load(start + bytes - 1);
    };
    for_write ? each_step([](const char* line) { prefetch_for_write(line); })
              : each_step([](const char* line) { prefetch_for_read(line); });
  }

  const Entry* entry = nullptr;
  std::uint32_t bytes = 0;
};

class Entry {
 public:
  static constexpr std::size_t kHeaderBytes = 16;
  static constexpr std::size_t kAlignment = 16;
  static constexpr std::size_t kStartOffset = 8;
  static constexpr std::size_t kGrowthSteps = 8;

  static constexpr std::size_t value_offset(std::size_t key_bytes) {
    return kHeaderBytes + ((key_bytes + 7) & ~(kAlignment - 1)) + kStartOffset;
  }
  static constexpr std::size_t bytes_for(std::size_t key_bytes, std::size_t value_bytes) {
    return (value_offset(key_bytes) + value_bytes + kAlignment - 1) & ~(kAlignment - 1);
  }
  /// The same for an entry with room to grow: it goes up in steps of an eighth or less.
  static constexpr std::size_t roomy_bytes_for(std::size_t key_bytes, std::size_t value_bytes) {
    const std::size_t exact = bytes_for(key_bytes, value_bytes);
    const std::size_t step = std::bit_floor(exact) / kGrowthSteps;
    return (exact + step - 1) & ~(step - 1);
  }

  /// The entry starts write-locked.
  static Entry* create(char* at, SpaceIndex space, std::string_view key, std::size_t value_bytes) {
    auto* entry = new (at) Entry(pack(space, key.size(), value_bytes), State::kWriter);
    if (key.size() == sizeof(std::uint64_t)) [[likely]] {
      std::memcpy(at + kHeaderBytes, key.data(), sizeof(std::uint64_t));
    } else {
      key.copy(at + kHeaderBytes, key.size());
    }
    return entry;
  }
  static void fill_gap(char* at, std::size_t bytes) {
    if (bytes != 0) new (at) Entry(pack(0, 0, bytes), State::kDead);
  }

  SpaceIndex space() const { return static_cast<SpaceIndex>((shape() & ~kRoomy) >> kSpaceShift); }
  /// For an entry that is not yet in the index, a stale one that is locked, or a snapshot.
  void set_space(SpaceIndex space) {
    shape_.store(shape() ^ pack(this->space() ^ space, 0, 0), std::memory_order_release);
  }
  std::string_view key() const { return {start() + kHeaderBytes, key_bytes(shape())}; }
  bool is(SpaceIndex space, std::string_view key) const {
    if ((shape() & ~kRoomy) >> kKeyShift != pack(space, key.size(), 0) >> kKeyShift) return false;
    const char* own = start() + kHeaderBytes;
    if (key.size() == sizeof(std::uint64_t)) {
      return std::memcmp(own, key.data(), sizeof(std::uint64_t)) == 0;
    }
    return std::string_view(own, key.size()) == key;
  }

  std::size_t value_bytes() const { return shape() & kValueMask; }
  char* value_data() { return start() + value_offset(key_bytes(shape())); }
  std::string_view value() const {
    const std::uint64_t shape = this->shape();
    return {start() + value_offset(key_bytes(shape)), shape & kValueMask};
  }

  /// The distance to the next entry.
  std::size_t bytes() const { return bytes_of(shape_.load(std::memory_order_acquire)); }
  /// The same if it is still there, and otherwise any number. Its memory must be readable.
  [[gnu::noinline]] __attribute__((no_sanitize("thread"))) std::size_t bytes_if_there() const {
    return bytes_of(*reinterpret_cast<const volatile std::uint64_t*>(&shape_));
  }
  /// What `bytes()` would be with a value of this size.
  std::size_t bytes_with(std::size_t value_bytes) const { return extent(shape(), value_bytes); }
  /// For a new entry of `roomy_bytes_for` this size: sets the size, and keeps the rest to grow
  /// into.
  void make_roomy(std::size_t value_bytes) {
    shape_.store((shape() & ~kValueMask) | kRoomy | value_bytes, std::memory_order_release);
  }
  /// Changes the value's size to one that fits in place. Bytes that this frees become a gap.
  void resize_in_place(std::size_t value_bytes) {
    const std::size_t now = bytes();
    const std::size_t wanted = bytes_with(value_bytes);
    fill_gap(start() + wanted, now - wanted);
    shape_.store((shape() & ~kValueMask) | value_bytes, std::memory_order_release);
  }

  Whereabouts whereabouts() const {
    return {this,
            static_cast<std::uint32_t>(std::min<std::size_t>(bytes(), Whereabouts::kMostBytes))};
  }

  char* start() { return reinterpret_cast<char*>(this); }
  const char* start() const { return reinterpret_cast<const char*>(this); }

  bool has(std::uint32_t bits) const { return (state.load(std::memory_order_acquire) & bits) != 0; }
  bool is_snapshot() const { return (state.load() & State::kSnapshot) == State::kSnapshot; }
  /// For the holder of the write lock, whose state others change only to ask for it again.
  void change_locked(std::uint32_t set, std::uint32_t clear) {
    state.store((state.load(std::memory_order_relaxed) & ~clear) | set, std::memory_order_release);
  }

  /// Tells the writer, if there is one, that the caller is waiting.
  void ask_for(std::uint32_t marks = State::kAskedFor) {
    std::uint32_t seen = state.load();
    if ((seen & State::kWriter) != 0 && (seen & marks) != marks) {
      state.compare_exchange_strong(seen, seen | marks);
    }
  }
  bool is_asked_for() const { return has(State::kWriter) && has(State::kAskedFor); }

 private:
  static constexpr int kKeyShift = 27;
  static constexpr int kSpaceShift = 38;
  static constexpr std::uint64_t kRoomy = std::uint64_t{1} << 63;
  static constexpr std::uint64_t kValueMask = (std::uint64_t{1} << kKeyShift) - 1;
  static constexpr std::uint64_t kKeyMask = (std::uint64_t{1} << (kSpaceShift - kKeyShift)) - 1;

  Entry(std::uint64_t shape, std::uint32_t initial) : shape_(shape), state(initial) {}

  static std::size_t bytes_of(std::uint64_t shape) {
    const std::size_t length = shape & kValueMask;
    return shape >> kSpaceShift == 0 ? length : extent(shape, length);
  }
  static constexpr std::uint64_t pack(SpaceIndex space, std::size_t key, std::size_t value) {
    return std::uint64_t{space} << kSpaceShift | key << kKeyShift | value;
  }
  static constexpr std::size_t key_bytes(std::uint64_t shape) {
    return shape >> kKeyShift & kKeyMask;
  }
  static constexpr std::size_t extent(std::uint64_t shape, std::size_t value_bytes) {
    return (shape & kRoomy) != 0 ? roomy_bytes_for(key_bytes(shape), value_bytes)
                                 : bytes_for(key_bytes(shape), value_bytes);
  }
  std::uint64_t shape() const { return shape_.load(std::memory_order_relaxed); }

  std::atomic<std::uint64_t> shape_;

 public:
  std::atomic<std::uint32_t> state;
  std::atomic<Ticket> ticket{0};
};

static_assert(sizeof(Entry) == Entry::kHeaderBytes);

}  // namespace farheap::runtime
