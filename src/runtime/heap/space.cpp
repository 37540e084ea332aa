// How a space saves its objects, and its bookkeeping.
#include "runtime/heap/space.hpp"

#include <absl/container/inlined_vector.h>
#include <fmt/core.h>

#include <chrono>
#include <mutex>
#include <utility>

#include "base/pause_point.hpp"
#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "runtime/groups/open_group.hpp"
#include "runtime/heap/guarded_wait.hpp"
#include "runtime/heap/large_copies.hpp"
#include "runtime/heap/open_heap.hpp"
#include "runtime/heap/scan.hpp"
#include "runtime/tasks/abandoned_calls.hpp"
#include "runtime/tasks/pending.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {

Space::Space(OpenHeap& heap, protocol::ContainerId id, std::string name, bool temporary)
    : seed_(protocol::container_seed(heap.id(), id)),
      engine_(heap.engine()),
      store_(heap.engine().store()),
      index_(store_.add_space(*this, &heap, seed_)),
      temporary_(temporary),
      heap_(heap),
      id_(id),
      paid_tables_(heap.shard_count()),
      source_{.container = id, .index = &index_},
      name_(std::move(name)) {}

void Space::save(Entry& entry, std::uint64_t hash, Saver saver, bool only_if_dirty) {
  if (only_if_dirty && !entry.has(State::kDirty)) return;
  Outbox::Copy copy{{&entry, hash}, &source_};
  const WriteBackRoom::Copying copying(engine_.write_back(), saver,
                                       {static_cast<const Resident*>(&copy), 1});
  heap_.outbox().save({&copy, 1}, saver, only_if_dirty);
  count_copies({&copy, 1});
}

void Space::save(std::span<const Resident> dirty, Saver saver) {
  const auto owner_of = [this](const Resident& each) {
    return &static_cast<Space&>(store_.owner_of(*each.entry));  // NOLINT(*-downcast)
  };
  absl::InlinedVector<Outbox::Copy, 32> copies;
  for (const Resident& each : dirty) copies.push_back({each, &owner_of(each)->source_});
  const WriteBackRoom::Copying copying(engine_.write_back(), saver, dirty);
  heap_.outbox().save(copies, saver, true);
  for (std::size_t first = 0, end = 0; first < copies.size(); first = end) {
    while (end < copies.size() && copies[end].source == copies[first].source) ++end;
    owner_of(copies[first])->count_copies(std::span(copies).subspan(first, end - first));
  }
}

void Space::count_copies(std::span<const Outbox::Copy> copies) {
  std::uint64_t copied = 0;
  std::size_t cleaned_bytes = 0;
  for (const Outbox::Copy& copy : copies) {
    if (copy.was_copied) ++copied;
    heap_.refund(copy.hash, copy.unspent_credit_bytes);
    if (copy.was_dirty) cleaned_bytes += copy.entry->key().size() + copy.entry->value_bytes();
  }
  const PinTable& pins = Scheduler::pins();
  counters(pins).write_backs += copied;
  if (cleaned_bytes != 0) count_dirty(pins, -static_cast<std::int64_t>(cleaned_bytes));
}

bool Space::try_save(std::span<const Resident> dirty, bool admitted) {
  std::unique_lock turn(engine_.write_back().large_eviction_turn(), std::defer_lock);
  if (WriteBackRoom::Copying::large_bytes(dirty) != 0) {
    if (!turn.try_lock()) return false;
    admitted = false;  // Others may have been admitted too, and each copy is too large to share it.
  }
  if (admitted ? heap_.outbox().has_failed() : !heap_.outbox().has_room(Saver::kEviction))
    return false;
  save(dirty, Saver::kEviction);
  return true;
}

// A mirror may have to stand in as soon as the entry has gone.
bool Space::is_saved(const Resident& resident) const {
  if (source_.mirrors(resident.entry->key()))
    return heap_.outbox().is_saved(resident.entry->ticket);
  return heap_.outbox().is_saved(resident.entry->ticket, resident.hash);
}

bool Space::is_stalled(std::uint64_t hash) const { return heap_.outbox().is_stalled(hash); }

// A ticket that is saved is closed, so any later copy changes the last ticket.
std::optional<std::uint64_t> Space::saved_version() const {
  const Ticket ticket = source_.last_ticket;
  if (!heap_.outbox().is_saved(ticket)) return std::nullopt;
  return ticket;
}

bool Space::is_awaited(const Entry& entry) const {
  return heap_.barrier().pass().awaits(entry, *this);
}

void Space::on_awaited_moved(std::string_view key) { heap_.barrier().save_by_key(*this, key); }

void Space::wait_for_outbox() {
  if (heap_.outbox().has_room(Saver::kCaller)) return;
  const PacedTime paced(*this);
  GuardedWait guarded;
  heap_.wait_for_pool([&] { return heap_.outbox().has_room(Saver::kCaller) || guarded.must_end(); },
                      &engine_);
  if (!guarded.must_end()) return;
  guarded.resume_later([heap = heap_.shared_from_this()] {
    wait(
        {.ready =
             [&] { return heap->outbox().has_room(Saver::kCaller) || heap->outbox().has_failed(); },
         .deadline = Clock::now() + heap->timeout()});
  });
}

