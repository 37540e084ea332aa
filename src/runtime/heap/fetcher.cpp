#include "runtime/heap/fetcher.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <new>
#include <utility>

#include "base/pause_point.hpp"
#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/heap/upkeep.hpp"
#include "runtime/interface/traces.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kRememberedFailures = 64;
constexpr Duration kWaitForWholeBatch = std::chrono::microseconds(150);
constexpr Duration kLongestTurnOfTasks = std::chrono::microseconds(16);
// It is four times as long for each restart, so that a slow host is not made slower.
constexpr Duration kAgeToRestart = std::chrono::microseconds(100);
constexpr Duration kAgeToRestartInBulk = std::chrono::milliseconds(2);
constexpr Duration kLongestWaitToRestart = std::chrono::milliseconds(5);

// Most keys are 8 bytes, like the last one.
void assign_key(std::string& to, std::string_view key) {
  if (key.size() == sizeof(std::uint64_t) && to.size() == key.size()) [[likely]] {
    std::memcpy(to.data(), key.data(), sizeof(std::uint64_t));
  } else {
    to.assign(key);
  }
}

}  // namespace

Fetcher::Fetcher(CoreHeap& heap, Engine& engine)
    : heap_(heap), engine_(engine), store_(engine.store()), reader_(*this, heap.timeout()) {
  for (client::LaneIndex lane = 0; lane <= client::kFirstKeptLane; ++lane) {
    lane_pollers_[lane].fetcher = this;
    lane_pollers_[lane].lane = lane;
  }
}

// A heap that seldom misses has nothing to gather.
client::Pace Fetcher::pace_at(Instant now) const {
  client::Pace pace = Scheduler::of_this_thread().pace(now);
  pace.takes_turns =
      pace.takes_turns && !reader_.seldom_misses() && !engine_.background().is_this_thread();
  return pace;
}

client::LaneIndex Fetcher::kept_lane_for(std::uint64_t hash, std::uint32_t thread_number) const {
  const PartitionIndex sender = heap_.deal().sender_for(heap_.deal().of_hash(hash));
  return reader_.choose_kept_lane(thread_number, Roster::last_view().usual_keepers[sender]);
}

void Fetcher::expect_start(std::uint64_t hash) const {
  store_.index.prefetch_change(hash);
  const std::uint32_t thread = Scheduler::pins().thread().thread_number();
  reader_.expect(hash, thread,
                 Scheduler::of_this_thread().takes_turns() ? kept_lane_for(hash, thread)
                                                           : client::kCommonLane);
}

bool Fetcher::start_and_send(CoreSpace& space, std::span<const Wanted> objects, Access access,
                             Instant now, client::Pace pace) {
  PinTable& pins = Scheduler::pins();
  pins.lookahead().clear();
  const std::uint32_t thread = pins.thread().thread_number();
  const bool is_for_keepers = pace.takes_turns && access != Access::kOnce;
  if (is_for_keepers) engine_.roster().attend(thread, now);
  const client::LaneIndex lane = is_for_keepers || access == Access::kOnce
                                     ? client::kCommonLane
                                     : reader_.choose_lane(thread, pace, now);
  bool all_started = true;
  std::uint64_t sent = 0;
  while (all_started && !objects.empty()) {
    const std::span some = objects.first(std::min(objects.size(), kStartsAtOnce));
    std::array<Start, kStartsAtOnce> starts;  // NOLINT(*-member-init)
    for (std::size_t i = 0; i < some.size(); ++i)
      starts[i].lane = is_for_keepers ? kept_lane_for(some[i].hash, thread) : lane;
    start_all(space, some, std::span(starts).first(some.size()), access, now);
    for (std::size_t i = 0; i < some.size(); ++i) {
      const auto& [its_lane, outcome, generation, fetch] = starts[i];
      all_started &= outcome != Outcome::kNoFetchFree;
      sent += outcome == Outcome::kStarted ? 1 : 0;
      if (outcome != Outcome::kPresent && fetch != nullptr)
        pins.lookahead().add(engine_.fetches().id(),
                             {some[i].hash, &fetch->end, generation, its_lane});
    }
    objects = objects.subspan(some.size());
  }
  if (!is_for_keepers) reader_.send_ready(now, pace, lane);
  if (pins.traces().any() && sent != 0) [[unlikely]]
    pins.traces().add(space.name(), {.round_trips = 1, .objects = sent});
  return all_started;
}

