#include "containers/cache/second_chance.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <algorithm>
#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "base/check.hpp"
#include "base/pause_point.hpp"
#include "base/random_id.hpp"
#include "containers/common/bytes_of.hpp"
#include "containers/common/deadlines.hpp"
#include "farheap/detail/owning_writes.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/catalog/lost_keys.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/headroom.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/oversize_object.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::containers {
namespace {

// The records of erased entries are swept out once they outnumber the entries by this many.
constexpr std::uint64_t kSpareRecords = 1024;
// Otherwise one store would go round the whole line of a cache whose entries have all been used.
constexpr int kMostSparedInARow = 1024;
// A store that has made its own room judges this many more records, while there is an excess.
constexpr int kMostJudgedForExcess = 32;
// A store sweeps this many records of erased entries, and more until their tickets alone took as
// much room as it needs.
constexpr std::uint64_t kDeadRecordsPerStore = 4096;
// So that a store of a large value does not wait long for the recount. Later stores make up for it.
constexpr int kMostRecountStepsPerStore = 16;
// Below this mean size, an entry comes sooner than a server's answer about it.
constexpr std::uint64_t kLeastUnfetchedBytes = 16384;

struct CacheSummary {
  std::uint64_t entries = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t last_ticket = 0;
  EvictionLog::Summary log;
  /// Earlier releases stored the rest only while there was a recount.
  CacheRecount::Progress recount;
  /// Its place is a hash, which means nothing in an imported copy. Release 0.3 did not store this.
  protocol::HeapId recounted_heap = 0;
};
constexpr std::size_t kShortSummaryBytes = offsetof(CacheSummary, recount);
/// No heap has an even ID, so release 0.4 takes this for another heap's recount, and counts afresh.
constexpr protocol::HeapId kNoRecount = 2;

// Release 0.3 went on with the original's recount in an imported copy, and saved the wrong totals.
bool can_be_trusted(const CacheSummary& summary, runtime::OpenHeap& heap) {
  if (summary.recounted_heap == 0) return !heap.catalog().is_imported();
  return summary.recounted_heap == kNoRecount || summary.recounted_heap == heap.id();
}

// The tickets that a crash left are unknown, so the next ones start at a random place among 2^61.
std::uint64_t unused_ticket() { return (random_id() >> 3) | std::uint64_t{1} << 61; }

std::string_view value_in(const WritePin& entry) {
  return entry.view().substr(sizeof(EntryHeader));
}

void mark_used(WritePin& entry, std::string_view key, std::uint64_t ticket) {
  if (runtime::is_in_lost_shard(unwrap(entry), key)) return;
  if (entry.exists() && EntryHeader::of(entry.view()).ticket == ticket) {
    EntryHeader::in(entry).used = 1;
  }
}

void fill_entry(WritePin& entry, const SecondChance::Value& value, bool added) {
  FARHEAP_CHECK(entry.view().size() == sizeof(EntryHeader) + value.bytes.size());
  std::ranges::copy(value.bytes, entry.bytes().begin() + sizeof(EntryHeader));
  EntryHeader& header = EntryHeader::in(entry);
  header.used = value.used || (!added && !header.expired()) ? 1 : 0;
  header.expires_ms = value.expires_ms;
}

}  // namespace

SecondChance::SecondChance(const ObjectSpace& space, detail::ListClaims list_claims)
    : space_(space),
      list_claims_(list_claims),
      checkpoint_(space, sizeof(CacheSummary), runtime::is_any_write),
      recount_(space, last_ticket_),
      relisting_(space, last_ticket_),
      shards_with_unread_(unwrap(space).heap().shard_count()),
      headers_(unwrap(space), [this] { return are_values_worth_leaving(); }),
      log_(space, headers_) {}

bool SecondChance::are_values_worth_leaving() const {
  return list_claims_ == nullptr && used_bytes_ > kLeastUnfetchedBytes * entries_;
}

void SecondChance::recover() {
  checkpoint_.recover([&](auto state, std::string_view summary) { restore(state, summary); });
}

