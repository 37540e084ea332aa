#include "runtime/heap/misses.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <chrono>

#include "base/pause_point.hpp"
#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/heap/upkeep.hpp"
#include "runtime/interface/traces.hpp"

namespace farheap::runtime {
namespace {

constexpr Duration kWaitForWholeBatch = std::chrono::microseconds(150);
constexpr Duration kLongestTurnOfTasks = std::chrono::microseconds(16);

}  // namespace

Misses::Misses(CoreHeap& heap, Engine& engine, Fetcher& fetcher)
    : heap_(heap),
      engine_(engine),
      store_(engine.store()),
      fetcher_(fetcher),
      reader_(fetcher.reader()) {
  for (client::LaneIndex lane = 0; lane <= client::kFirstKeptLane; ++lane) {
    lane_pollers_[lane].misses = this;
    lane_pollers_[lane].lane = lane;
  }
}

// A heap that seldom misses has nothing to gather.
client::Pace Misses::pace_at(Instant now) const {
  client::Pace pace = Scheduler::of_this_thread().pace(now);
  pace.takes_turns =
      pace.takes_turns && !reader_.seldom_misses() && !engine_.background().is_this_thread();
  return pace;
}

client::LaneIndex Misses::kept_lane_for(std::uint64_t hash, std::uint32_t thread_number) const {
  const PartitionIndex sender = heap_.deal().sender_for(heap_.deal().of_hash(hash));
  return reader_.choose_kept_lane(thread_number, Roster::last_view().usual_keepers[sender]);
}

void Misses::expect_start(std::uint64_t hash) const {
  store_.index.prefetch_change(hash);
  const std::uint32_t thread = Scheduler::pins().thread().thread_number();
  reader_.expect(hash, thread,
                 Scheduler::of_this_thread().takes_turns() ? kept_lane_for(hash, thread)
                                                           : client::kCommonLane);
}

bool Misses::start_and_send(CoreSpace& space, std::span<const Wanted> objects, Access access,
                            Instant now, client::Pace pace) {
  PinTable& pins = Scheduler::pins();
  pins.lookahead().clear();
  if (access != Access::kOnce) Scheduler::of_this_thread().note_misses(objects.size());
  const std::uint32_t thread = pins.thread().thread_number();
  const bool is_for_keepers = pace.takes_turns && access != Access::kOnce;
  if (is_for_keepers) engine_.roster().attend(thread, now);
  const client::LaneIndex lane = is_for_keepers || access == Access::kOnce
                                     ? client::kCommonLane
                                     : reader_.choose_lane(thread, pace, now);
  bool all_started = true;
  std::uint64_t sent = 0;
  while (all_started && !objects.empty()) {
    const std::span some = objects.first(std::min(objects.size(), Fetcher::kStartsAtOnce));
    std::array<Start, Fetcher::kStartsAtOnce> starts;  // NOLINT(*-member-init)
    for (std::size_t i = 0; i < some.size(); ++i)
      starts[i].lane = is_for_keepers ? kept_lane_for(some[i].hash, thread) : lane;
    fetcher_.start_all(space, some, std::span(starts).first(some.size()), access, now);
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

void Misses::prefetch(CoreSpace& space, std::span<const Wanted> objects, Access access) {
  const Instant now = Clock::now();
  if (!objects.empty()) note_miss(space, objects.front().hash, now);
  const client::Pace pace = pace_at(now);
  start_and_send(space, objects, access, now, pace);
  engine_.background().keep_awake(heap_);
  if (!pace.takes_turns || access == Access::kOnce) heap_.help(now, Helper::kBusy);
}

void Misses::start_in_turn(CoreSpace& space, std::span<const Wanted> objects, const Turn& turn,
                           client::LaneIndex lane, std::span<Watch> watches) {
  for (std::size_t first = 0; first < objects.size(); first += Fetcher::kStartsAtOnce) {
    const std::span some =
        objects.subspan(first, std::min(objects.size() - first, Fetcher::kStartsAtOnce));
    std::array<Start, Fetcher::kStartsAtOnce> starts;  // NOLINT(*-member-init)
    for (std::size_t i = 0; i < some.size(); ++i) starts[i].lane = lane;
    reader_.expect(some.front().hash, turn.thread_number, lane);
    fetcher_.start_all(space, some, std::span(starts).first(some.size()), Access::kNormal,
                       turn.now);
    for (std::size_t i = 0; i < some.size(); ++i) {
      const Fetch* fetch = starts[i].fetch;
      watches[first + i] =
          fetch != nullptr ? Watch{&fetch->end.word(), starts[i].generation} : Watch{};
    }
  }
  engine_.background().keep_awake(heap_);  // This may be the thread's last turn.
}

// The fetches that it has joined may be in any lane.
bool Misses::exchange(const Turn& turn, client::LaneIndex lane, Duration gather_time) {
  fetcher_.retry_kept(turn.now);
  const client::Pace pace{gather_time, !turn.is_idle};
  return client::is_kept(lane) ? reader_.exchange(turn.thread_number, turn.now, pace).replied
                               : reader_.poll_lane(client::kFirstKeptLane, turn.now, pace).replied;
}

// The round of a busy thread with tasks is a turn.
client::Polled Misses::poll_lane(client::LaneIndex lane, Instant now, client::Pace pace) {
  fetcher_.retry_kept(now);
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

void Misses::note_miss(CoreSpace& space, std::uint64_t hash, Instant now) {
  if (!reader_.note_miss(hash, now)) return;
  PinTable& pins = Scheduler::pins();
  engine_.fetches().expect_take(pins.thread().thread_number());
  prefetch_for_write(&store_.record_of(space.index()));
  prefetch_for_write(&space.counters(pins));
}

void Misses::await(CoreSpace& space, std::string_view key, std::uint64_t hash, Access access,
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
  const std::uint64_t failures_before = fetcher_.failures();

  // `peek` compares only a part of the hash, so it may give another heap's fetch.
  std::uint64_t content =
      Index::is_fetch(store_.index.peek(hash)) ? fetcher_.content_for(space, key, hash) : 0;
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
        return fetcher_.start(space, {key, hash}, access, client::kCommonLane, Clock::now()) !=
               Outcome::kNoFetchFree;
      };
      wait({retry, this, deadline, &heap_});
    }
    content = fetcher_.content_for(space, key, hash);
  }
  if (!joins && fetcher_.is_being_read(content)) {
    wait_for_reader(hash, content, latest);
    return patience.reset();
  }
  const auto restart = [&](client::LaneIndex lane, Instant at) {
    if (!joins && at == now) return false;
    const bool is_late = patience->waited() + (at - now) >= client::Reader::kStoppedTime;
    const bool is_held_up =
        reader_.is_held_up(lane, at) || (is_late && reader_.has_stopped_thread(at));
    return is_held_up && try_restart(space, {key, hash}, access, lane, at);
  };
  if (Index::is_fetch(content)) wait_for_fetch(hash, content, now, deadline, restart);
  if (fetcher_.failures() != failures_before) fetcher_.throw_if_failed(hash, failures_before);
}

void Misses::await_reader(const CoreSpace& space, std::string_view key, std::uint64_t hash) {
  const std::uint64_t content = fetcher_.content_for(space, key, hash);
  if (fetcher_.is_being_read(content)) wait_for_reader(hash, content, Instant::max());
}

void Misses::wait_for_reader(std::uint64_t hash, std::uint64_t content, Instant latest) {
  const auto has_ended = [&] {
    return !fetcher_.is_being_read(content) || !store_.index.contains(hash, content);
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

// Starts the fetch again, in a lane of this thread's own that is not `lane`.
bool Misses::try_restart(CoreSpace& space, const Wanted& object, Access access,
                         client::LaneIndex lane, Instant now) {
  const std::uint32_t thread = Scheduler::pins().thread().thread_number();
  const bool takes_turns = pace_at(now).takes_turns;
  const auto lane_of = takes_turns ? client::kept_lane_of : client::private_lane_of;
  const client::LaneIndex spare = lane_of(lane_of(thread) == lane ? thread + 1 : thread);
  const Outcome outcome = fetcher_.start(space, object, access, spare, now);
  if (outcome == Outcome::kNoFetchFree || outcome == Outcome::kPresent) return false;
  if (!takes_turns) reader_.send_ready(now, {}, spare);
  engine_.background().keep_awake(heap_);
  return true;
}

void Misses::wait_for_fetch(std::uint64_t hash, std::uint64_t content, Instant now,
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
    wait_for_all(own, std::min(deadline, now + step));
    if (own.front().has_ended()) return;
    now = Clock::now();
    // A waiter polls for itself, so the background thread is needed only once it gives up.
    if (now >= deadline || Caller::current().is_cut_short())
      return engine_.background().keep_awake(heap_);
    if (restart(lane, now)) return;
  }
}

void Misses::await_prefetched() {
  if (!Scheduler::of_this_thread().has_other_tasks()) return;
  wait_for_all(Scheduler::pins().lookahead().all(engine_.fetches().id()),
               Clock::now() + kWaitForWholeBatch);
}

void Misses::wait_for_all(std::span<const Lookahead::Fetching> fetches, Instant deadline) {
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
void Misses::warm(const Lookahead::Fetching& arrival) const {
  const Whereabouts whereabouts = arrival.end->whereabouts();
  if (whereabouts.entry == nullptr) return;
  store_.index.prefetch(arrival.hash);
  whereabouts.prefetch(true);
  store_.dirty.prefetch(*whereabouts.entry);
}

}  // namespace farheap::runtime