void Fetcher::prefetch(CoreSpace& space, std::span<const Wanted> objects, Access access) {
  const Instant now = Clock::now();
  if (!objects.empty()) note_miss(space, objects.front().hash, now);
  const client::Pace pace = pace_at(now);
  start_and_send(space, objects, access, now, pace);
  engine_.background().keep_awake(heap_);
  if (!pace.takes_turns || access == Access::kOnce) heap_.help(now, Helper::kBusy);
}

void Fetcher::start_in_turn(CoreSpace& space, std::span<const Wanted> objects, const Turn& turn,
                            client::LaneIndex lane, std::span<Watch> watches) {
  for (std::size_t first = 0; first < objects.size(); first += kStartsAtOnce) {
    const std::span some = objects.subspan(first, std::min(objects.size() - first, kStartsAtOnce));
    std::array<Start, kStartsAtOnce> starts;  // NOLINT(*-member-init)
    for (std::size_t i = 0; i < some.size(); ++i) starts[i].lane = lane;
    reader_.expect(some.front().hash, turn.thread_number, lane);
    start_all(space, some, std::span(starts).first(some.size()), Access::kNormal, turn.now);
    for (std::size_t i = 0; i < some.size(); ++i) {
      const Fetch* fetch = starts[i].fetch;
      watches[first + i] =
          fetch != nullptr ? Watch{&fetch->end.word(), starts[i].generation} : Watch{};
    }
  }
  engine_.background().keep_awake(heap_);  // This may be the thread's last turn.
}

// The fetches that it has joined may be in any lane.
bool Fetcher::exchange(const Turn& turn, client::LaneIndex lane, Duration gather_time) {
  retry_kept(turn.now);
  const client::Pace pace{gather_time, !turn.is_idle};
  return client::is_kept(lane) ? reader_.exchange(turn.thread_number, turn.now, pace).replied
                               : reader_.poll_lane(client::kFirstKeptLane, turn.now, pace).replied;
}

// The round of a busy thread with tasks is a turn.
client::Polled Fetcher::poll_lane(client::LaneIndex lane, Instant now, client::Pace pace) {
  retry_kept(now);
  if (!client::is_kept(lane) || !pace.takes_turns || engine_.background().is_this_thread()) {
    return reader_.poll_lane(lane, now, pace);
  }
  const std::uint32_t thread = Scheduler::pins().thread().thread_number();
  const Roster::View& view = engine_.roster().attend(thread, now);
  client::Polled polled = reader_.exchange(thread, now, pace);
  if (polled.replied || polled.sent) now = Clock::now();
  polled.again_at = std::min(polled.again_at, now + kLongestTurnOfTasks);
  do_upkeep(heap_, {now, thread, view.kept | view.stood_in_for, !pace.is_busy && !polled.replied});
  return polled;
}

void Fetcher::note_miss(CoreSpace& space, std::uint64_t hash, Instant now) {
  if (!reader_.note_miss(hash, now)) return;
  PinTable& pins = Scheduler::pins();
  engine_.fetches().expect_take(pins.thread().thread_number());
  prefetch_for_write(&store_.record_of(space.index()));
  prefetch_for_write(&space.counters(pins));
}

void Fetcher::await(CoreSpace& space, std::string_view key, std::uint64_t hash, Access access,
                    std::optional<Patience>& patience, Instant latest) {
  const TracedWait traced(space);
  const Instant now = Clock::now();
  if (!patience) {
    note_miss(space, hash, now);
    patience = heap_.patience(now);
  }
  patience->look(now);
  if (patience->is_spent()) {
    Caller::current().check_not_cut_short();
    engine_.throw_if_pinned();
    heap_.throw_unavailable();
  }
  const Instant deadline = std::min(patience->next_look(), latest);
  const std::uint64_t failures_before = failure_serial_.load();

  // `peek` compares only a part of the hash, so it may give another heap's fetch.
  std::uint64_t content =
      Index::is_fetch(store_.index.peek(hash)) ? content_for(space, key, hash) : 0;
  const auto fetch_of = [this](std::uint64_t slot) {
    return Index::is_fetch(slot) ? &engine_.fetches().at(Index::fetch_of(slot)) : nullptr;
  };
  const bool joins = Index::is_fetch(content) && fetch_of(content)->is_for_anyone();
  if (!joins) {
    const client::Pace pace = pace_at(now);
    const bool started = start_and_send(space, std::array{Wanted{key, hash}}, access, now, pace);
    if (!pace.takes_turns) heap_.help(now, Helper::kBusy);
    if (!started) {
      const auto retry = [&] {
        return start(space, {key, hash}, access, client::kCommonLane, Clock::now()) !=
               Outcome::kNoFetchFree;
      };
      wait({retry, this, deadline, &heap_});
    }
    content = content_for(space, key, hash);
  }
  if (!joins && is_being_read(content)) {
    wait_for_reader(hash, content, latest);
    return patience.reset();
  }
  const auto restart = [&](client::LaneIndex lane, Instant at) {
    return (joins || at != now) && try_restart(space, {key, hash}, access, lane, at);
  };
  if (Index::is_fetch(content)) wait_for_fetch(hash, content, now, deadline, restart);
  if (failure_serial_.load() != failures_before) throw_if_failed(hash, failures_before);
}

