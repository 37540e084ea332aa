// How a space saves its objects, and its bookkeeping.
#include "runtime/heap/core_space.hpp"

#include <absl/container/inlined_vector.h>
#include <fmt/core.h>

#include <chrono>
#include <mutex>
#include <utility>

#include "base/pause_point.hpp"
#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/guarded_wait.hpp"
#include "runtime/heap/large_copies.hpp"
#include "runtime/heap/scan.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/pending.hpp"
#include "runtime/interface/traces.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {

CoreSpace::CoreSpace(CoreHeap& heap, protocol::ContainerId id, std::string name, bool temporary)
    : Space(heap, id, protocol::container_seed(heap.id(), id), temporary),
      engine_(heap.engine()),
      store_(heap.engine().store()),
      index_(store_.add_space(*this, &heap, seed_)),
      heap_(heap),
      paid_tables_(heap.shard_count()),
      source_{.container = id, .index = &index_},
      name_(std::move(name)) {}

void CoreSpace::save(Entry& entry, std::uint64_t hash, Saver saver, bool only_if_dirty) {
  if (only_if_dirty && !entry.has(State::kDirty)) return;
  Outbox::Copy copy{{&entry, hash}, &source_};
  const WriteBackRoom::Copying copying(engine_.write_back(), saver,
                                       {static_cast<const Resident*>(&copy), 1});
  heap_.outbox().save({&copy, 1}, saver, only_if_dirty);
  count_copies({&copy, 1});
}

bool CoreSpace::save(std::span<const Resident> dirty, Saver saver) {
  const auto owner_of = [this](const Resident& each) {
    return &static_cast<CoreSpace&>(store_.owner_of(*each.entry));  // NOLINT(*-downcast)
  };
  absl::InlinedVector<Outbox::Copy, 32> copies(dirty.size());
  for (std::size_t i = 0; i < dirty.size(); ++i) {
    copies[i].entry = dirty[i].entry;
    copies[i].hash = dirty[i].hash;
    copies[i].source = &owner_of(dirty[i])->source_;
  }
  const WriteBackRoom::Copying copying(engine_.write_back(), saver, dirty);
  const bool has_all = heap_.outbox().save(copies, saver, true, Outbox::IfStuck::kPassBy);
  for (std::size_t first = 0, end = 0; first < copies.size(); first = end) {
    while (end < copies.size() && copies[end].source == copies[first].source) ++end;
    owner_of(copies[first])->count_copies(std::span(copies).subspan(first, end - first));
  }
  return has_all;
}

void CoreSpace::count_copies(std::span<const Outbox::Copy> copies) {
  std::uint64_t copied = 0;
  std::size_t cleaned_bytes = 0;
  for (const Outbox::Copy& copy : copies) {
    if (copy.was_copied) ++copied;
    if (copy.unspent_credit_bytes != 0) heap_.refund(copy.hash, copy.unspent_credit_bytes);
    if (copy.was_dirty) cleaned_bytes += copy.entry->key().size() + copy.entry->value_bytes();
  }
  const PinTable& pins = Scheduler::pins();
  counters(pins).write_backs += copied;
  if (cleaned_bytes != 0) count_dirty(pins, -static_cast<std::int64_t>(cleaned_bytes));
}

bool CoreSpace::try_save(std::span<const Resident> dirty, bool admitted) {
  std::unique_lock turn(engine_.write_back().large_eviction_turn(), std::defer_lock);
  if (WriteBackRoom::Copying::large_bytes(dirty) != 0) {
    if (!turn.try_lock()) return false;
    admitted = false;  // Others may have been admitted too, and each copy is too large to share it.
  }
  if (admitted ? heap_.outbox().has_failed() : !heap_.outbox().has_room(Saver::kEviction))
    return false;
  return save(dirty, Saver::kEviction);
}

// A mirror may have to stand in as soon as the entry has gone.
bool CoreSpace::is_saved(const Resident& resident) const {
  if (source_.mirrors(resident.entry->key()))
    return heap_.outbox().is_saved(resident.entry->ticket);
  return heap_.outbox().is_saved(resident.entry->ticket, resident.hash);
}

bool CoreSpace::is_stalled(std::uint64_t hash) const { return heap_.outbox().is_stalled(hash); }

// A ticket that is saved is closed, so any later copy changes the last ticket.
std::optional<std::uint64_t> CoreSpace::saved_version() const {
  const Ticket ticket = source_.last_ticket;
  if (!heap_.outbox().is_saved(ticket)) return std::nullopt;
  return ticket;
}

bool CoreSpace::is_awaited(const Entry& entry) const {
  return heap_.barrier().pass().awaits(entry, *this);
}

void CoreSpace::on_awaited_moved(std::string_view key) { heap_.barrier().save_by_key(*this, key); }

void CoreSpace::wait_for_outbox() {
  if (heap_.outbox().has_room(Saver::kCaller)) return;
  const PacedTime paced(*this);
  GuardedWait guarded;
  heap_.wait_for_pool([&] { return heap_.outbox().has_room(Saver::kCaller) || guarded.must_end(); },
                      &engine_);
  if (!guarded.must_end()) return;
  guarded.resume_later([heap = heap_.shared()] {
    wait(
        {.ready =
             [&] { return heap->outbox().has_room(Saver::kCaller) || heap->outbox().has_failed(); },
         .deadline = Clock::now() + heap->timeout()});
  });
}

void CoreSpace::wait_to_erase_last() {
  if (Scheduler::pins().write_pins() == 0) wait_to_list();
}

// Only briefly, since the barrier may be waiting for something that the caller holds.
void CoreSpace::wait_to_list() {
  const auto has_room = [this, &pins = Scheduler::pins()] {
    return heap_.barrier().has_room_to_list(pins);
  };
  if (has_room()) return;
  const PacedTime paced(*this);
  wait({.ready = has_room, .deadline = Clock::now() + std::chrono::milliseconds(1)});
}

