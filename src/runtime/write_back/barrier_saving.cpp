// How a barrier saves what is dirty: a pass, and then by their keys the objects that it has left.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <utility>

#include "runtime/tasks/scheduler.hpp"
#include "runtime/write_back/barrier.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kObjectsToWarm = 16;

}  // namespace

void Barrier::save_dirty(const Flush& wanted) {
  ObjectList unsaved(listed_);
  pass_over_dirty(wanted, unsaved);
  save_leftovers(wanted, unsaved);
}

void Barrier::save_leftovers(const Flush& wanted, ObjectList& unsaved) {
  if (!wanted.skips_guarded()) return save_listed(unsaved, State::kDirty, wanted.try_save_held);
  while (!unsaved.empty()) {
    wait_for_room();
    try_save_listed(unsaved.pop(), State::kDirty);
  }
}

// A pass at full speed delays the program's misses, here and on the servers. So it keeps to its
// schedule while they go on, unless erasures pile up behind it, or the heap is shut for it.
DirtyPass::Duty Barrier::duty_at(Instant now) {
  if (background_.is_relieved()) return DirtyPass::Duty::kOnlyNeglected;
  const bool is_paced =
      background_.demand().goes_on(now) && held_.bytes() == 0 && !host_.is_ending();
  return is_paced ? DirtyPass::Duty::kWhatIsDue : DirtyPass::Duty::kEverything;
}

void Barrier::pass_over_dirty(const Flush& wanted, ObjectList& unsaved,
                              std::span<const std::shared_ptr<Round>> sharers) {
  ObjectList later(listed_);
  {
    std::unique_lock alone(pass_mutex_, std::defer_lock);
    wait_for([&] { return alone || alone.try_lock(); });
    for (const auto& round : sharers) round->flush.container->set_shares_pass(true);
    const absl::Cleanup stop_sharing = [&] {
      for (const auto& round : sharers) round->flush.container->set_shares_pass(false);
    };
    const bool saves_erasures = wanted.scope == Scope::kObjectsAndErasures;
    pass_.start(wanted.container,
                saves_erasures ? DirtyPass::Extra::kErasures : DirtyPass::Extra::kNothing,
                Clock::now());
    const absl::Cleanup finish = [&] {
      pass_.finish(later);
      const std::lock_guard lock(lock_);
      unsaved.swap(moved_);
    };
    while (true) {
      const Instant began = Clock::now();
      pass_.advance(duty_at(began), began);
      if (pass_.is_done()) break;
      save_some_moved(later);
      yield();
      wait_for([&] {
        const Instant now = Clock::now();
        pass_.revise_pressure(now);
        return pass_.is_done() || (outbox_.has_room(Saver::kBarrier) &&
                                   (pass_.has_work(duty_at(now), now) || has_moved()));
      });
    }
  }
  // In one list, so that a guard on one of them holds up none of the others.
  while (!later.empty()) unsaved.push(later.pop());
}

bool Barrier::has_moved() {
  const std::unique_lock lock(lock_, std::try_to_lock);
  return lock && !moved_.empty();
}

// No more than the pass itself saves at a time, so that the pass still ends.
void Barrier::save_some_moved(ObjectList& later) {
  ObjectList some(listed_);
  {
    const std::lock_guard lock(lock_);
    while (!moved_.empty() && some.objects().size() < kEntriesPerTurn) some.push(moved_.pop());
  }
  for (std::size_t done = 0; !some.empty(); ++done) {
    if (done % kObjectsToWarm == 0) warm(some);
    wait_for_room();
    ListedObject object = some.pop();
    const bool is_stalled = outbox_.is_stalled(object.container->hash(object.key));
    if (is_stalled || !try_save_listed(object, State::kDirty)) later.push(std::move(object));
  }
}

// Starts the cache misses of the first few: all their slots, and then all their entries.
void Barrier::warm(const ObjectList& list) const {
  const Index& index = store_.index;
  std::array<std::uint64_t, kObjectsToWarm> hashes{};
  const std::size_t count = std::min(list.objects().size(), hashes.size());
  for (std::size_t i = 0; i < count; ++i) {
    const ListedObject& object = list.objects()[i];
    hashes[i] = object.container->hash(object.key);
    index.prefetch_change(hashes[i]);
  }
  for (const std::uint64_t hash : std::span(hashes).first(count)) {
    const std::uint64_t content = index.peek(hash);
    if (content != 0 && !Index::is_fetch(content))
      prefetch_for_write(&index.entry_of(content)->state);
  }
}

// Objects that are being written go to the back. Only when all that are left are, it waits for one.
void Barrier::save_listed(ObjectList& list, std::uint32_t wanted_state,
                          const TrySaveHeld& try_save_held, ObjectList* put_off, int turn) {
  const auto try_first = [&] { return try_save_listed(list.objects().front(), wanted_state); };
  for (std::size_t done = 0, busy = 0; !list.empty(); ++done) {
    if (done % kEntriesPerTurn == kEntriesPerTurn - 1) yield();
    if (done % kObjectsToWarm == 0) warm(list);
    if (put_off != nullptr && list.objects().front().container->erasure_turn() > turn) {
      put_off->push(list.pop());
      busy = 0;
      continue;
    }
    wait_for_room();
    if (busy == list.objects().size()) {
      const ListedObject& first = list.objects().front();
      const SaveRequests::Request request(first.container->save_requests(), first.key);
      wait_for_guard([&] {
        return request.is_met() || try_first() || (try_save_held && try_save_held(first.key));
      });
    } else if (!try_first()) {
      list.push(list.pop());
      ++busy;
      continue;
    }
    busy = 0;
    const ListedObject saved = list.pop();
    if (wanted_state == State::kHeld) saved.container->on_erasure_released();
  }
}

// False if the object is being written.
bool Barrier::try_save_listed(const ListedObject& object, std::uint32_t wanted_state) {
  SavedContainer& container = *object.container;
  const std::uint64_t hash = container.hash(object.key);
  const HazardScope hazard(Scheduler::pins().lookup_slot());
  Entry* entry = store_.protect_surely(hash, container.index(), object.key, hazard.slot());
  if (entry == nullptr) return true;
  if (wanted_state == State::kDirty && !entry->has(State::kDirty | State::kDead)) return true;
  if (!try_share(*entry)) return false;
  // An erasure with another serial number came after this barrier began. If a write has cancelled
  // the erasure, that write is saved in its place.
  const bool due =
      wanted_state == State::kHeld && entry->has(State::kHeld) && entry->ticket == object.serial;
  container.save(*entry, hash, Saver::kBarrier, !due);
  unshare(*entry);
  return true;
}

// The pass has already dealt with an object that is reported after it has ended.
void Barrier::save_by_key(SavedContainer& container, std::string_view key) {
  const std::lock_guard lock(lock_);
  if (pass_.is_on()) moved_.push({&container, std::string(key)});
}

}  // namespace farheap::runtime