std::uint64_t Fetcher::content_for(const CoreSpace& space, std::string_view key,
                                   std::uint64_t hash) {
  const Index::Locked home(store_.index, hash);
  const Index::Slot* slot = find(home, space, key);
  return slot != nullptr ? slot->load() : 0;
}

bool Fetcher::is_being_read(std::uint64_t content) const {
  return Index::is_fetch(content) && engine_.fetches().at(Index::fetch_of(content)).is_being_read();
}

void Fetcher::await_reader(const CoreSpace& space, std::string_view key, std::uint64_t hash) {
  const std::uint64_t content = content_for(space, key, hash);
  if (is_being_read(content)) wait_for_reader(hash, content, Instant::max());
}

void Fetcher::wait_for_reader(std::uint64_t hash, std::uint64_t content, Instant latest) {
  const auto has_ended = [&] {
    return !is_being_read(content) || !store_.index.contains(hash, content);
  };
  pause_point("reading.awaited");
  for (Patience patience(std::max(heap_.timeout(), kLeastPatienceForGuard), Clock::now());
       !wait({.ready = has_ended, .deadline = std::min(patience.next_look(), latest)});) {
    const Instant now = Clock::now();
    if (now >= latest) return;
    patience.look(now);
    if (patience.is_spent()) {
      throw Unavailable(fmt::format("a pipeline's visitor has kept this object for {}",
                                    format_duration(patience.waited())));
    }
  }
}

// Call it with the fetch's slot locked.
bool Fetcher::is_held_up(const Fetch& fetch, Instant now) {
  const int restarts = fetch.restarts.load(std::memory_order_relaxed);
  const Duration age = (fetch.bulk ? kAgeToRestartInBulk : kAgeToRestart) * (1 << 2 * restarts);
  return restarts < kMostRestarts && now >= fetch.started + age &&
         reader_.is_held_up(fetch.lane.load(std::memory_order_relaxed), now);
}

// If `lane` is held up, it starts the fetch again in one of this thread's own.
bool Fetcher::try_restart(CoreSpace& space, const Wanted& object, Access access,
                          client::LaneIndex lane, Instant now) {
  if (!reader_.is_held_up(lane, now)) return false;
  const std::uint32_t thread = Scheduler::pins().thread().thread_number();
  const bool takes_turns = pace_at(now).takes_turns;
  const auto lane_of = takes_turns ? client::kept_lane_of : client::private_lane_of;
  const client::LaneIndex spare = lane_of(lane_of(thread) == lane ? thread + 1 : thread);
  const Outcome outcome = start(space, object, access, spare, now);
  if (outcome == Outcome::kNoFetchFree || outcome == Outcome::kPresent) return false;
  if (!takes_turns) reader_.send_ready(now, {}, spare);
  engine_.background().keep_awake(heap_);
  return true;
}