void CoreSpace::evict(std::string_view key) {
  check_open();
  watch_.stop();
  PinTable& pins = Scheduler::pins();
  const Lookup lookup{key, hash(key), false, true, /*skips_gate=*/!keeps_books()};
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

void CoreSpace::rewrite(std::string_view key) {
  wait_for_outbox();
  WritePin pin = write(key, Access::kNormal);
  pin.mark_changed();
  save_first(pin);
}

void CoreSpace::save_all() {
  check_open();
  if (GroupHooks* group = Scheduler::pins().group()) return group->step_out([this] { save_all(); });
  if (writes_ == Writes::kSaved) return;
  // Before the lock, whose holder may be behind a flush that is waiting for the caller's guard.
  Scheduler::pins().check_may_flush();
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
                      : heap_.barrier().flush({Flush::Scope::kContainer, this, std::move(keys)});
  undo.cancel();
  Writes covered = Writes::kSaving;
  writes_.compare_exchange_strong(covered, Writes::kSaved);
}

void CoreSpace::note_barrier_began() {
  Writes unsaved = Writes::kUnsaved;
  writes_.compare_exchange_strong(unsaved, Writes::kInBarrier);
}

// An erasure that is still held came too late for that barrier.
void CoreSpace::note_barrier_ended() {
  Writes covered = Writes::kInBarrier;
  if (writes_ == covered && !has_held_erasures()) {
    writes_.compare_exchange_strong(covered, Writes::kSaved);
  }
  heap_.spaces().active().remove_if(id_, is_active_, [this] {
    const std::lock_guard lock(attachment_lock_);
    return writes_ == Writes::kSaved && (!is_attachment_awake_ || attachment_ == nullptr);
  });
}

// The child of a fork saves nothing, and its parent's threads may have left the lock held.
void CoreSpace::activate() {
  if (is_flushed() && !heap_.is_inherited()) heap_.spaces().active().add(id_, is_active_);
}

// Releases are read first, so none is seen without its hold.
bool CoreSpace::has_held_erasures() const {
  const std::uint64_t released = counters_.sum(&Counters::erasures_released);
  return counters_.sum(&Counters::erasures_held) != released;
}

void CoreSpace::on_erasure_released() {
  ++counters(Scheduler::pins()).erasures_released;
  count_references(-1);
}

void CoreSpace::note_empty() {
  store_.evicted.start(store_.record_of(index()));
  roster_.start();
  paid_tables_.clear();
}

void CoreSpace::count_references(std::int64_t change) {
  counters(Scheduler::pins()).references += change;
}

// Only a stale entry leaves with credit or changes of its own.
void CoreSpace::on_leaving(const Resident& resident) {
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

bool CoreSpace::is_idle() {
  return attachment() == nullptr && counters_.sum(&Counters::references) == 0;
}

std::optional<std::uint64_t> CoreSpace::resident_objects() const {
  return counters_.resident_objects(index());
}

std::uint64_t CoreSpace::count() {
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
std::uint64_t CoreSpace::count_in_pool() {
  const TracedWait traced(*this, 1);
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

bool CoreSpace::is_empty() {
  check_open();
  const SpaceIndex counted = index();
  return !(counters_.has_resident_objects(counted) && index() == counted) && count() == 0;
}

std::shared_ptr<SpaceAttachment> CoreSpace::attachment(
    FunctionRef<std::shared_ptr<SpaceAttachment>()> make) {
  check_open();
  const auto making = heap_.lock_in_line(making_attachment_mutex_);
  if (auto existing = attachment()) return existing;
  auto made = make();
  {
    const std::lock_guard lock(attachment_lock_);
    if (!is_open()) made->refuse_calls();
    attachment_ = made;
  }
  wake_attachment();
  return made;
}

std::shared_ptr<SpaceAttachment> CoreSpace::attachment() {
  const std::lock_guard lock(attachment_lock_);
  return attachment_;
}

void CoreSpace::detach() {
  std::shared_ptr<SpaceAttachment> last;
  const std::lock_guard lock(attachment_lock_);
  last.swap(attachment_);
}

void CoreSpace::begin_ending() {
  Life life = life_;
  do {
    if (life >= Life::kEnding) return;
  } while (!life_.compare_exchange_weak(life, Life::kEnding));
  if (const auto state = attachment()) state->refuse_calls();
}

void CoreSpace::close() {
  life_ = Life::kClosed;
  store_.evicted.stop(store_.record_of(index()));
  roster_.stop();
  dirty_keys_.give_up();
}

void CoreSpace::refuse_calls() {
  life_ = Life::kClosed;
  const std::lock_guard lock(attachment_lock_);
  if (attachment_) attachment_->refuse_calls();
}

void CoreSpace::refuse_calls_in_child() {
  life_ = Life::kClosed;
  if (attachment_) attachment_->refuse_calls();
}

[[gnu::noinline]] void CoreSpace::play_sample(std::uint64_t hash, std::size_t entry_bytes,
                                              Touch touch) noexcept {
  engine_.models().play(hash, entry_bytes, touch, heap_.meters().modelled_misses());
}

ContainerStats CoreSpace::stats() const {
  ContainerStats stats = counters_.stats();
  stats.name = name_;
  stats.dirty_bytes = dirty_bytes();
  return stats;
}

std::uint64_t CoreSpace::dirty_bytes() const {
  return static_cast<std::uint64_t>(
      std::max<std::int64_t>(counters_.sum(&Counters::dirty_bytes), 0));
}

PacedTime::PacedTime(CoreSpace& space) : counters_(space.counters(Scheduler::pins())) {}

}  // namespace farheap::runtime
