#include "runtime/heap/fetcher.hpp"

#include <algorithm>
#include <utility>

#include "base/pause_point.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kRememberedFailures = 64;
constexpr Duration kWaitForWholeBatch = std::chrono::microseconds(150);

}  // namespace

Fetcher::Fetcher(CoreHeap& heap, Engine& engine)
    : heap_(heap), engine_(engine), store_(engine.store()) {
  for (client::LaneIndex lane = 0; lane < client::kLanes; ++lane) {
    lane_pollers_[lane].fetcher = this;
    lane_pollers_[lane].lane = lane;
  }
}

bool Fetcher::start_and_send(CoreSpace& space, std::span<const Wanted> objects, Access access,
                             Instant now) {
  PinTable& pins = Scheduler::pins();
  pins.lookahead().clear();
  const client::Pace pace = Scheduler::of_this_thread().pace(now);
  const client::LaneIndex lane =
      access == Access::kOnce ? client::kCommonLane
                              : reader_.choose_lane(pins.thread().thread_number(), pace, now);
  const bool all_started = std::ranges::all_of(objects, [&](const Wanted& object) {
    return start(space, object, access, lane, now) != Start::kNoFetchFree;
  });
  reader_.send_ready(now, pace, lane);
  return all_started;
}

void Fetcher::prefetch(CoreSpace& space, std::span<const Wanted> objects, Access access) {
  const Instant now = Clock::now();
  if (!objects.empty()) note_miss(space, objects.front().hash, now);
  start_and_send(space, objects, access, now);
  engine_.background().keep_awake(heap_);
  heap_.help(now, Helper::kBusy);
}

Watch Fetcher::start_in_turn(CoreSpace& space, const Wanted& object, const Turn& turn) {
  Scheduler::pins().lookahead().clear();
  start(space, object, Access::kNormal, client::kCommonLane, turn.now);
  const Index::Locked home(store_.index, object.hash);
  const Index::Slot* slot = find(home, space, object.key);
  if (slot == nullptr || !Index::is_fetch(*slot)) return {};
  const FetchEnd& end = engine_.fetches().at(Index::fetch_of(*slot)).end;
  return {&end.word(), end.generation()};
}

bool Fetcher::exchange(const Turn& turn) {
  retry_kept(turn.now);
  const client::Pace pace{.gather_time = client::Pace::kLongestGather, .is_busy = true};
  return reader_.poll_lane(client::kCommonLane, turn.now, pace).replied;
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
  const Instant now = Clock::now();
  if (!patience) {
    note_miss(space, hash, now);
    patience = heap_.patience(now);
  }
  patience->look(now);
  if (patience->is_spent()) {
    engine_.throw_if_pinned();
    heap_.throw_unavailable();
  }
  const Instant deadline = std::min(patience->next_look(), latest);
  const std::uint64_t failures_before = failure_serial_.load();

  std::uint64_t content = store_.index.peek(hash);
  if (!Index::is_fetch(content)) {
    const bool started = start_and_send(space, std::array{Wanted{key, hash}}, access, now);
    heap_.help(now, Helper::kBusy);
    if (!started) {
      const auto retry = [&] {
        return start(space, {key, hash}, access, client::kCommonLane, Clock::now()) !=
               Start::kNoFetchFree;
      };
      wait({retry, this, deadline, &heap_});
    }
    const Index::Locked home(store_.index, hash);
    const Index::Slot* slot = find(home, space, key);
    content = slot != nullptr ? slot->load() : 0;
  }
  if (Index::is_fetch(content)) wait_for_fetch(hash, content, now, deadline);
  if (failure_serial_.load() != failures_before) throw_if_failed(hash, failures_before);
}