void Fetcher::wait_for_fetch(std::uint64_t hash, std::uint64_t content, Instant now,
                             Instant deadline,
                             FunctionRef<bool(client::LaneIndex, Instant)> restart) {
  const Fetch& fetch = engine_.fetches().at(Index::fetch_of(content));
  const std::uint32_t generation = fetch.end.generation();
  const client::LaneIndex lane = fetch.lane.load(std::memory_order_relaxed);
  if (!fetch.is_for_anyone() || !store_.index.contains(hash, content) || restart(lane, now)) {
    return;
  }
  const std::span upcoming = Scheduler::pins().lookahead().from(engine_.fetches().id(), hash);
  // A busy thread does best to come back to a task once, when all that it asked for is there.
  if (upcoming.size() > 1 && Scheduler::of_this_thread().has_other_tasks()) {
    wait_for_all(upcoming, std::min(deadline, now + kWaitForWholeBatch));
  }
  const std::array own{Lookahead::Fetching{hash, &fetch.end, generation, lane}};
  for (Duration step = kWaitForWholeBatch;; step *= 3) {
    wait_for_all(own, step < kLongestWaitToRestart ? std::min(deadline, now + step) : deadline);
    if (own.front().has_ended()) return;
    now = Clock::now();
    // A waiter polls for itself, so the background thread is needed only once it gives up.
    if (now >= deadline || Caller::current().is_cut_short())
      return engine_.background().keep_awake(heap_);
    if (restart(lane, now)) return;
  }
}

void Fetcher::await_prefetched() {
  if (!Scheduler::of_this_thread().has_other_tasks()) return;
  wait_for_all(Scheduler::pins().lookahead().all(engine_.fetches().id()),
               Clock::now() + kWaitForWholeBatch);
}

void Fetcher::wait_for_all(std::span<const Lookahead::Fetching> fetches, Instant deadline) {
  if (fetches.empty()) return;
  Watch watch;
  const auto all_ended = [&] {
    for (const Lookahead::Fetching& each : fetches) prefetch_for_read(each.end);
    for (; !fetches.empty() && fetches.front().has_ended(); fetches = fetches.subspan(1)) {
      warm(fetches.front());
    }
    if (!fetches.empty()) watch = {&fetches.front().end->word(), fetches.front().generation};
    return fetches.empty();
  };
  wait({all_ended, &lane_pollers_[std::min(fetches.front().lane, client::kFirstKeptLane)], deadline,
        &heap_, &watch, &engine_.fetches().board()});
}

// Another core has probably installed it.
void Fetcher::warm(const Lookahead::Fetching& arrival) const {
  const Whereabouts whereabouts = arrival.end->whereabouts();
  if (whereabouts.entry == nullptr) return;
  store_.index.prefetch(arrival.hash);
  whereabouts.prefetch(true);
  store_.dirty.prefetch(*whereabouts.entry);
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

void Fetcher::prepare(Fetch& fetch, CoreSpace& space, const Wanted& object, client::LaneIndex lane,
                      Instant now) {
  fetch.claimed.store(false, std::memory_order_relaxed);
  fetch.retries.store(0, std::memory_order_relaxed);
  fetch.restarts.store(0, std::memory_order_relaxed);
  fetch.lane.store(lane, std::memory_order_relaxed);
  fetch.hold.store(Hold::kShared, std::memory_order_relaxed);
  fetch.container = space.id();
  fetch.hash = object.hash;
  fetch.started = now;
  assign_key(fetch.key, object.key);
  fetch.space = &space;
  fetch.most_bytes = static_cast<std::uint32_t>(std::min(object.most_bytes, kMaxObjectBytes));
  fetch.luck = Admission::luck_of(object.hash);
  const bool is_ahead = object.is_ahead || object.is_neighbour || object.was_hot;
  fetch.kind = is_ahead ? FetchKind::kPrefetch : FetchKind::kDemand;
}

bool Fetcher::is_ruled_out(Fetch& fetch) {
  if (!store_.evicted.rules_out(store_.record_of(fetch.space->index()), fetch.hash) ||
      heap_.outbox().has_failed()) {
    return false;
  }
  fetch.kind = FetchKind::kRuledOut;
  return true;
}

// A locked instruction waits for every earlier store, so each step is taken for all of them.
void Fetcher::start_all(CoreSpace& space, std::span<const Wanted> objects, std::span<Start> starts,
                        Access access, Instant now) {
  PinTable& pins = Scheduler::pins();
  const std::uint32_t thread = pins.thread().thread_number();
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
    prepare(*fetch, space, objects[i], starts[i].lane, now);
    fetch->inbox = static_cast<std::uint8_t>(thread);
    fetch->bulk = access == Access::kOnce;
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
          fetch.restarts.store(earlier->restarts + 1, std::memory_order_relaxed);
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