bool Space::is_pool_behind() const {
  return !heap_.outbox().has_room(Saver::kEviction) || !heap_.outbox().has_room(Saver::kCaller);
}

void Space::start_flush() { heap_.barrier().flush_unguarded({}); }

void Space::wait_to_erase_last() {
  if (Scheduler::pins().write_pins() == 0) wait_to_list();
}

// Only briefly, since the barrier may be waiting for something that the caller holds.
void Space::wait_to_list() {
  const auto has_room = [this] { return heap_.barrier().has_room_to_list(); };
  if (has_room()) return;
  const PacedTime paced(*this);
  wait({.ready = has_room, .deadline = Clock::now() + std::chrono::milliseconds(1)});
}

void Space::evict(std::string_view key) {
  check_open();
  watch_.stop();
  PinTable& pins = Scheduler::pins();
  const Lookup lookup{key, hash(key), false, true};
  // Once what it found is saved, an object that is dirty again was written after the call began.
  for (bool saved_once = false;; saved_once = true) {
    const Pinned pinned = pin_resident(pins, lookup, true);
    if (pinned.pin == kMissing) break;
    Entry& entry = *pinned.entry;
    WritePin pin = make_write_pin(pins, pinned);
    if (pins.is_read_under_lock(entry))
      throw UsageError("evict() needs the caller's own guard released");
    const bool held = entry.has(State::kHeld);
    if (!held && !entry.has(State::kDirty) && is_saved({&entry, lookup.hash})) {
      store_.log.note_waste(entry, entry.bytes());
      store_.drop(entry, lookup.hash);
      std::exchange(pin.table_, nullptr)->end_write(pin.slot_);
      break;
    }
    if (saved_once) return;
    if (entry.has(State::kDirty)) wait_to_copy_large(heap_, entry);
    save(entry, lookup.hash, Saver::kCaller, true);
    pin.reset();
    if (held) {
      heap_.barrier().flush();
    } else {
      source_.mirrors(key) ? heap_.save_queued() : heap_.save_queued(lookup.hash);
    }
  }
  // The key may be absent only by a `clear` that the pool has yet to hear of.
  if (drop_gate_.unsaved_drops() != 0) heap_.save_queued();
}

void Space::rewrite(std::string_view key) {
  wait_for_outbox();
  WritePin pin = write(key, Access::kNormal);
  pin.mark_changed();
  save_first(pin);
}

void Space::save_all() {
  check_open();
  if (OpenGroup* group = Scheduler::pins().group()) return group->step_out([this] { save_all(); });
  if (writes_ == Writes::kSaved) return;
  // Before the lock, whose holder may be behind a flush that is waiting for the caller's guard.
  Barrier::check_may_flush();
  const auto lock = heap_.lock_in_line(save_all_mutex_);
  if (writes_ == Writes::kSaved) return;
  writes_.exchange(Writes::kSaving);
  CallCleanup undo([this] {
    dirty_keys_.give_up();
    mark_unsaved();
  });
  pause_point("container.saving");
  std::optional<std::string> keys = dirty_keys_.take();
  // A held erasure must follow the whole heap's earlier writes.
  has_held_erasures() ? heap_.barrier().flush()
                      : heap_.barrier().flush_container(*this, std::move(keys));
  undo.cancel();
  Writes covered = Writes::kSaving;
  writes_.compare_exchange_strong(covered, Writes::kSaved);
}

void Space::note_barrier_began() {
  Writes unsaved = Writes::kUnsaved;
  if (is_flushed()) writes_.compare_exchange_strong(unsaved, Writes::kInBarrier);
}

// An erasure that is still held came too late for that barrier.
void Space::note_barrier_ended() {
  Writes covered = Writes::kInBarrier;
  if (writes_ == covered && !has_held_erasures()) {
    writes_.compare_exchange_strong(covered, Writes::kSaved);
  }
}

// Releases are read first, so none is seen without its hold.
bool Space::has_held_erasures() const {
  const std::uint64_t released = counters_.sum(&Counters::erasures_released);
  return counters_.sum(&Counters::erasures_held) != released;
}

void Space::on_erasure_released() {
  ++counters(Scheduler::pins()).erasures_released;
  count_references(-1);
}

void Space::note_empty() {
  store_.evicted.start(store_.record_of(index()));
  roster_.start();
  paid_tables_.clear();
}

void Space::count_references(std::int64_t change) {
  counters(Scheduler::pins()).references += change;
}

