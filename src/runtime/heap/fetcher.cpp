#include "runtime/heap/fetcher.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstring>
#include <new>
#include <utility>

#include "base/pause_point.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kRememberedFailures = 64;
// It is four times as long for each restart, so that a slow host is not made slower.
constexpr Duration kAgeToRestart = std::chrono::microseconds(100);
constexpr Duration kAgeToRestartInBulk = std::chrono::milliseconds(2);
// After so many, a passing stall is waited out, and only a stopped thread is a cause to restart.
constexpr int kMostRestartsForStalls = 3;
constexpr int kMostCountedRestarts = 6;

// Most keys are 8 bytes, like the last one.
void assign_key(std::string& to, std::string_view key) {
  if (key.size() == sizeof(std::uint64_t) && to.size() == key.size()) [[likely]] {
    std::memcpy(to.data(), key.data(), sizeof(std::uint64_t));
  } else {
    to.assign(key);
  }
}

// Call it with the slot locked. The two count as one miss.
[[gnu::cold]] void restart(Fetch& earlier, Fetch& next) {
  const int restarts = std::min(earlier.restarts + 1, kMostCountedRestarts);
  next.restarts.store(static_cast<std::uint8_t>(restarts), std::memory_order_relaxed);
  if (const FetchKind kind = earlier.counts_as(); kind != FetchKind::kRuledOut) next.kind = kind;
  next.wanted_since = earlier.wanted_since;
  earlier.was_restarted = true;
}

}  // namespace

Fetcher::Fetcher(CoreHeap& heap, Engine& engine)
    : heap_(heap), engine_(engine), store_(engine.store()), reader_(*this, heap.timeout()) {}

std::uint64_t Fetcher::content_for(const CoreSpace& space, std::string_view key,
                                   std::uint64_t hash) {
  const Index::Locked home(store_.index, hash);
  const Index::Slot* slot = find(home, space, key);
  return slot != nullptr ? slot->load() : 0;
}

bool Fetcher::is_being_read(std::uint64_t content) const {
  return Index::is_fetch(content) && engine_.fetches().at(Index::fetch_of(content)).is_being_read();
}

// Call it with the fetch's slot locked.
bool Fetcher::is_held_up(const Fetch& fetch, Instant now) {
  const int restarts = fetch.restarts.load(std::memory_order_relaxed);
  if (restarts == kLeftToRun) return false;
  const Duration age = (fetch.bulk ? kAgeToRestartInBulk : kAgeToRestart) * (1 << 2 * restarts);
  if (now < fetch.started + age) return false;
  return (restarts < kMostRestartsForStalls &&
          reader_.is_held_up(fetch.lane.load(std::memory_order_relaxed), now)) ||
         (now >= fetch.started + client::Reader::kStoppedTime && reader_.has_stopped_thread(now));
}

Index::Slot* Fetcher::find(const Index::Locked& home, const CoreSpace& space,
                           std::string_view key) {
  return home.find([&](std::uint64_t content) {
    if (!Index::is_fetch(content)) return space.is_entry_of(*store_.index.entry_of(content), key);
    const Fetch& fetch = engine_.fetches().at(Index::fetch_of(content));
    return fetch.space == &space && fetch.key == key;
  });
}

Fetcher::Outcome Fetcher::start(CoreSpace& space, const Wanted& object, Access access,
                                client::LaneIndex lane, Instant now) {
  Start only{.lane = lane};
  start_all(space, {&object, 1}, {&only, 1}, access, now);
  return only.outcome;
}

void Fetcher::prepare(Fetch& fetch, CoreSpace& space, const Wanted& object, const Way& way,
                      Instant now) {
  fetch.claimed.store(false, std::memory_order_relaxed);
  fetch.retries.store(0, std::memory_order_relaxed);
  fetch.restarts.store(0, std::memory_order_relaxed);
  fetch.lane.store(way.lane, std::memory_order_relaxed);
  fetch.inbox = static_cast<std::uint8_t>(way.thread_number);
  fetch.bulk = way.access == Access::kOnce;
  fetch.hold.store(way.hold, std::memory_order_relaxed);
  fetch.follows_pointers = false;
  fetch.container = space.id();
  fetch.hash = object.hash;
  fetch.started = fetch.wanted_since = now;
  fetch.was_restarted = false;
  assign_key(fetch.key, object.key);
  fetch.space = &space;
  fetch.most_bytes = static_cast<std::uint32_t>(std::min(object.most_bytes, kMaxObjectBytes));
  fetch.luck = Admission::luck_of(object.hash);
  const bool is_ahead = object.is_ahead || object.is_neighbour || object.was_hot;
  fetch.kind.store(is_ahead ? FetchKind::kPrefetch : FetchKind::kDemand, std::memory_order_relaxed);
}