void SecondChance::restore(Checkpoint::State state, std::string_view bytes) {
  CacheSummary summary;
  bytes.copy(reinterpret_cast<char*>(&summary), sizeof summary);
  if (state != Checkpoint::State::kExact || !can_be_trusted(summary, unwrap(space_).heap())) {
    log_.start_empty();
    if (state == Checkpoint::State::kNew) return;
    last_ticket_ = unused_ticket();
    // Wrong totals may have gone below zero.
    const auto guess =
        static_cast<std::int64_t>(summary.used_bytes + summary.recount.uncounted_bytes);
    return recount_.start(
        {0, last_ticket_, static_cast<std::uint64_t>(std::max<std::int64_t>(guess, 0))});
  }
  log_.restore(summary.log);
  entries_ = summary.entries;
  used_bytes_ = summary.used_bytes;
  last_ticket_ = summary.last_ticket;
  if (bytes.size() > kShortSummaryBytes && summary.recounted_heap != kNoRecount) {
    recount_.start(summary.recount);
  }
}

void SecondChance::before_flush() {
  record_uses();
  checkpoint_.save([&] {
    const std::optional<EvictionLog::Summary> line = has_met_loss() ? std::nullopt : log_.save();
    if (!line) return std::string(sizeof(CacheSummary), '\0');  // The next owner counts again.
    runtime::OpenHeap& heap = unwrap(space_).heap();
    CacheSummary summary{entries_, used_bytes_, last_ticket_, *line, {}, kNoRecount};
    if (recount_.is_running()) {
      summary.recount = recount_.progress();
      summary.recounted_heap = heap.id();
      heap.catalog().allow_format_3_records();
    }
    return std::string(bytes_of(summary));
  });
}

// Returns false if there was nothing left to count.
bool SecondChance::recount_some(Caller caller) {
  if (!recount_.has_work()) return false;
  const runtime::Space& space = unwrap(space_);
  std::optional<Checkpoint::Change> change;
  space.keep_books([&] { change.emplace(checkpoint_); });
  const auto count = [&](std::string_view key, std::string_view entry) {
    ++entries_;
    used_bytes_ += entry_charge(key, entry.size());
    space.keep_books([&] { log_.push(EntryHeader::of(entry).ticket, key); });
  };
  const auto erase_old_log = [&](std::string_view key) {
    if (!Checkpoint::owns(key) && !log_.owns(key)) space.keep_books([&] { space_.erase(key); });
  };
  const auto erase_oversize = [&](std::string_view key) {
    return space.keep_books([&] { return erase_oversize_for(caller, key); });
  };
  recount_.step(count, erase_old_log, erase_oversize);
  space.keep_books([&] { make_room_in_log_unless_full(); });
  return true;
}

void SecondChance::recount_all() {
  while (recount_some(Caller::kOther)) {
  }
}

void SecondChance::require_full_count() const {
  if (!recount_.has_met_loss() && !may_count_erased()) return;
  throw DataLost("some of a cache's entries may be lost, so it cannot account for all of them");
}

// While their shard is lost, entries that were erased unread count as its others do.
bool SecondChance::may_count_erased() const {
  if (counts_cleared_) return true;
  if (!has_erased_unread_) return false;
  const runtime::LostShards& lost = unwrap(space_).heap().lost_shards();
  for (protocol::ShardIndex shard = 0; shard < shards_with_unread_.size(); ++shard) {
    if (shards_with_unread_[shard] && !lost.contains(shard)) return true;
  }
  return false;
}

bool SecondChance::has_met_loss() const {
  return has_lost_victims_ || has_erased_unread_ || recount_.has_met_loss() || line_losses() != 0;
}

// Once no shard is lost, they are entries that lack a record.
void SecondChance::recall_lost_victims() {
  if (!has_lost_victims_ || unwrap(space_).heap().lost_shards().any()) return;
  ++victim_recalls_;
  has_lost_victims_ = false;
}

// The walk finds only what is saved.
void SecondChance::start_relisting() {
  if (!line_has_gap()) return;
  const auto lock = lock_with_deadline(space_, relisting_mutex_);
  const std::uint64_t losses = line_losses();
  if (mended_losses_ == losses) return;
  const std::uint64_t last_ticket = last_ticket_;
  unwrap(space_).save_all();
  relisting_.start({.last_ticket_before = last_ticket});
  written_off_bytes_ = 0;
  mended_losses_ = losses;
}

