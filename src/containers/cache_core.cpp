// A second-chance cache whose entries and whose order are both far objects.
//
// Every counted entry has exactly one record with its ticket, in the log or in the hands of one
// sweeper. The totals change under the entry's write pin, and bytes are claimed before they are
// stored, so the capacity is never passed. Entries stand alone, so after a crash they need only be
// counted again, which stores do as they go (cache_recount.hpp).
//
// A read of a local entry or of a pending put waits for nothing, and nor does a same-size put.
#include "farheap/detail/cache_core.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <functional>

#include "base/pause_point.hpp"
#include "base/random_id.hpp"
#include "containers/bytes_of.hpp"
#include "containers/cache_entry.hpp"
#include "containers/cache_recount.hpp"
#include "containers/checkpoint.hpp"
#include "containers/eviction_log.hpp"
#include "containers/flights.hpp"
#include "containers/pending_puts.hpp"
#include "containers/unrecorded_uses.hpp"
#include "farheap/detail/owning_writes.hpp"
#include "farheap/detail/shared_state.hpp"
#include "runtime/heap/space.hpp"

namespace farheap::detail {
namespace {

using containers::CacheRecount;
using containers::Checkpoint;
using containers::entry_charge;
using containers::EntryHeader;
using containers::EntryKey;
using containers::EvictionLog;
using containers::PendingPuts;

// The records of erased entries are swept out once they outnumber the entries by this many.
constexpr std::uint64_t kSpareRecords = 1024;

// So that a store of a large value does not wait long for the recount. Later stores make up for it.
constexpr int kMostRecountStepsPerStore = 16;

/// What a sweep drops, besides entries that have expired or been cleared.
enum class Sweep : std::uint8_t { kNothingElse, kUnused };

struct Value {
  std::string_view bytes;
  std::int64_t expires_ms = EntryHeader::kNever;
  bool used = false;
  CacheCore::Replacement* replacement = nullptr;
};
/// Empty for the first pending put, whose caller has been told that it is stored.
using NewValue = std::optional<Value>;

struct Summary {
  std::uint64_t entries = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t last_ticket = 0;
  EvictionLog::Summary log;
  /// Stored only while there is one.
  CacheRecount::Progress recount;
};
constexpr std::size_t kShortSummaryBytes = offsetof(Summary, recount);

// The tickets that a crash left are unknown, so the next ones start at a random place among 2^61.
std::uint64_t unused_ticket() { return (random_id() >> 3) | std::uint64_t{1} << 61; }

class SecondChance final : public CacheCore, public SharedState {
 public:
  SecondChance(const ObjectSpace& space, ListClaims list_claims)
      : SharedState(space),
        list_claims_(list_claims),
        checkpoint_(space.borrow(), kShortSummaryBytes),
        log_(space.borrow()),
        recount_(space.borrow(), last_ticket_),
        pending_(space.borrow(), std::bind_front(&SecondChance::apply, this)) {}

  void open(std::uint64_t capacity_bytes) {
    capacity_bytes_ = capacity_bytes;
    try {
      recovered();
    } catch (const DataLost&) {  // NOLINT(bugprone-empty-catch)
      // Reads need no checkpoint, and a store will report it.
    }
  }
  void close() override {
    SharedState::close();
    pending_.abandon();
  }
  void before_flush() override {
    pending_.settle_for_flush();
    record_uses();
    checkpoint_.save([&] {
      const Summary summary{entries_, used_bytes_, last_ticket_, log_.save(), recount_.progress()};
      return std::string(containers::bytes_of(summary).substr(
          0, recount_.is_running() ? sizeof summary : kShortSummaryBytes));
    });
  }