void Fetcher::wait_for_fetch(std::uint64_t hash, std::uint64_t content, Instant now,
                             Instant deadline) {
  const Fetch& fetch = engine_.fetches().at(Index::fetch_of(content));
  const std::uint32_t generation = fetch.end.generation();
  const client::LaneIndex lane = fetch.lane.load(std::memory_order_relaxed);
  if (!store_.index.contains(hash, content)) return;
  const std::span upcoming = Scheduler::pins().lookahead().from(engine_.fetches().id(), hash);
  // A busy thread does best to come back to a task once, when all that it asked for is there.
  if (upcoming.size() > 1 && Scheduler::of_this_thread().has_other_tasks()) {
    wait_for_all(upcoming, std::min(deadline, now + kWaitForWholeBatch));
  }
  wait_for_all(std::array{Lookahead::Fetching{hash, &fetch.end, generation, lane}}, deadline);
  // A waiter polls for itself, so the background thread is needed only once it gives up.
  if (!fetch.end.has_come_since(generation)) engine_.background().keep_awake(heap_);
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
  wait({all_ended, &lane_pollers_[fetches.front().lane], deadline, &heap_, &watch,
        &engine_.fetches().board()});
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

Fetcher::Start Fetcher::start(CoreSpace& space, const Wanted& object, Access access,
                              client::LaneIndex lane, Instant now) {
  PinTable& pins = Scheduler::pins();
  Fetch* fetch = engine_.fetches().try_take(pins.thread().thread_number(), reserve_);
  if (fetch == nullptr) return Start::kNoFetchFree;
  fetch->claimed.store(false, std::memory_order_relaxed);
  fetch->retries.store(0, std::memory_order_relaxed);
  fetch->lane.store(lane, std::memory_order_relaxed);
  fetch->inbox = static_cast<std::uint8_t>(pins.thread().thread_number());
  fetch->bulk = access == Access::kOnce;
  fetch->container = space.id();
  fetch->hash = object.hash;
  fetch->started = now;
  fetch->key.assign(object.key);
  fetch->space = &space;
  fetch->most_bytes = object.most_bytes;
  fetch->queue = queue_for(object.hash, access);
  const std::uint32_t generation = fetch->end.generation();
  for (;; engine_.grow_index(true)) {
    Index::Locked home(store_.index, object.hash);
    if (find(home, space, object.key) != nullptr) {
      fetch->release();
      return Start::kPresent;
    }
    const std::uint32_t number = engine_.fetches().number_of(*fetch);
    if (home.insert(Index::content_of_fetch(number, object.hash))) break;
  }
  engine_.grow_index_if_crowded();
  space.count_references(1);
  if (store_.evicted.rules_out(store_.record_of(space.index()), object.hash) &&
      !heap_.outbox().has_failed()) {
    answered(std::array{client::Answer{fetch, false, {}}}, now);
    return Start::kStarted;
  }
  pins.lookahead().add(engine_.fetches().id(), {object.hash, &fetch->end, generation, lane});
  space.counters(pins).misses.fetch_add(1, std::memory_order_relaxed);
  fetch->references.store(2, std::memory_order_relaxed);  // The index's, and the reader's.
  reader_.enqueue(*fetch);
  return Start::kStarted;
}

bool Fetcher::insert_over_fetch(const CoreSpace& space, Entry& entry, std::uint64_t hash) {
  const std::uint64_t content = store_.index.content_of(entry, hash);
  engine_.grow_index_if_crowded();
  for (;; engine_.grow_index(true)) {
    Index::Locked home(store_.index, hash);
    if (!space.admits(entry)) return false;
    Index::Slot* slot = find(home, space, entry.key());
    if (slot == nullptr) {
      if (home.insert(content)) return true;
      continue;
    }
    if (!Index::is_fetch(*slot)) return false;
    engine_.fetches().at(Index::fetch_of(slot->exchange(content))).end.announce();
    return true;
  }
}

Queue Fetcher::queue_for(std::uint64_t hash, Access access) {
  if (access == Access::kOnce) return Queue::kOnce;
  return store_.index.take_ghost(hash) ? Queue::kMain : Queue::kProbation;
}

Allocation Fetcher::allocation_for(const Fetch& fetch, std::size_t value_bytes) {
  return {fetch.queue, Urgency::kReadMiss, fetch.space->index(), fetch.key, value_bytes};
}

void Fetcher::expect(const client::Read& read) {
  store_.index.prefetch_change(read.hash);
  prefetch_for_read(&static_cast<const Fetch&>(read).end);  // NOLINT(*-downcast)
}

void Fetcher::answered(std::span<const client::Answer> answers, Instant now) {
  absl::InlinedVector<Arrival, 32> arrivals;
  for (const auto& [read, exists, value] : answers) {
    Fetch& fetch = as_fetch(*read);
    pause_point("fetch.answered");
    if (Entry* entry = engine_.try_allocate(allocation_for(fetch, value.size()))) {
      arrivals.push_back(put_in_index(fetch, *entry, exists, value, now));
    } else {
      keep_until_room(fetch, exists, value, now);
    }
  }
  announce(arrivals);
}

void Fetcher::install(Fetch& fetch, Entry& entry, bool exists, std::string_view value,
                      Instant now) {
  announce(std::array{put_in_index(fetch, entry, exists, value, now)});
}

Fetcher::Arrival Fetcher::put_in_index(Fetch& fetch, Entry& entry, bool exists,
                                       std::string_view value, Instant now) {
  Counters& counters = fetch.space->counters(Scheduler::pins());
  add_unshared(counters.miss_ns, (now - fetch.started).count());
  heap_.hooks().see(fetch.container, fetch.key, value);
  value.copy(entry.value_data(), value.size());
  const Arrival arrival{&fetch, entry.whereabouts()};
  Index::Locked home(store_.index, fetch.hash);
  const std::uint32_t number = engine_.fetches().number_of(fetch);
  Index::Slot* slot = home.find_content(Index::content_of_fetch(number, fetch.hash));
  const CoreSpace& space = *fetch.space;
  if (slot != nullptr &&
      !(space.admits(entry) && space.drop_gate().admits_fetch_from(fetch.started))) [[unlikely]] {
    home.erase(*std::exchange(slot, nullptr));
  }
  if (slot != nullptr) {
    const std::uint64_t content = store_.index.content_of(entry, fetch.hash);
    if (exists) space.count_resident(counters, entry);
    entry.change_locked(State::kFresh | (exists ? 0 : State::kAbsent), State::kWriter);
    slot->store(content, std::memory_order_release);
  } else {
    Store::discard(entry);
    --counters.references;
  }
  return arrival;
}

// Waiters keep taking a fetch's line away, so all are written before any locked instruction.
void Fetcher::announce(std::span<const Arrival> arrivals) {
  for (const Arrival& arrival : arrivals) prefetch_for_write(&arrival.fetch->end);
  for (const auto& [fetch, whereabouts] : arrivals) {
    fetch->end.announce(whereabouts);
  }
  for (const Arrival& arrival : arrivals) arrival.fetch->release();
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
    const std::uint32_t number = engine_.fetches().number_of(fetch);
    if (Index::Slot* slot = home.find_content(Index::content_of_fetch(number, fetch.hash))) {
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