// Returns false if there was nothing left to list.
bool SecondChance::relist_some(Caller caller) {
  const auto list = [&](std::string_view key, std::string_view entry) {
    const std::uint64_t ticket = EntryHeader::of(entry).ticket;
    if (recount_.is_counted(key, ticket)) log_.push(ticket, key);
  };
  if (!relisting_.step(
          list, [](std::string_view) {},
          std::bind_front(&SecondChance::erase_oversize_for, this, caller)))
    return false;
  make_room_in_log_unless_full();
  return true;
}

bool SecondChance::empty() {
  while (entries_ == 0 && recount_some(Caller::kOther)) {
  }
  if (entries_ != 0 && !may_count_erased()) return false;
  require_full_count();
  return true;
}

std::uint64_t SecondChance::size() {
  recount_all();
  require_full_count();
  return entries_;
}

std::uint64_t SecondChance::used_bytes() {
  recount_all();
  require_full_count();
  return used_bytes_;
}

void SecondChance::note_use(std::string_view key, std::uint64_t ticket) {
  if (std::optional<WritePin> entry = space_.write_if_local(key))
    return mark_used(*entry, key, ticket);
  unrecorded_uses_.add(ticket, key);
  unwrap(space_).wake_attachment();
}

void SecondChance::record_uses() {
  for (std::size_t left = unrecorded_uses_.size(); left != 0; --left) {
    const auto use = unrecorded_uses_.take();
    if (!use) return;
    try {
      WritePin entry = space_.write(use->key);
      mark_used(entry, use->key, use->ticket);
    } catch (const DataLost&) {  // NOLINT(bugprone-empty-catch)
      // The next read of that key reports it.
    } catch (const runtime::OversizeObject&) {  // NOLINT(bugprone-empty-catch)
      // It gets no second chance.
    }
  }
}

void SecondChance::require_fit(std::string_view key, std::size_t stored_bytes) const {
  const std::uint64_t charge = entry_charge(key, stored_bytes);
  if (charge <= capacity_bytes_) return;
  throw InvalidArgument(
      fmt::format("an entry of {} bytes cannot fit a cache of {} bytes; raise its capacity", charge,
                  capacity_bytes_.load()));
}

bool SecondChance::is_cleared(std::uint64_t ticket) const {
  const std::uint64_t first = first_ticket_since_clear_;
  return first != 0 && (ticket < first || ticket > last_ticket_);
}

bool SecondChance::is_counted(std::string_view key, const HeldEntry& entry) const {
  return entry.exists() && recount_.is_counted(key, entry.header().ticket);
}

// It changes neither the totals nor the line, so the checkpoint stays exact.
bool SecondChance::try_overwrite(WritePin& entry, const Value& value) const {
  if (!entry.exists() || value_in(entry).size() != value.bytes.size() ||
      is_cleared(EntryHeader::of(entry.view()).ticket)) {
    return false;
  }
  fill_entry(entry, value, /*added=*/false);
  return true;
}

void SecondChance::store(std::string_view key, runtime::Headroom& headroom, const Store& store) {
  const std::uint64_t charge = entry_charge(key, headroom.value_bytes());
  const Checkpoint::Change change(checkpoint_);
  runtime::check_sizes(key, headroom.value_bytes());
  // That needs a barrier, which may be what is applying an accepted store.
  if (!store.accepted && runtime::Caller::current().write_pins() == 0) start_relisting();
  std::uint64_t excess = 0;
  for (bool tidied = false, has_dropped = false, must_fetch = false;;) {
    require_fit(key, headroom.value_bytes());
    HeldEntry entry = must_fetch ? HeldEntry(space_.write(key)) : headers_.hold(key);
    const std::uint64_t old_charge =
        is_counted(key, entry) ? entry_charge(key, entry.stored_bytes()) : 0;
    const std::uint64_t growth = charge - std::min(charge, old_charge);
    if (growth != 0 && !std::exchange(tidied, true) &&
        (has_many_dead_records() || recount_.is_behind() || relisting_.is_behind())) {
      entry.reset();
      tidy();
      continue;
    }
    if (!entry.exists() && !store.accepted && !has_dropped && log_.needs_room()) {
      entry.reset();
      log_.make_room();
      log_refused_ = false;
      continue;
    }
    if (!store.proceed()) return;
    // A put of the same size needs no room, even in a cache that is over its capacity.
    if (charge != old_charge && !claim(growth, excess)) {
      entry.reset();
      if (!std::exchange(has_dropped, true)) secure_room(headroom);
      excess = drop_until_room_for(growth);
      continue;
    }
    runtime::CallCleanup unclaim([&] { used_bytes_ -= growth; });
    if (try_fill(key, entry, headroom, store)) {
      unclaim.cancel();
      if (old_charge > charge) used_bytes_ -= old_charge - charge;
      if (entry.header().expires_ms == EntryHeader::kCleared) return drop(key, entry);
      relisting_.note_added(growth);
      return recount_.note_added(growth);
    }
    unclaim();
    const bool was_unread = entry.is_unread() && entry.exists();
    entry.reset();
    try {
      headroom.wait();
    } catch (const PoolFull&) {
      if (!was_unread) throw;
      must_fetch = true;  // A resident value may be replaced without credit.
    }
  }
}