  void get(std::string_view key, Take take) override { look_up(EntryKey(key), take); }
  bool contains(std::string_view user_key) const override {
    const EntryKey key(user_key);
    require_open();
    EntryHeader waiting;
    if (pending_.find(key, [&](PendingPuts::Put& put) { waiting.expires_ms = put.expires_ms; })) {
      return !waiting.expired();
    }
    const ReadPin entry = space().read(key);
    return entry && !EntryHeader::of(entry.bytes()).expired();
  }
  void get_or_compute(std::string_view user_key, FunctionRef<std::string()> compute,
                      TimeToLive lifetime, Take take, Replacement* replacement) override {
    const EntryKey key(user_key);
    if (look_up(key, take)) return;
    take(*flights_.share(key, [&](const std::atomic<bool>& superseded) {
      std::string value;
      // Another flight may have landed since the miss.
      if (look_up(key, [&](std::string_view bytes) { value = bytes; })) return value;
      value = compute();
      prepare_to_store(key, value);
      pending_.settle(key);
      store(key, Value{value, EntryHeader::expiry_after(lifetime), /*used=*/false, replacement},
            [&] { return !superseded; });
      return value;
    }));
  }
  void prefetch(FunctionRef<std::optional<std::string_view>()> next) const override {
    constexpr std::size_t kBatch = 32;
    std::array<EntryKey, kBatch> keys;
    std::array<std::string_view, kBatch> views;
    for (std::size_t count = kBatch; count == kBatch;) {
      for (count = 0; count < kBatch; ++count) {
        const std::optional<std::string_view> key = next();
        if (!key) break;
        views[count] = keys[count] = EntryKey(*key);
      }
      space().prefetch({views.data(), count});
    }
  }

  void put(std::string_view user_key, std::string_view bytes, TimeToLive lifetime,
           Replacement* replacement) override {
    const EntryKey key(user_key);
    const Value value{bytes, EntryHeader::expiry_after(lifetime), /*used=*/false, replacement};
    prepare_to_store(key, bytes);
    const auto supersede = [&] { flights_.supersede(key); };
    const auto supersede_and_proceed = [&] {
      supersede();
      return true;
    };
    // What a value owns depends on the one that it replaces, so such a put is never left pending.
    if (replacement != nullptr) return store(key, value, supersede_and_proceed);
    bool replaced = false;
    const auto replace = [&](PendingPuts::Put& put) {
      if (put.value.size() != bytes.size()) return;
      supersede();
      put.used = !EntryHeader{.expires_ms = put.expires_ms}.expired();
      put.expires_ms = value.expires_ms;
      bytes.copy(put.value.data(), bytes.size());
      replaced = true;
    };
    bool is_local = false;
    if (pending_.find(key, replace)) {
      if (replaced) return;
    } else if (std::optional<WritePin> entry = space().internal().write_if_local(key)) {
      is_local = true;
      if (can_overwrite_in_place(*entry, bytes)) {
        supersede();
        return fill(*entry, value, /*added=*/false);
      }
    }
    // Only a put that waits can be told that the line has no room in the pool.
    if (!is_local && !log_.needs_room() &&
        pending_.try_add(key, bytes, value.expires_ms, supersede))
      return;
    pending_.settle(key);
    store(key, value, supersede_and_proceed);
  }
  bool erase(std::string_view user_key) override {
    const EntryKey key(user_key);
    const Checkpoint::Change change(recovered());
    pending_.settle(key);
    WritePin entry = space().write(key);
    flights_.supersede(key);
    if (!entry.exists()) return false;
    const bool live = !EntryHeader::of(entry.view()).expired();
    drop(key, entry);
    return live;
  }
  void erase_expired() override { sweep_whole_line(); }
  // Whoever sweeps next drops the older entries, so none can slip past by going to the back.
  void clear() override {
    flights_.supersede_all();
    recovered();
    pending_.settle_all();
    const std::uint64_t newest = last_ticket_;
    for (std::uint64_t first = first_ticket_since_clear_; first <= newest;) {
      if (first_ticket_since_clear_.compare_exchange_weak(first, newest + 1)) break;
    }
    sweep_whole_line();
  }

  bool empty() override {
    recovered();
    // In this order, because a put is counted before it stops being pending.
    while (pending_.empty() && entries_ == 0) {
      if (!recount_some()) return entries_ == 0;
    }
    return false;
  }
  std::uint64_t size() override {
    count_everything();
    return entries_;
  }
  std::uint64_t used_bytes() override {
    count_everything();
    return used_bytes_;
  }
  std::uint64_t capacity_bytes() const override { return capacity_bytes_; }

