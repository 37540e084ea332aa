#include "runtime/heap/pointer_follower.hpp"

#include <absl/container/inlined_vector.h>

#include <new>

#include "base/pause_point.hpp"
#include "farheap/object_id.hpp"
#include "protocol/checksum.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {

void PointerFollower::note_first_use(CoreSpace& objects, std::uint64_t number,
                                     std::string_view value) try {
  const protocol::PointerHeaps heaps = objects.heap().hooks().pointer_heaps();
  odds_.note_first_use(number, protocol::ValuePointers(value, heaps));
  if (!odds_.has_rules() || has_begun_.load(std::memory_order_relaxed)) return;
  std::shared_ptr<Departures> departures = objects.departures();
  if (has_begun_.exchange(true)) return;
  departures_ = std::move(departures);
  heaps_ = heaps;
  objects_.store(&objects, std::memory_order_release);
} catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the access itself has succeeded.
}

protocol::FollowPlan PointerFollower::plan() const {
  protocol::FollowPlan plan{.heaps = heaps_};
  odds_.add_rules_to(plan);
  return plan;
}

// A locked instruction waits for every earlier store, so all the copying comes first.
void PointerFollower::take(std::span<const client::Followed> followed, protocol::ServerId server,
                           Instant now) {
  pause_point("followed.arrived");
  CoreSpace& objects = *objects_.load(std::memory_order_acquire);
  CoreHeap& heap = objects.heap();
  Store& store = heap.engine().store();
  absl::InlinedVector<Guess, 16> guesses;
  for (const client::Followed& object : followed) {
    const std::uint64_t hash = objects.hash(ObjectId{0, object.number}.key());
    store.index.prefetch_change(hash);
    guesses.push_back({&as_fetch(*object.from), hash, nullptr, false});
  }
  for (std::size_t i = 0; i < followed.size(); ++i) {
    Guess& guess = guesses[i];
    const std::string_view value = followed[i].value;
    const ObjectId id{0, followed[i].number};
    if (protocol::object_checksum(guess.hash, value) != followed[i].checksum ||
        store.index.peek(guess.hash) != 0 || !heap.hooks().may_guess(id.number)) {
      continue;
    }
    // It is admitted as the first object is, since half of a chain spares no round trip.
    const Queue queue = store.admission.queue_for(guess.hash, guess.from->leavings,
                                                  Entry::bytes_for(id.key().size(), value.size()),
                                                  guess.from->luck);
    guess.skips_probation = queue == Queue::kMain;
    guess.entry = heap.engine().try_allocate(
        {queue, Urgency::kReadMiss, objects.index(), id.key(), value.size()});
    if (guess.entry == nullptr) break;
    heap.hooks().see(objects.id(), id.key(), value);
    value.copy(guess.entry->value_data(), value.size());
  }

  pause_point("followed.copied");
  Counters& counters = objects.counters(Scheduler::pins());
  auto unused = static_cast<std::int64_t>(guesses.size());
  counters.references += unused;
  for (const Guess& guess : guesses) {
    if (guess.entry == nullptr) continue;
    if (try_index(objects, guess, server)) {
      --unused;
      counters.count_answer(FetchKind::kPrefetch, now - guess.from->started);
    } else {
      Store::discard(*guess.entry);
    }
  }
  counters.misses.fetch_add(guesses.size() - static_cast<std::size_t>(unused),
                            std::memory_order_relaxed);
  if (unused != 0) counters.references -= unused;
}

bool PointerFollower::try_index(CoreSpace& objects, const Guess& guess, protocol::ServerId server) {
  Index& index = objects.heap().engine().store().index;
  Entry& entry = *guess.entry;
  const Instant asked = guess.from->started;
  Index::Locked home(index, guess.hash);
  const bool is_empty = home.find([](std::uint64_t) { return true; }) == nullptr;
  const Provenance answer{.asked = asked,
                          .slot = is_empty ? Provenance::Slot::kEmpty : Provenance::Slot::kTaken,
                          .departures = departures_.get(),
                          .hash = guess.hash};
  const bool is_latest = objects.admits(entry) && is_fresh(answer, objects.drop_gate()) &&
                         reader_.has_named_since(server, guess.hash, asked);
  if (!is_latest || !home.insert(index.content_of(entry, guess.hash))) return false;
  objects.count_resident(objects.counters(Scheduler::pins()), entry);
  if (guess.skips_probation) home.ghosts().forget(guess.hash);
  entry.change_locked(State::kFresh, State::kWriter | State::kStreak);
  return true;
}

}  // namespace farheap::runtime
