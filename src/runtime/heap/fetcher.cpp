#include "runtime/heap/fetcher.hpp"

#include <algorithm>
#include <utility>

#include "base/pause_point.hpp"
#include "runtime/heap/open_heap.hpp"
#include "runtime/heap/space.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kRememberedFailures = 64;

}  // namespace

void Fetcher::prefetch(Space& space, std::span<const Wanted> objects, Access access) {
  const Instant now = Clock::now();
  auto& expected = Scheduler::pins().expected;
  expected.clear();
  for (const Wanted& object : objects) reader_.expect(object.hash);
  for (const Wanted& object : objects) {
    if (expected.size() < PinTable::kMostExpected) expected.push_back(object.hash);
    if (start(space, object, access, now) == Start::kNoFetchFree) break;
  }
  reader_.send_ready(now);
  engine_.background().keep_awake(heap_);
  engine_.help_if_behind(now);
}

void Fetcher::await(Space& space, std::string_view key, std::uint64_t hash, Access access,
                    Patience& patience) {
  const Instant now = Clock::now();
  if (now >= patience.deadline) heap_.throw_unavailable();
  patience.deadline = std::min(patience.deadline, now + heap_.timeout());
  const std::uint64_t failures_before = failure_serial_.load();

  std::uint64_t content = store_.index.peek(hash);
  if (!Index::is_fetch(content)) {
    Start started = start(space, {key, hash}, access, now);
    reader_.send_ready(now);
    engine_.help_if_behind(now);
    if (started == Start::kNoFetchFree) {
      const auto retry = [&] {
        return start(space, {key, hash}, access, Clock::now()) != Start::kNoFetchFree;
      };
      wait({retry, &reader_, patience.deadline});
    }
    const Index::Locked partition(store_.index, hash);
    const Index::Slot* slot = find(partition, space.index(), key);
    content = slot != nullptr ? slot->load() : 0;
  }
  if (Index::is_fetch(content)) {
    const Fetch& fetch = engine_.fetches().at(Index::fetch_of(content));
    const std::uint32_t generation = fetch.generation.load();
    if (store_.index.contains(hash, content)) {
      const auto ended = [&] {
        return fetch.generation.load(std::memory_order_acquire) != generation;
      };
      // A waiter polls for itself, so the background thread is needed only once it gives up.
      if (!wait({ended, &reader_, patience.deadline})) engine_.background().keep_awake(heap_);
    }
  }
  warm_arrivals();
  if (failure_serial_.load() != failures_before) throw_if_failed(hash, failures_before);
}

// Another thread has probably installed them, so they lie in its cache. Loading them together costs
// two transfers' time, and not two for each.
void Fetcher::warm_arrivals() {
  auto& expected = Scheduler::pins().expected;
  for (const std::uint64_t hash : expected) store_.index.prefetch(hash);
  const auto arrived = std::ranges::remove_if(expected, [this](std::uint64_t hash) {
    const std::uint64_t content = store_.index.peek(hash);
    if (content != 0 && !Index::is_fetch(content))
      store_.index.entry_of(content)->prefetch_blind(true);
    return !Index::is_fetch(content);
  });
  expected.erase(arrived.begin(), arrived.end());
}

Index::Slot* Fetcher::find(const Index::Locked& partition, SpaceIndex space, std::string_view key) {
  return partition.find([&](std::uint64_t content) {
    if (!Index::is_fetch(content)) return store_.index.entry_of(content)->is(space, key);
    const Fetch& fetch = engine_.fetches().at(Index::fetch_of(content));
    return fetch.space->index() == space && fetch.key == key;
  });
}

Fetcher::Start Fetcher::start(Space& space, const Wanted& object, Access access, Instant now) {
  const PinTable& pins = Scheduler::pins();
  Fetch* fetch = engine_.fetches().try_take(pins.thread().thread_number());
  if (fetch == nullptr) return Start::kNoFetchFree;
  fetch->claimed.store(false, std::memory_order_relaxed);
  fetch->retries.store(0, std::memory_order_relaxed);
  fetch->bulk = access == Access::kOnce;
  fetch->container = space.id();
  fetch->hash = object.hash;
  fetch->started = now;
  fetch->key.assign(object.key);
  fetch->space = &space;
  for (;; engine_.grow_index()) {
    Index::Locked partition(store_.index, object.hash);
    if (find(partition, space.index(), object.key) != nullptr) {
      fetch->release();
      return Start::kPresent;
    }
    const std::uint32_t number = engine_.fetches().number_of(*fetch);
    if (partition.insert(Index::content_of_fetch(number, object.hash))) break;
  }
  space.counters(pins).misses.fetch_add(1, std::memory_order_relaxed);
  fetch->retain();
  reader_.enqueue(*fetch);
  return Start::kStarted;
}

