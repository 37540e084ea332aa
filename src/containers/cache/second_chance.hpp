// A cache's entries, their totals, and the policy that keeps them within the capacity.
//
// Every counted entry has exactly one record with its ticket, in the log or in the hands of one
// sweeper. The totals change under the entry's write pin, and bytes are claimed before they are
// stored. Entries stand alone, so after a crash they need only be counted again, which stores do as
// they go (cache_recount.hpp).
//
// A store's work follows its own size. So one that finds the cache over its capacity makes room for
// itself, and drops only a little of the excess. One that meets a long run of dead records stops
// there, and only then passes the capacity. See journal/no-cliffs.md.
//
// An entry that is lost cannot be dropped, so it leaves the line and stays in the totals. If the
// log loses records, stores list the entries again in the same way, and some then have two records.
//
// Keys are `EntryKey`s. Call `recover` before anything but `note_use`. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>
#include <vector>

#include "containers/cache/cache_entry.hpp"
#include "containers/cache/cache_recount.hpp"
#include "containers/cache/entry_headers.hpp"
#include "containers/cache/eviction_log.hpp"
#include "containers/cache/unrecorded_uses.hpp"
#include "containers/common/checkpoint.hpp"
#include "farheap/detail/cache_core.hpp"
#include "runtime/interface/headroom.hpp"

namespace farheap::containers {

class SecondChance {
 public:
  struct Value {
    std::string_view bytes;
    std::int64_t expires_ms = EntryHeader::kNever;
    bool used = false;
  };
  /// The two functions run under the entry's write pin.
  struct Store {
    /// It may call the store off.
    FunctionRef<bool()> proceed;
    /// Runs once, when nothing more can fail.
    FunctionRef<Value()> take_value;
    detail::CacheCore::Replacement* replacement = nullptr;
    /// Its caller has been told that it is stored, so a full pool cannot refuse it.
    bool accepted = false;
  };

  SecondChance(const ObjectSpace& space, detail::ListClaims list_claims);

  detail::ListClaims claims_lister() const { return list_claims_; }

  /// Reads the checkpoint, unless an earlier call has.
  void recover();
  void before_flush();

  std::uint64_t capacity_bytes() const { return capacity_bytes_; }
  void set_capacity(std::uint64_t bytes) { capacity_bytes_ = bytes; }
  /// Throws `InvalidArgument` if an entry of this size is over the capacity by itself.
  void require_fit(std::string_view key, std::size_t stored_bytes) const;
  /// If so, the next store that is not `accepted` has work to do, and may throw `PoolFull`.
  bool line_needs_upkeep() const { return log_.needs_room() || line_has_gap(); }

  EntryHeaders& headers() const { return headers_; }
  /// Whether the entry has neither expired nor been cut off by a clear.
  bool is_live(const EntryHeader& header) const {
    return !header.expired() && !is_cleared(header.ticket);
  }
  /// These two never wait. The second does nothing, and returns false, if the sizes differ.
  void note_use(std::string_view key, std::uint64_t ticket);
  bool try_overwrite(WritePin& entry, const Value& value) const;
  /// `headroom` has the size of the value with its header.
  void store(std::string_view key, runtime::Headroom& headroom, const Store& store);
  /// Returns whether there was a live entry. `pinned` runs under its write pin.
  bool erase(std::string_view key, FunctionRef<void()> pinned);
  /// For an entry that is lost, and may come back. Nobody knows what it adds to the totals.
  void erase_unread(std::string_view key);
  /// Erases the entry unread if the budget cannot hold it, and returns whether it did. What it
  /// owns then stays allocated, and the next flush says so.
  bool erase_if_oversize(std::string_view key);
  void erase_expired() { sweep_whole_line(); }
  /// These two clear the cache. The first picks the entries that exist now, and never waits. The
  /// second drops all of them that it can, and throws `DataLost` if that may leave some.
  void cut_off();
  void drop_cut_off();