 private:
  Checkpoint& recovered() {
    require_open();
    checkpoint_.recover([&](auto state, std::string_view summary) { restore(state, summary); });
    return checkpoint_;
  }
  void restore(Checkpoint::State state, std::string_view bytes) {
    Summary summary;
    bytes.copy(reinterpret_cast<char*>(&summary), sizeof summary);
    if (state != Checkpoint::State::kExact) {
      log_.start_empty();
      if (state == Checkpoint::State::kNew) return;
      last_ticket_ = unused_ticket();
      return recount_.start(
          {0, last_ticket_, summary.used_bytes + summary.recount.uncounted_bytes});
    }
    log_.restore(summary.log);
    entries_ = summary.entries;
    used_bytes_ = summary.used_bytes;
    last_ticket_ = summary.last_ticket;
    if (bytes.size() > kShortSummaryBytes) recount_.start(summary.recount);
  }
  // Returns false if there was nothing left to count.
  bool recount_some() {
    if (!recount_.is_running()) return false;
    const Checkpoint::Change change(checkpoint_);
    const auto count = [&](std::string_view key, std::string_view entry) {
      ++entries_;
      used_bytes_ += entry_charge(key, entry.size());
      log_.push(EntryHeader::of(entry).ticket, key);
    };
    const auto erase_old_log = [&](std::string_view key) {
      if (!Checkpoint::owns(key) && !log_.owns(key)) space().erase(key);
    };
    recount_.step(count, erase_old_log);
    make_room_in_log_unless_full();
    return true;
  }
  void count_everything() {
    recovered();
    pending_.settle_all();
    while (recount_some()) {
    }
  }

  bool look_up(std::string_view key, Take take) {
    require_open();
    std::optional<std::string> waiting;
    const auto copy = [&](PendingPuts::Put& put) {
      if (EntryHeader{.expires_ms = put.expires_ms}.expired()) return;
      put.used = true;
      waiting = put.value;
    };
    if (pending_.find(key, copy)) {
      if (waiting) take(*waiting);
      return waiting.has_value();
    }
    ReadPin entry = space().read(key);
    if (!entry) return false;
    const EntryHeader header = EntryHeader::of(entry.bytes());
    if (header.expired()) return false;
    take(entry.bytes().substr(sizeof header));
    entry.reset();
    if (header.used != 0) return true;
    if (std::optional<WritePin> pin = space().internal().write_if_local(key)) {
      mark_used(*pin, header.ticket);
    } else {
      unrecorded_uses_.add(header.ticket, key);
    }
    return true;
  }
  static void mark_used(WritePin& entry, std::uint64_t ticket) {
    if (entry.exists() && EntryHeader::of(entry.view()).ticket == ticket) {
      EntryHeader::in(entry).used = 1;
    }
  }
  void record_uses() {
    for (std::size_t left = unrecorded_uses_.size(); left != 0; --left) {
      const auto use = unrecorded_uses_.take();
      if (!use) return;
      try {
        WritePin entry = space().write(use->key);
        mark_used(entry, use->ticket);
      } catch (const DataLost&) {  // NOLINT(bugprone-empty-catch)
        // The next read of that key reports it.
      }
    }
  }