bool Fetcher::insert_over_fetch(Entry& entry, std::uint64_t hash) {
  const std::uint64_t content = store_.index.content_of(entry, hash);
  for (;; engine_.grow_index()) {
    Index::Locked partition(store_.index, hash);
    Index::Slot* slot = find(partition, entry.space(), entry.key());
    if (slot == nullptr) {
      if (partition.insert(content)) return true;
      continue;
    }
    if (!Index::is_fetch(*slot)) return false;
    ++engine_.fetches().at(Index::fetch_of(slot->exchange(content))).generation;
    return true;
  }
}

Queue Fetcher::queue_for(std::uint64_t hash, Access access) {
  if (access == Access::kOnce) return Queue::kOnce;
  return store_.ghosts.take(hash) ? Queue::kMain : Queue::kProbation;
}

Allocation Fetcher::allocation_for(const Fetch& fetch, std::size_t value_bytes) {
  return {queue_for(fetch.hash, fetch.bulk ? Access::kOnce : Access::kNormal), Urgency::kReadMiss,
          fetch.space->index(), fetch.key, value_bytes};
}

void Fetcher::expect(const client::Read& read) {
  store_.index.prefetch_change(read.hash);
  store_.ghosts.prefetch(read.hash);
  prefetch_for_write(&static_cast<const Fetch&>(read).generation);  // NOLINT(*-downcast)
}

void Fetcher::answered(client::Read& read, bool exists, std::string_view value, Instant now) {
  Fetch& fetch = as_fetch(read);
  pause_point("fetch.answered");
  if (Entry* entry = engine_.try_allocate(allocation_for(fetch, value.size()))) {
    install(fetch, *entry, exists, value, now);
  } else {
    needs_stream(read, std::max<std::size_t>(value.size(), 1));  // That path can wait for room.
  }
}

void Fetcher::install(Fetch& fetch, Entry& entry, bool exists, std::string_view value,
                      Instant now) {
  value.copy(entry.value_data(), value.size());
  fetch.space->counters(Scheduler::pins())
      .miss_ns.fetch_add((now - fetch.started).count(), std::memory_order_relaxed);
  {
    const Index::Locked partition(store_.index, fetch.hash);
    const std::uint32_t number = engine_.fetches().number_of(fetch);
    if (Index::Slot* slot = partition.find_content(Index::content_of_fetch(number, fetch.hash))) {
      entry.change_locked(State::kFresh | (exists ? 0 : State::kAbsent), State::kWriter);
      slot->store(store_.index.content_of(entry, fetch.hash), std::memory_order_release);
    } else {
      Store::discard(entry);
    }
  }
  ++fetch.generation;
  fetch.release();
}

void Fetcher::fail(Fetch& fetch, std::exception_ptr error) {
  {
    const std::lock_guard lock(mutex_);
    if (recent_failures_.size() == kRememberedFailures) recent_failures_.pop_front();
    recent_failures_.push_back({++failure_serial_, fetch.hash, std::move(error)});
  }
  {
    Index::Locked partition(store_.index, fetch.hash);
    const std::uint32_t number = engine_.fetches().number_of(fetch);
    if (Index::Slot* slot = partition.find_content(Index::content_of_fetch(number, fetch.hash))) {
      partition.erase(*slot);
    }
  }
  ++fetch.generation;
  fetch.release();
}

// A waiter whose failure is no longer remembered just tries again, and meets it afresh.
void Fetcher::throw_if_failed(std::uint64_t hash, std::uint64_t after_serial) {
  const std::lock_guard lock(mutex_);
  for (const Failure& failure : recent_failures_) {
    if (failure.serial > after_serial && failure.hash == hash)
      std::rethrow_exception(failure.error);
  }
}

void Fetcher::corrupt(protocol::ServerId server, const client::Read& read) {
  if (!stopped_) heap_.session().report_corrupt(server, read.container, read.key);
}

void Fetcher::silent(protocol::ServerId server) {
  if (!stopped_) heap_.session().report_silent(server);
}

void Fetcher::set_routes(const client::ReadRoutes& routes) {
  if (!stopped_) reader_.set_routes(routes);
}

void Fetcher::stop() {
  stopped_ = true;
  reader_.set_routes({});
}

}  // namespace farheap::runtime