bool SecondChance::has_many_dead_records() const {
  return log_.size() > 2 * entries_ + kSpareRecords;
}

// Each store that adds bytes does a little of the cache's upkeep.
void SecondChance::tidy() {
  for (int i = 0; i < 2 && has_many_dead_records(); ++i) sweep(Sweep::kNothingElse);
  for (int i = 0; i < kMostRecountStepsPerStore && recount_.is_behind(); ++i)
    recount_some(Caller::kStore);
  for (int i = 0; i < kMostRecountStepsPerStore && relisting_.is_behind(); ++i)
    relist_some(Caller::kStore);
}

std::uint64_t SecondChance::excess_bytes() const {
  const std::uint64_t bytes = used_bytes_ + recount_.uncounted_bytes();
  return bytes - std::min(bytes, capacity_bytes_.load());
}

bool SecondChance::has_room(std::uint64_t used, std::uint64_t bytes, std::uint64_t excess) const {
  const std::uint64_t wanted = used + recount_.uncounted_bytes() + bytes;
  return wanted - std::min(wanted, excess) <= capacity_bytes_ ||
         (written_off_bytes_ != 0 && used + bytes <= capacity_bytes_ + written_off_bytes_);
}

bool SecondChance::claim(std::uint64_t bytes, std::uint64_t excess) {
  std::uint64_t used = used_bytes_;
  do {
    if (!has_room(used, bytes, excess)) return false;
  } while (bytes != 0 && !used_bytes_.compare_exchange_weak(used, used + bytes));
  return true;
}

// A store must not be refused once it has dropped entries, of which its key's may be one. Local
// room is only tried, since the entries to be dropped need some too.
void SecondChance::secure_room(runtime::Headroom& headroom) const {
  const std::size_t bytes = headroom.value_bytes();
  if (!unwrap(space_).try_gather(headroom, protocol::footprint(headroom.key().size(), bytes),
                                 false))
    headroom.wait();
  if (bytes <= kMaxChunkBytes) return;
  runtime::Headroom trial(unwrap(space_), headroom.key(), bytes);
  if (!unwrap(space_).try_gather(trial, 0, /*needs_entry=*/true)) trial.wait();
}

std::uint64_t SecondChance::drop_until_room_for(std::uint64_t bytes) {
  record_uses();
  const std::uint64_t excess = excess_bytes();
  std::uint64_t dead = 0;
  for (int spared = 0, beyond_need = 0;
       !has_room(used_bytes_, bytes, 0) && bytes <= capacity_bytes_;) {
    if (excess != 0 && has_room(used_bytes_, bytes, excess) && ++beyond_need > kMostJudgedForExcess)
      return excess;
    if (dead >= kDeadRecordsPerStore + (bytes / sizeof(std::uint64_t))) return excess + bytes;
    // The excess must shrink even if every entry is in use.
    const bool spares = spared < (beyond_need == 0 ? kMostSparedInARow : kMostJudgedForExcess - 1);
    const Swept swept = sweep(spares ? Sweep::kUnused : Sweep::kAny);
    spared = swept == Swept::kKept ? spared + 1 : 0;
    if (swept == Swept::kDeadRecord) ++dead;
    if (swept != Swept::kNoRecord || recount_some(Caller::kStore) || relist_some(Caller::kStore))
      continue;
    // The bytes are those of lost entries, or else other callers hold them or their records.
    if (has_met_loss() && log_.size() == 0) written_off_bytes_ = used_bytes_.load();
    yield();
  }
  return 0;
}