  void prepare_to_store(std::string_view key, std::string_view value) {
    require_fit(entry_charge(key, sizeof(EntryHeader) + value.size()));
    recovered();
  }
  // Such a put changes neither the totals nor the line.
  bool can_overwrite_in_place(const WritePin& entry, std::string_view value) const {
    return entry.exists() && entry.view().size() == sizeof(EntryHeader) + value.size() &&
           !is_cleared(EntryHeader::of(entry.view()).ticket);
  }
  bool is_cleared(std::uint64_t ticket) const {
    const std::uint64_t first = first_ticket_since_clear_;
    return first != 0 && (ticket < first || ticket > last_ticket_);
  }
  bool is_counted(std::string_view key, const WritePin& entry) const {
    return entry.exists() && recount_.is_counted(key, EntryHeader::of(entry.view()).ticket);
  }
  // If the value cannot be kept after all, the one that it replaces must not show again.
  void apply(std::string_view key, runtime::Headroom& headroom) {
    const Checkpoint::Change change(checkpoint_);
    const auto drop_old = [&] {
      if (WritePin entry = space().write(key); entry.exists()) drop(key, entry);
    };
    try {
      store(key, std::nullopt, headroom, [] { return true; });
    } catch (const InvalidArgument&) {
      drop_old();  // The capacity has been lowered since.
    } catch (const DataLost&) {
      drop_old();
      throw;
    }
  }
  // `proceed` runs under the entry's pin, and may call the store off.
  void store(std::string_view key, const Value& value, FunctionRef<bool()> proceed) {
    runtime::Headroom headroom(space().internal(), key, sizeof(EntryHeader) + value.bytes.size());
    store(key, value, headroom, proceed);
  }
  void store(std::string_view key, const NewValue& value, runtime::Headroom& headroom,
             FunctionRef<bool()> proceed) {
    const std::uint64_t charge = entry_charge(key, headroom.value_bytes());
    const Checkpoint::Change change(checkpoint_);
    for (bool tidied = false;;) {
      require_fit(charge);
      WritePin entry = space().write(key);
      const std::uint64_t old_charge =
          is_counted(key, entry) ? entry_charge(key, entry.view().size()) : 0;
      const std::uint64_t growth = charge - std::min(charge, old_charge);
      if (growth != 0 && !std::exchange(tidied, true) && needs_tidying()) {
        entry.reset();
        tidy();
        continue;
      }
      if (!entry.exists() && value && log_.needs_room()) {
        entry.reset();
        log_.make_room();
        log_refused_ = false;
        continue;
      }
      if (!proceed()) return;
      if (!claim(growth)) {
        entry.reset();
        drop_until_room_for(growth);
        continue;
      }
      absl::Cleanup unclaim = [&] { used_bytes_ -= growth; };
      Replacement* const replacement = value ? value->replacement : nullptr;
      if (replacement != nullptr) replacement->begin(value_in(entry));
      if (try_fill(key, entry, value, headroom)) {
        if (replacement != nullptr) replacement->commit();
        std::move(unclaim).Cancel();
        if (old_charge > charge) used_bytes_ -= old_charge - charge;
        return recount_.note_added(growth);
      }
      std::move(unclaim).Invoke();
      entry.reset();
      headroom.wait();
    }
  }
  // Stores that add bytes each do a little of the cache's upkeep.
  bool has_many_dead_records() const { return log_.size() > 2 * entries_ + kSpareRecords; }
  bool needs_tidying() const { return has_many_dead_records() || recount_.is_behind(); }
  void tidy() {
    for (int i = 0; i < 2 && has_many_dead_records(); ++i) sweep(Sweep::kNothingElse);
    for (int i = 0; i < kMostRecountStepsPerStore && recount_.is_behind(); ++i) recount_some();
  }
  void drop_until_room_for(std::uint64_t bytes) {
    record_uses();
    while (!has_room(used_bytes_, bytes) && bytes <= capacity_bytes_) {
      // If both fail, other callers hold the bytes or the records.
      if (!sweep(Sweep::kUnused) && !recount_some()) yield();
    }
  }
  bool has_room(std::uint64_t used, std::uint64_t bytes) const {
    return used + recount_.uncounted_bytes() + bytes <= capacity_bytes_;
  }
  void require_fit(std::uint64_t charge) const {
    if (charge <= capacity_bytes_) return;
    throw InvalidArgument(
        fmt::format("an entry of {} bytes cannot fit a cache of {} bytes; raise its capacity",
                    charge, capacity_bytes_.load()));
  }
  bool claim(std::uint64_t bytes) {
    std::uint64_t used = used_bytes_;
    do {
      if (!has_room(used, bytes)) return false;
    } while (bytes != 0 && !used_bytes_.compare_exchange_weak(used, used + bytes));
    return true;
  }
  // False if `headroom` has to wait.
  bool try_fill(std::string_view key, WritePin& entry, const NewValue& value,
                runtime::Headroom& headroom) {
    const bool added = !entry.exists();
    const bool counted = is_counted(key, entry);
    const bool joins_line = !counted || is_cleared(EntryHeader::of(entry.view()).ticket);
    const std::size_t old_bytes = entry.view().size();
    const std::size_t bytes = headroom.value_bytes();
    if ((added || old_bytes != bytes) &&
        !space().internal().try_resize(entry, headroom, entry.view().substr(0, bytes))) {
      return false;
    }
    if (!counted) ++entries_;
    if (!counted && !added) recount_.note_gone(entry_charge(key, old_bytes));
    if (value) {
      fill(entry, *value, added);
    } else {
      const PendingPuts::Put& put = pending_.hand_over();
      fill(entry, {put.value, put.expires_ms, put.used}, added);
    }
    if (joins_line) EntryHeader::in(entry).ticket = log_.push_next(last_ticket_, key);
    return true;
  }
  static void fill(WritePin& entry, const Value& value, bool added) {
    std::ranges::copy(value.bytes, entry.bytes().begin() + sizeof(EntryHeader));
    EntryHeader& header = EntryHeader::in(entry);
    header.used = value.used || (!added && !header.expired()) ? 1 : 0;
    header.expires_ms = value.expires_ms;
  }
  static std::optional<std::string_view> value_in(const WritePin& entry) {
    if (!entry.exists()) return std::nullopt;
    return entry.view().substr(sizeof(EntryHeader));
  }
  void drop(std::string_view key, WritePin& entry) {
    const std::uint64_t charge = entry_charge(key, entry.view().size());
    const bool counted = is_counted(key, entry);
    list_claims_ != nullptr ? erase_owner(entry, *value_in(entry), list_claims_) : entry.erase();
    if (!counted) return recount_.note_gone(charge);
    used_bytes_ -= charge;
    --entries_;
  }