  /// These three count what they need to of the entries that a crash left. They throw `DataLost`
  /// if some of those may be lost, or if the shard of an entry that was erased unread is back.
  bool empty();
  std::uint64_t size();
  std::uint64_t used_bytes();

 private:
  /// What a sweep drops, besides entries that have expired or been cleared.
  enum class Sweep : std::uint8_t { kNothingElse, kUnused, kAny };
  enum class Swept : std::uint8_t { kNoRecord, kKept, kGone, kDeadRecord };
  enum class Caller : std::uint8_t { kStore, kOther };

  void restore(Checkpoint::State state, std::string_view bytes);
  bool recount_some(Caller caller);
  void recount_all();
  void require_full_count() const;
  bool may_count_erased() const;
  std::uint64_t line_losses() const { return log_.losses() + victim_recalls_; }
  bool line_has_gap() const { return mended_losses_ != line_losses(); }
  void recall_lost_victims();
  void start_relisting();
  bool relist_some(Caller caller);
  bool has_met_loss() const;
  void record_uses();

  bool are_values_worth_leaving() const;
  bool is_cleared(std::uint64_t ticket) const;
  bool is_counted(std::string_view key, const HeldEntry& entry) const;
  bool has_many_dead_records() const;
  void tidy();
  std::uint64_t excess_bytes() const;
  /// These two allow the cache to be over its capacity by `excess`.
  bool has_room(std::uint64_t used, std::uint64_t bytes, std::uint64_t excess) const;
  bool claim(std::uint64_t bytes, std::uint64_t excess);
  void secure_room(runtime::Headroom& headroom) const;
  /// Returns the excess that the store may leave.
  std::uint64_t drop_until_room_for(std::uint64_t bytes);
  bool try_fill(std::string_view key, HeldEntry& entry, runtime::Headroom& headroom,
                const Store& store);
  void drop(std::string_view key, HeldEntry& entry);
  bool erase_oversize_for(Caller caller, std::string_view key);
  void drop_cleared(std::string_view key, HeldEntry& entry);
  void take_from_totals(std::uint64_t charge, bool counted);
  void note_leak() const;

  void sweep_whole_line();
  Swept sweep(Sweep what, std::uint64_t end_serial = UINT64_MAX);
  Swept judge(const EvictionLog::Record& record, Sweep what);
  void make_room_in_log_unless_full();

  const ObjectSpace space_;
  const detail::ListClaims list_claims_;
  std::atomic<std::uint64_t> capacity_bytes_{0};
  /// Zero if this process has not cleared the cache.
  std::atomic<std::uint64_t> first_ticket_since_clear_{0};
  std::atomic<bool> log_refused_{false};
  std::atomic<std::uint64_t> failed_sweeps_{0};
  UnrecordedUses unrecorded_uses_;
  Checkpoint checkpoint_;
  CacheRecount recount_;
  /// The same walk, but it only gives each entry a record.
  CacheRecount relisting_;
  Mutex relisting_mutex_;
  Mutex oversize_mutex_;
  std::atomic<std::uint64_t> mended_losses_{0};
  std::atomic<bool> has_lost_victims_{false};
  std::atomic<std::uint64_t> victim_recalls_{0};
  std::atomic<bool> has_erased_unread_{false};
  /// The last clear could not reach some entries, which the totals still have.
  std::atomic<bool> counts_cleared_{false};
  std::vector<std::atomic<bool>> shards_with_unread_;
  /// What the totals held when a loss had left nothing to drop. It no longer takes up capacity.
  std::atomic<std::uint64_t> written_off_bytes_{0};
  mutable EntryHeaders headers_;
  EvictionLog log_;
  std::atomic<std::uint64_t> last_ticket_{0};
  std::atomic<std::uint64_t> entries_{0};
  std::atomic<std::uint64_t> used_bytes_{0};
};

}  // namespace farheap::containers