// False if `headroom` has to wait.
bool SecondChance::try_fill(std::string_view key, HeldEntry& entry, runtime::Headroom& headroom,
                            const Store& store) {
  pause_point("cache.filling");
  const bool added = !entry.exists();
  if (store.replacement != nullptr) {
    store.replacement->begin(added ? std::nullopt : std::optional(value_in(entry.pin())));
  }
  const bool counted = is_counted(key, entry);
  const bool joins_line = !counted || is_cleared(entry.header().ticket);
  const std::size_t old_bytes = entry.stored_bytes();
  if (!entry.try_resize(headroom)) return false;
  if (!counted) ++entries_;
  if (!counted && !added) recount_.note_gone(entry_charge(key, old_bytes));
  // In this order, so that `clear` finds the value waiting, or else behind its cut-off.
  if (joins_line) EntryHeader::in(entry.pin()).ticket = log_.push_next(last_ticket_, key);
  fill_entry(entry.pin(), store.take_value(), added);
  if (store.replacement != nullptr) store.replacement->commit();
  return true;
}

bool SecondChance::erase(std::string_view key, FunctionRef<void()> pinned) {
  const Checkpoint::Change change(checkpoint_);
  HeldEntry entry = headers_.hold(key);
  pinned();
  if (!entry.exists()) return false;
  const bool live = is_live(entry.header());
  drop(key, entry);
  return live;
}

void SecondChance::erase_unread(std::string_view key) {
  runtime::Space& space = unwrap(space_);
  const Checkpoint::Change change(checkpoint_);
  HeldEntry entry(space.overwrite(key, std::nullopt, Access::kNormal));
  if (entry.exists()) return drop(key, entry);
  shards_with_unread_[space.heap().shard_of(space.hash(key))] = true;
  has_erased_unread_ = true;
}

// The lock lets only one caller take it from the totals.
bool SecondChance::erase_if_oversize(std::string_view key) {
  const Checkpoint::Change change(checkpoint_);
  const auto lock = lock_with_deadline(space_, oversize_mutex_);
  try {
    space_.write(key, Access::kOnce);
    return false;
  } catch (const runtime::OversizeObject& oversize) {
    HeldEntry entry(unwrap(space_).overwrite(key, std::nullopt, Access::kOnce));
    if (entry.exists()) {  // It fits the reserve, where it can only be read or erased.
      drop_cleared(key, entry);
      return true;
    }
    take_from_totals(entry_charge(key, oversize.value_bytes()), recount_.is_counted(key, 0));
    if (list_claims_ != nullptr) note_leak();
    return true;
  }
}

// A store may have been accepted and a clear has taken effect, so neither can fail as a count can.
bool SecondChance::erase_oversize_for(Caller caller, std::string_view key) {
  return (caller == Caller::kStore || first_ticket_since_clear_ != 0) && erase_if_oversize(key);
}

void SecondChance::drop(std::string_view key, HeldEntry& entry) {
  const std::uint64_t charge = entry_charge(key, entry.stored_bytes());
  const bool counted = is_counted(key, entry);
  list_claims_ != nullptr ? detail::erase_owner(entry.pin(), value_in(entry.pin()), list_claims_)
                          : entry.erase();
  take_from_totals(charge, counted);
}

// It must go even if its `Codec` cannot find what it owns, or a restart would bring it back.
void SecondChance::drop_cleared(std::string_view key, HeldEntry& entry) try {
  drop(key, entry);
} catch (...) {
  const std::uint64_t charge = entry_charge(key, entry.stored_bytes());
  const bool counted = is_counted(key, entry);
  entry.erase();
  take_from_totals(charge, counted);
  note_leak();
}

void SecondChance::take_from_totals(std::uint64_t charge, bool counted) {
  if (!counted) return recount_.note_gone(charge);
  used_bytes_ -= charge;
  --entries_;
}

// Call it from a handler.
void SecondChance::note_leak() const {
  runtime::Catalog& catalog = unwrap(space_).heap().catalog();
  catalog.pending_frees().note_failure(
      {unwrap(space_).heap().id(), unwrap(space_).id()},
      "it is a cache whose dropped entry cannot be read: " + runtime::what_is_thrown());
}