// While a drop is unsaved, the pool has only objects that are gone.
bool Fetcher::is_ruled_out(Fetch& fetch) {
  const CoreSpace& space = *fetch.space;
  const bool is_absent = store_.evicted.rules_out(store_.record_of(space.index()), fetch.hash) ||
                         space.drop_gate().unsaved_drops() != 0;
  if (!is_absent || heap_.outbox().has_failed()) return false;
  fetch.kind.store(FetchKind::kRuledOut, std::memory_order_relaxed);
  return true;
}

// A locked instruction waits for every earlier store, so each step is taken for all of them.
void Fetcher::start_all(CoreSpace& space, std::span<const Wanted> objects, std::span<Start> starts,
                        Access access, Instant now) {
  PinTable& pins = Scheduler::pins();
  const std::uint32_t thread = pins.thread().thread_number();
  const bool follows = access != Access::kOnce && follower_.follows_in(space);
  bool is_any_free = true;
  for (std::size_t i = 0; i < objects.size(); ++i) {
    starts[i].outcome = Outcome::kNoFetchFree;
    starts[i].fetch = nullptr;
    if (!is_any_free) continue;
    // Guesses can pile up in a shard that does not answer, since nobody waits for them.
    starts[i].fetch =
        engine_.fetches().try_take(thread, objects[i].is_guess() ? nullptr : &reserve_);
    is_any_free = starts[i].fetch != nullptr;
  }
  for (std::size_t i = 0; i < objects.size(); ++i) {
    Fetch* const fetch = starts[i].fetch;
    if (fetch == nullptr) continue;
    prepare(*fetch, space, objects[i], {Hold::kShared, starts[i].lane, thread, access}, now);
    fetch->follows_pointers = follows && objects[i].is_used_soon();
  }

  std::int64_t claimed = 0;
  std::uint64_t missed = 0;
  for (Start& start : starts) {
    if (start.fetch == nullptr) continue;
    claim_slot(space, start, now);
    if (start.outcome == Outcome::kPresent || start.fetch == nullptr) continue;
    ++claimed;
    if (is_ruled_out(*start.fetch)) {
      start.outcome = Outcome::kAbsent;
    } else {
      start.outcome == Outcome::kStarted ? void(++missed) : void(++restarted_);
    }
  }
  for (std::size_t i = 1; i < objects.size() && objects[i].is_neighbour; ++i) {
    if (starts[0].outcome != Outcome::kStarted || starts[i].outcome != Outcome::kStarted) continue;
    starts[i].fetch->leavings = starts[0].fetch->leavings;
    starts[i].fetch->luck = starts[0].fetch->luck;
  }
  for (std::size_t i = 0; i < objects.size() && objects[i].was_hot; ++i) {
    if (starts[i].outcome == Outcome::kStarted) starts[i].fetch->leavings = Ghosts::kMostLeavings;
  }
  Counters& counters = space.counters(pins);
  counters.references += claimed;
  counters.misses.fetch_add(missed, std::memory_order_relaxed);
  std::array<client::Read*, kStartsAtOnce> reads;  // NOLINT(*-member-init)
  std::size_t count = 0;
  for (Start& start : starts) {
    if (start.outcome == Outcome::kStarted || start.outcome == Outcome::kRestarted) {
      reads[count++] = start.fetch;
    } else if (start.outcome == Outcome::kAbsent) {
      answered(std::array{client::Answer{start.fetch, false, {}}}, now);
      std::exchange(start.fetch, nullptr)->release();
    }
  }
  reader_.enqueue(std::span(reads).first(count));
  engine_.grow_index_if_crowded();
}

