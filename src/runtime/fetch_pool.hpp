// The fetches that a runtime may have in progress. While one runs, the index holds its number in
// the object's place, so that other misses share it and a newer write can cancel it.
//
// Most are common to all heaps. Each heap also has a few of its own, so its misses go on while a
// heap whose pool is down holds all of the common ones.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "base/mapping.hpp"
#include "base/spin_lock.hpp"
#include "client/reader/read.hpp"
#include "runtime/interface/freshness.hpp"
#include "runtime/memory/arena.hpp"
#include "runtime/memory/index.hpp"
#include "runtime/memory/log.hpp"
#include "runtime/memory/lookahead.hpp"
#include "runtime/tasks/watch_board.hpp"

namespace farheap::runtime {

class CoreSpace;

/// Who may answer a fetch. See own_fetches.hpp for all but the first.
enum class Hold : std::uint8_t { kShared, kOwn, kBeingRead, kLost };

/// What a fetch counts as. One that is ruled out never goes to the pool.
enum class FetchKind : std::uint8_t { kDemand, kPrefetch, kRuledOut };

struct alignas(kCacheLineBytes) Fetch : client::Read {
  bool is_for_anyone() const { return hold.load() == Hold::kShared; }
  bool is_being_read() const { return hold.load() == Hold::kBeingRead; }
  FetchKind counts_as() const { return kind.load(std::memory_order_relaxed); }
  bool is_ruled_out() const { return counts_as() == FetchKind::kRuledOut; }
  Provenance provenance(bool has_its_slot) const {
    return {started, has_its_slot ? Provenance::Slot::kHeld : Provenance::Slot::kTaken,
            is_ruled_out()};
  }
  /// The only way out of `kOwn`, for its owner and for others.
  bool try_change_own_to(Hold next) {
    Hold own = Hold::kOwn;
    return hold.load() == own && hold.compare_exchange_strong(own, next);
  }

  CoreSpace* space = nullptr;
  /// The `OwnFetches` that is using it, if any, and its place there.
  std::atomic<const void*> owner{nullptr};
  std::uint16_t place = 0;
  /// For its admission.
  std::uint16_t luck = 0;
  /// A larger value is not worth a stream.
  std::uint32_t most_bytes = 0;
  std::atomic<Hold> hold{Hold::kShared};
  /// Its owner wants the value only once, to read it, so it need not become an entry.
  bool may_pass = false;
  /// What its ghost said.
  std::uint8_t leavings = 0;
  /// It is known once the answer has come.
  Queue queue = Queue::kProbation;
  /// How many earlier fetches of its object were given up because a thread had stopped.
  std::atomic<std::uint8_t> restarts{0};
  std::atomic<FetchKind> kind{FetchKind::kDemand};
  /// Another has its slot, and counts in its place. The slot's lock guards it.
  bool was_restarted = false;
  /// When the first fetch started, if this is a restart.
  Instant wanted_since;
  FetchEnd end;
};
static_assert(sizeof(Fetch) == 2 * kCacheLineBytes);

inline Fetch& as_fetch(client::Read& read) {
  return static_cast<Fetch&>(read);  // NOLINT(*-static-cast-downcast)
}

class FetchPool {
 public:
  /// The fetches that only one heap may take.
  class Reserve {
   public:
    explicit Reserve(FetchPool& pool) : pool_(pool), fetches_(pool.take_reserve()) {}
    Reserve(const Reserve&) = delete;
    Reserve& operator=(const Reserve&) = delete;
    ~Reserve() { pool_.give_back(fetches_); }

   private:
    friend class FetchPool;
    FetchPool& pool_;
    const std::span<Fetch> fetches_;
  };

  /// Fetches for one thread. Some may still have references from their last use.
  class Loan {
   public:
    explicit Loan(FetchPool& pool) : reserve_(pool) { ++pool.loans_; }
    Loan(const Loan&) = delete;
    Loan& operator=(const Loan&) = delete;
    ~Loan() { --reserve_.pool_.loans_; }

    std::span<Fetch> fetches() const { return reserve_.fetches_; }

   private:
    const Reserve reserve_;
  };

  /// Its memory is charged to the arena's budget.
  FetchPool(Arena& arena, std::size_t budget_bytes);
  FetchPool(const FetchPool&) = delete;
  FetchPool& operator=(const FetchPool&) = delete;
  ~FetchPool();

  /// Returns a fetch with one reference, or null if none was found free. `reserve` may be null.
  Fetch* try_take(std::uint32_t thread_number, const Reserve* reserve) {
    // Each thread goes round its own stretch, and only then looks further.
    Fetch* const stretch = &at(thread_number * kStretch & (common_count_ - 1));
    const Fetch& later = stretch[(turn + 8) % kStretch];
    prefetch_for_write(&later);
    prefetch_for_write(&later.end);
    for (std::uint32_t tries = 0; tries < kStretch; ++tries) {
      if (Fetch& fetch = stretch[++turn % kStretch]; try_claim(fetch)) return &fetch;
    }
    return try_take_beyond(*stretch, reserve);
  }

  /// A hint that this thread is about to take one.
  void expect_take(std::uint32_t thread_number) const {
    const Fetch& next =
        at((thread_number * kStretch & (common_count_ - 1)) + ((turn + 1) % kStretch));
    prefetch_bytes(reinterpret_cast<const char*>(&next), sizeof next, true);
  }

  Fetch& at(std::uint32_t number) const { return reinterpret_cast<Fetch*>(memory_.data())[number]; }
  std::uint32_t number_of(const Fetch& fetch) const {
    return static_cast<std::uint32_t>(&fetch - &at(0));
  }
  /// What its slot in the index holds.
  std::uint64_t content_of(const Fetch& fetch) const {
    return Index::content_of_fetch(number_of(fetch), fetch.hash);
  }
  /// Whether the budget allows another `Loan`.
  bool may_lend() const;
  /// For waits on these fetches.
  WatchBoard& board() { return board_; }
  /// No other pool in this process has had it.
  std::uint64_t id() const { return id_; }
  std::size_t bytes() const { return count_ * sizeof(Fetch); }

 private:
  static constexpr std::uint32_t kStretch = 128;
  static inline std::atomic<std::uint64_t> last_id{0};
  static inline constinit thread_local std::uint32_t turn = 0;

  static bool try_claim(Fetch& fetch) {
    std::uint32_t free = 0;
    return fetch.references.load(std::memory_order_relaxed) == 0 &&
           fetch.references.compare_exchange_strong(free, 1, std::memory_order_acquire);
  }
  Fetch* try_take_beyond(const Fetch& stretch, const Reserve* reserve);
  std::span<Fetch> add(std::uint32_t count);
  std::span<Fetch> take_reserve();
  void give_back(std::span<Fetch> reserve);
  bool has_room_for_reserve() const;

  const std::uint64_t id_ = ++last_id;
  /// A power of two.
  const std::uint32_t common_count_;
  /// Waiters keep pointers to fetches, so none moves or ends before the pool does.
  const Mapping memory_;
  OpenRange open_{memory_};
  Arena& arena_;
  std::atomic<std::uint32_t> count_{0};
  std::mutex mutex_;
  std::vector<std::span<Fetch>> unused_reserves_;
  std::atomic<std::size_t> loans_{0};
  WatchBoard board_;
};

}  // namespace farheap::runtime