// Whoever sweeps next drops the older entries, so none can slip past by going to the back.
void SecondChance::cut_off() {
  pause_point("cache.cutting_off");
  // A store with a later ticket must not return while the older entries still show.
  const auto no_new_ticket = log_.hold_tickets();
  const std::uint64_t newest = last_ticket_;
  pause_point("cache.chose_cut_off");
  first_ticket_since_clear_ = newest + 1;
}

void SecondChance::drop_cut_off() {
  sweep_whole_line();
  counts_cleared_ = entries_ != 0 && (has_lost_victims_ || relisting_.has_met_loss());
  require_full_count();
}

// Every record that exists at the call has been judged, by someone, when it returns.
void SecondChance::sweep_whole_line() {
  recount_all();
  const Checkpoint::Change change(checkpoint_);
  recall_lost_victims();
  std::uint64_t failed = 0;
  std::uint64_t losses = 0;
  do {
    failed = failed_sweeps_;
    losses = line_losses();
    start_relisting();
    while (relist_some(Caller::kOther)) {
    }
    log_.wait_for_popped();
    const std::uint64_t end = log_.end_serial();
    while (sweep(Sweep::kNothingElse, end) != Swept::kNoRecord) make_room_in_log_unless_full();
    log_.wait_for_popped();
  } while (failed != failed_sweeps_ || losses != line_losses());
}

// Judges the oldest record.
SecondChance::Swept SecondChance::sweep(Sweep what, std::uint64_t end_serial) {
  const std::optional<EvictionLog::Record> record = log_.pop(end_serial);
  if (!record) return Swept::kNoRecord;
  {
    const absl::Cleanup finish = [&] { log_.finish(*record); };
    const auto put_back = [&] {
      log_.push(record->ticket, record->key);
      log_.finish(*record);
    };
    const runtime::OnAbandon on_exit(put_back);
    pause_point("cache.sweeping");
    try {
      if (const Swept fate = judge(*record, what); fate != Swept::kKept) return fate;
    } catch (const DataLost&) {
      has_lost_victims_ = true;
      return Swept::kGone;
    } catch (...) {
      log_.push(record->ticket, record->key);
      ++failed_sweeps_;
      throw;
    }
    log_.push(record->ticket, record->key);
  }
  make_room_in_log_unless_full();
  return Swept::kKept;
}

SecondChance::Swept SecondChance::judge(const EvictionLog::Record& record, Sweep what) {
  HeldEntry entry;
  try {
    entry = headers_.hold(record.key, Access::kOnce);
    // One that is spared is written again.
    if (what == Sweep::kUnused && entry.is_unread() && entry.header().used != 0 &&
        entry.header().ticket == record.ticket && is_live(entry.header())) {
      entry.reset();
      entry = HeldEntry(space_.write(record.key, Access::kOnce));
    }
  } catch (const runtime::OversizeObject&) {
    if (what == Sweep::kNothingElse && !is_cleared(record.ticket)) return Swept::kKept;
    if (erase_if_oversize(record.key)) return Swept::kGone;
    entry = HeldEntry(space_.write(record.key, Access::kOnce));
  }
  if (!entry.exists()) return Swept::kDeadRecord;
  const EntryHeader header = entry.header();
  if (header.ticket != record.ticket) return Swept::kDeadRecord;
  if (is_cleared(header.ticket)) {
    drop_cleared(record.key, entry);
    return Swept::kGone;
  }
  // It counts as lost though it is still resident, since nothing that happens to it can be read
  // back.
  if (runtime::is_in_lost_shard(unwrap(space_), record.key)) {
    has_lost_victims_ = true;
    return Swept::kGone;
  }
  if (what == Sweep::kAny || (what == Sweep::kUnused && header.used == 0) || header.expired()) {
    drop(record.key, entry);
    return Swept::kGone;
  }
  if (what == Sweep::kUnused) EntryHeader::in(entry.pin()).used = 0;
  return Swept::kKept;
}

void SecondChance::make_room_in_log_unless_full() {
  try {
    if (!log_refused_) log_.make_room();
  } catch (const PoolFull&) {
    // Sweeps must work in a full pool. The records stay local, and the next new key reports it.
    log_refused_ = true;
  }
}

}  // namespace farheap::containers