// Only a stale entry leaves with credit or changes of its own.
void Space::on_leaving(const Resident& resident) {
  const Entry& entry = *resident.entry;
  const PinTable& pins = Scheduler::pins();
  heap_.refund(resident.hash, charged_bytes(entry));
  if (entry.has(State::kDirty)) {
    count_dirty(pins, -static_cast<std::int64_t>(entry.key().size() + entry.value_bytes()));
  }
  if (entry.has(State::kAbsent) || is_stale(entry)) return;
  counters(pins).objects_removed.add_one(entry.space(), index_);
  roster_.stop();
}

bool Space::is_idle() {
  return attachment() == nullptr && counters_.sum(&Counters::references) == 0;
}

std::optional<std::uint64_t> Space::resident_objects() const {
  return counters_.resident_objects(index());
}

std::uint64_t Space::count() {
  while (true) {
    check_open();
    const std::uint64_t stamp = drop_gate_.stamp();
    std::optional<std::uint64_t> count;
    if (is_wholly_resident()) {
      count = change_gate_.read_between_changes([this] { return resident_objects(); });
      if (!count) yield();
      if (!is_wholly_resident()) continue;
    } else {
      count = count_in_pool();
    }
    if (count && drop_gate_.is_undropped_since(stamp)) return *count;
  }
}

// A count between groups holds up all saving, so it is tried only once every shard has answered.
std::uint64_t Space::count_in_pool() {
  save_all();
  const std::uint64_t steps = heap_.outbox().group_steps();
  const Pending<std::uint64_t> unguarded;
  heap_.session().count(id_, unguarded.callback());
  const std::uint64_t objects_seen = unguarded.take();
  if (steps % 2 == 0 && heap_.outbox().group_steps() == steps) return objects_seen;
  const Pending<std::uint64_t> count;
  heap_.outbox().send_between_groups(
      [&session = heap_.session(), id = id_, answer = count.callback()](client::Done done) {
        session.count(id, [answer, done = std::move(done)](const std::exception_ptr& error,
                                                           std::uint64_t objects) {
          answer(error, objects);
          done(nullptr);
        });
      });
  heap_.wait_for_pool([&] { return count.ready(); });
  return count.take();
}

bool Space::is_empty() {
  check_open();
  const SpaceIndex counted = index();
  return !(counters_.has_resident_objects(counted) && index() == counted) && count() == 0;
}

std::shared_ptr<SpaceAttachment> Space::attachment(
    FunctionRef<std::shared_ptr<SpaceAttachment>()> make) {
  check_open();
  const auto making = heap_.lock_in_line(making_attachment_mutex_);
  if (auto existing = attachment()) return existing;
  auto made = make();
  const std::lock_guard lock(attachment_lock_);
  if (!is_open()) made->refuse_calls();
  return attachment_ = made;
}

std::shared_ptr<SpaceAttachment> Space::attachment() {
  const std::lock_guard lock(attachment_lock_);
  return attachment_;
}

void Space::detach() {
  std::shared_ptr<SpaceAttachment> last;
  const std::lock_guard lock(attachment_lock_);
  last.swap(attachment_);
}

void Space::close() {
  closed_ = true;
  store_.evicted.stop(store_.record_of(index()));
  roster_.stop();
  dirty_keys_.give_up();
}

void Space::refuse_calls() {
  closed_ = true;
  const std::lock_guard lock(attachment_lock_);
  if (attachment_) attachment_->refuse_calls();
}

void Space::refuse_calls_in_child() {
  closed_ = true;
  if (attachment_) attachment_->refuse_calls();
}

ContainerStats Space::stats() const {
  ContainerStats stats{.name = name_, .write_backs = counters_.sum(&Counters::write_backs)};
  stats.accesses = counters_.sum(&Counters::accesses);
  stats.misses = counters_.sum(&Counters::misses);
  stats.miss_time = std::chrono::nanoseconds(counters_.sum(&Counters::miss_ns));
  stats.time_paced = std::chrono::nanoseconds(counters_.sum(&Counters::paced_ns));
  stats.dirty_bytes = dirty_bytes();
  return stats;
}

std::uint64_t Space::dirty_bytes() const {
  return static_cast<std::uint64_t>(
      std::max<std::int64_t>(counters_.sum(&Counters::dirty_bytes), 0));
}

void Space::check_sizes(std::string_view key, std::size_t value_bytes) {
  if (key.size() > kMaxKeyBytes) {
    throw InvalidArgument(
        fmt::format("a key of {} bytes is over the limit of {}", key.size(), kMaxKeyBytes));
  }
  if (value_bytes > kMaxObjectBytes) {
    throw InvalidArgument(fmt::format("an object of {} bytes is over the limit of {}; split it up",
                                      value_bytes, format_bytes(kMaxObjectBytes)));
  }
}

void Space::throw_closed() const {
  heap_.check_owned();
  throw UsageError(fmt::format("\"{}\" is used after it was removed or its heap \"{}\" was closed",
                               name_, heap_.name()));
}

PacedTime::PacedTime(Space& space) : counters_(space.counters(Scheduler::pins())) {}

}  // namespace farheap::runtime