[[gnu::always_inline]] inline void Fetcher::claim_slot(CoreSpace& space, Start& start,
                                                       Instant now) try {
  pause_point("fetch.claiming");
  Fetch& fetch = *start.fetch;
  const std::uint64_t content = engine_.fetches().content_of(fetch);
  start.generation = fetch.end.generation();
  start.outcome = Outcome::kStarted;
  for (;; engine_.grow_index(true)) {
    Index::Locked home(store_.index, fetch.hash);
    fetch.leavings = static_cast<std::uint8_t>(home.ghosts().leavings_of(fetch.hash));
    Index::Slot* slot = find(home, space, fetch.key);
    if (slot == nullptr) [[likely]] {
      if (home.insert(content)) return;
      continue;
    }
    Fetch* earlier =
        Index::is_fetch(*slot) ? &engine_.fetches().at(Index::fetch_of(*slot)) : nullptr;
    if (earlier != nullptr) {
      const bool is_displaced = earlier->try_change_own_to(Hold::kLost);
      if (is_displaced || (earlier->is_for_anyone() && is_held_up(*earlier, now))) {
        if (!is_displaced) {
          start.outcome = Outcome::kRestarted;
          restart(*earlier, fetch);
        }
        slot->store(content);
        return earlier->end.announce();
      }
      start.generation = earlier->end.generation();
    }
    fetch.release();
    start.fetch = earlier;
    start.outcome = Outcome::kPresent;
    return;
  }
} catch (const std::bad_alloc&) {
  // The index could not grow. Those that have their slots must still be sent.
  std::exchange(start.fetch, nullptr)->release();
  start.outcome = Outcome::kNoFetchFree;
}

bool Fetcher::insert_over_fetch(const CoreSpace& space, Entry& entry, std::uint64_t hash) {
  const std::uint64_t content = store_.index.content_of(entry, hash);
  engine_.grow_index_if_crowded();
  while (true) {
    {
      Index::Locked home(store_.index, hash);
      if (!space.admits(entry)) return false;
      if (Index::Slot* slot = find(home, space, entry.key())) {
        if (!Index::is_fetch(*slot)) return false;
        Fetch& fetch = engine_.fetches().at(Index::fetch_of(*slot));
        if (!fetch.try_change_own_to(Hold::kLost) && fetch.is_being_read()) return false;
        slot->store(content);
        fetch.end.announce();
        return true;
      }
      if (home.insert(content)) return true;
    }
    absl::Cleanup discard = [&] { Store::discard(entry); };
    engine_.grow_index(true);
    std::move(discard).Cancel();
  }
}

void Fetcher::fail(Fetch& fetch, std::exception_ptr error) {
  {
    const std::lock_guard lock(mutex_);
    if (recent_failures_.size() == kRememberedFailures) recent_failures_.pop_front();
    recent_failures_.push_back({++failure_serial_, fetch.hash, std::move(error)});
  }
  withdraw(fetch);
}

void Fetcher::withdraw(Fetch& fetch) {
  {
    Index::Locked home(store_.index, fetch.hash);
    if (Index::Slot* slot = home.find_content(engine_.fetches().content_of(fetch))) {
      home.erase(*slot);
    }
  }
  fetch.space->count_references(-1);
  fetch.end.announce();
  fetch.release();
}

// A waiter whose failure is no longer remembered just tries again, and meets it afresh.
void Fetcher::throw_if_failed(std::uint64_t hash, std::uint64_t after_serial) {
  heap_.check_owned();
  const std::lock_guard lock(mutex_);
  for (const Failure& failure : recent_failures_) {
    if (failure.serial > after_serial && failure.hash == hash)
      std::rethrow_exception(failure.error);
  }
}

void Fetcher::corrupt(protocol::ServerId server, const client::Read& read) {
  if (!stopped_) heap_.session().report_corrupt(server, read.container, read.key);
}

void Fetcher::silent(protocol::ServerId server, client::PathFault fault) {
  if (stopped_) return;
  if (fault == client::PathFault::kNotKnown) return heap_.session().report_silent(server);
  heap_.session().report_bad_path(server, fault == client::PathFault::kLosesLargeDatagrams);
  engine_.background().keep_awake(heap_);  // To go on trying the path, though misses may stop.
}

void Fetcher::set_routes(const client::ReadRoutes& routes) {
  if (!stopped_) reader_.set_routes(routes);
}

void Fetcher::stop() {
  stopped_ = true;
  reader_.set_routes({});
}

}  // namespace farheap::runtime