  // Every record that exists at the call has been judged, by someone, when it returns.
  void sweep_whole_line() {
    count_everything();
    const Checkpoint::Change change(checkpoint_);
    std::uint64_t failed = 0;
    do {
      failed = failed_sweeps_;
      log_.wait_for_popped();
      const std::uint64_t end = log_.end_serial();
      while (sweep(Sweep::kNothingElse, end)) make_room_in_log_unless_full();
      log_.wait_for_popped();
    } while (failed != failed_sweeps_);
  }
  // Looks at the oldest record. Returns false if there is none.
  bool sweep(Sweep what, std::uint64_t end_serial = UINT64_MAX) {
    const std::optional<EvictionLog::Record> record = log_.pop(end_serial);
    if (!record) return false;
    pause_point("cache.sweeping");
    {
      const absl::Cleanup finish = [&] { log_.finish(*record); };
      try {
        if (!judge(*record, what)) return true;
      } catch (...) {
        log_.push(record->ticket, record->key);
        ++failed_sweeps_;
        throw;
      }
      log_.push(record->ticket, record->key);
    }
    make_room_in_log_unless_full();
    return true;
  }
  // Returns whether the record's entry lives on.
  bool judge(const EvictionLog::Record& record, Sweep what) {
    WritePin entry = space().write(record.key, Access::kOnce);
    if (!entry.exists()) return false;
    const EntryHeader header = EntryHeader::of(entry.view());
    if (header.ticket != record.ticket) return false;
    if (is_cleared(header.ticket) || header.expired() ||
        (what == Sweep::kUnused && header.used == 0)) {
      drop(record.key, entry);
      return false;
    }
    if (what == Sweep::kUnused) EntryHeader::in(entry).used = 0;
    return true;
  }
  void make_room_in_log_unless_full() {
    try {
      if (!log_refused_) log_.make_room();
    } catch (const PoolFull&) {
      // Sweeps must work in a full pool. The records stay local, and the next new key reports it.
      log_refused_ = true;
    }
  }

  std::atomic<std::uint64_t> last_ticket_{0};
  const ListClaims list_claims_;
  Checkpoint checkpoint_;
  EvictionLog log_;
  CacheRecount recount_;
  containers::UnrecordedUses unrecorded_uses_;
  containers::Flights flights_;
  mutable PendingPuts pending_;
  std::atomic<bool> log_refused_{false};
  std::atomic<std::uint64_t> capacity_bytes_{0};
  std::atomic<std::uint64_t> entries_{0};
  std::atomic<std::uint64_t> used_bytes_{0};
  /// Zero if this process has not cleared the cache.
  std::atomic<std::uint64_t> first_ticket_since_clear_{0};
  std::atomic<std::uint64_t> failed_sweeps_{0};
};

}  // namespace

std::shared_ptr<CacheCore> CacheCore::open(const ObjectSpace& space, std::uint64_t capacity_bytes,
                                           ListClaims list_claims) {
  if (capacity_bytes < kCacheEntryOverheadBytes) {
    throw InvalidArgument(
        fmt::format("a cache of {} bytes can hold nothing; raise its capacity", capacity_bytes));
  }
  const std::shared_ptr<SecondChance> cache = SharedState::of<SecondChance>(space, list_claims);
  cache->open(capacity_bytes);
  return cache;
}

}  // namespace farheap::detail
