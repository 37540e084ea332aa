// What one container counts. A busy container gives each thread lines of its own. Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/clock.hpp"
#include "base/spin_lock.hpp"
#include "farheap/stats.hpp"
#include "runtime/fetch_pool.hpp"
#include "runtime/memory/arena.hpp"
#include "runtime/memory/entry.hpp"

namespace farheap::runtime {

/// A count that belongs to one of a container's indexes, and so is zero again after a drop.
class IndexedCount {
 public:
  void add_one(SpaceIndex index, const std::atomic<SpaceIndex>& current) { add(1, index, current); }
  /// It counts nothing if `index` is no longer the `current` one.
  void add(std::uint64_t count, SpaceIndex index, const std::atomic<SpaceIndex>& current) {
    std::uint64_t seen = word_.load();
    while (index == current.load() &&
           !word_.compare_exchange_weak(seen, (scaled(seen, index) + (count * kOne)) | index)) {
    }
  }
  /// The count times `kOne`, so that it wraps like any other number.
  std::uint64_t scaled(SpaceIndex index) const { return scaled(word_.load(), index); }
  /// Before an index is used again.
  void forget(SpaceIndex index) {
    if (std::uint64_t seen = word_.load(); seen % kOne == index)
      word_.compare_exchange_strong(seen, 0);
  }

  static constexpr std::uint64_t kOne = std::uint64_t{1} << kSpaceIndexBits;

 private:
  static std::uint64_t scaled(std::uint64_t word, SpaceIndex index) {
    return word % kOne == index ? word - index : 0;
  }

  std::atomic<std::uint64_t> word_{0};
};

struct alignas(kCacheLineBytes) Counters {
  void count_write() {
    last_write.store(accesses.load(std::memory_order_relaxed), std::memory_order_relaxed);
  }
  /// A line that is only read is best left shared, but one that is often written never stays so.
  bool writes_often() const {
    constexpr std::uint64_t kRecentAccesses = 6;
    return accesses.load(std::memory_order_relaxed) <
           last_write.load(std::memory_order_relaxed) + kRecentAccesses;
  }
  void count_answer(FetchKind kind, Duration time) {
    if (kind == FetchKind::kDemand) [[likely]] {
      add<std::uint64_t>(demand_misses[MissTimes::bucket_of(time)], 1);
      add(demand_ns, time.count());
    } else if (kind == FetchKind::kPrefetch) {
      add<std::uint64_t>(prefetches, 1);
      add(prefetch_ns, time.count());
    }
  }
  template <class Number>
  void add(std::atomic<Number>& counter, Number amount) const {
    is_for_all_threads ? void(counter.fetch_add(amount, std::memory_order_relaxed))
                       : add_unshared(counter, amount);
  }

  std::atomic<std::uint64_t> accesses{0};
  std::atomic<std::uint64_t> last_write{0};
  std::atomic<std::uint64_t> misses{0};
  std::atomic<std::int64_t> demand_ns{0};
  std::atomic<std::int64_t> dirty_bytes{0};
  /// These three are exact.
  std::atomic<std::int64_t> references{0};
  IndexedCount objects_added;
  IndexedCount objects_removed;
  std::atomic<std::int64_t> paced_ns{0};
  std::atomic<std::uint64_t> write_backs{0};
  std::atomic<std::uint64_t> erasures_held{0};
  std::atomic<std::uint64_t> erasures_released{0};
  /// For the container's `ChangeGate`.
  std::atomic<std::uint64_t> gate_entries{0};
  std::atomic<std::uint64_t> gate_exits{0};
  bool is_for_all_threads = false;
  std::atomic<std::uint64_t> prefetches{0};
  std::atomic<std::int64_t> prefetch_ns{0};
  std::array<std::atomic<std::uint64_t>, MissTimes::kBuckets> demand_misses{};
};

class SpaceCounters {
 public:
  explicit SpaceCounters(Arena& arena) : arena_(arena) { first_.is_for_all_threads = true; }
  SpaceCounters(const SpaceCounters&) = delete;
  SpaceCounters& operator=(const SpaceCounters&) = delete;
  ~SpaceCounters();

  Counters& of(std::uint32_t thread) {
    const std::uint32_t mask = mask_.load(std::memory_order_acquire);
    return lanes_.load(std::memory_order_acquire)[thread & mask];
  }
  [[gnu::always_inline]] void count_access(std::uint32_t thread, std::uint64_t count = 1) {
    std::atomic<std::uint64_t>& accesses = of(thread).accesses;
    const std::uint64_t total = accesses.load(std::memory_order_relaxed) + count;
    accesses.store(total, std::memory_order_relaxed);
    if (total - kAccessesBeforeSpreading < count) [[unlikely]]
      spread();
  }

  template <class Number>
  Number sum(std::atomic<Number> Counters::* field) const {
    Number total = (first_.*field).load();
    for (const Counters& lane : spread_lanes()) total += (lane.*field).load();
    return total;
  }
  /// With no name.
  ContainerStats stats() const;
  /// Whether an object was resident at some moment of the call. This and the next hold only if
  /// the index is still the container's afterwards.
  bool has_resident_objects(SpaceIndex index) const;
  /// How many were at one moment, or nothing if they keep changing.
  std::optional<std::uint64_t> resident_objects(SpaceIndex index) const;
  /// Before an index becomes the container's.
  void forget_objects_of(SpaceIndex index);

 private:
  static constexpr std::uint64_t kAccessesBeforeSpreading = 4096;
  static constexpr std::uint32_t kLanes = 64;

  [[gnu::cold, gnu::noinline]] void spread();
  std::uint64_t scaled_sum(IndexedCount Counters::* field, SpaceIndex index) const;
  std::span<Counters> spread_lanes() const {
    Counters* lanes = lanes_.load();
    return {lanes, lanes == &first_ ? 0 : kLanes};
  }

  std::atomic<Counters*> lanes_{&first_};
  std::atomic<std::uint32_t> mask_{0};
  std::atomic<bool> spreading_{false};
  Arena& arena_;
  std::vector<Counters> spread_;
  Counters first_;
};

}  // namespace farheap::runtime
