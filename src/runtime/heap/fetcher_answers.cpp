// What becomes of the answers to fetches: each is made an entry.
#include <algorithm>
#include <array>
#include <utility>

#include "base/check.hpp"
#include "base/pause_point.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/heap/fetcher.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {

Queue Fetcher::queue_for(std::uint64_t hash, Access access, std::size_t entry_bytes) {
  if (access == Access::kOnce) return Queue::kOnce;
  Ghosts& ghosts = store_.index.ghosts_of(hash);
  const Queue queue = store_.admission.queue_for(hash, ghosts.leavings_of(hash), entry_bytes);
  if (queue == Queue::kMain) ghosts.forget(hash);
  return queue;
}

void Fetcher::choose_queue(Fetch& fetch, std::size_t value_bytes) {
  fetch.queue = fetch.bulk ? Queue::kOnce
                           : store_.admission.queue_for(
                                 fetch.hash, fetch.leavings,
                                 Entry::bytes_for(fetch.key.size(), value_bytes), fetch.luck);
}

Allocation Fetcher::allocation_for(const Fetch& fetch, std::size_t value_bytes) {
  return {fetch.queue, Urgency::kReadMiss, fetch.space->index(), fetch.key, value_bytes};
}

void Fetcher::expect(const client::Read& read) {
  const auto& fetch = static_cast<const Fetch&>(read);  // NOLINT(*-downcast)
  prefetch_for_write(&fetch.end);
  store_.index.prefetch_change(read.hash);
}

void Fetcher::answered(std::span<const client::Answer> answers, Instant now) {
  for (const client::Answer& answer : answers)
    choose_queue(as_fetch(*answer.read), answer.value.size());
  make_resident(answers, now);
}

void Fetcher::make_resident(std::span<const client::Answer> answers, Instant now) {
  constexpr std::size_t kMostArrivals = 16;
  for (; answers.size() > kMostArrivals; answers = answers.subspan(kMostArrivals))
    make_resident(answers.first(kMostArrivals), now);
  std::array<Arrival, kMostArrivals> room;  // NOLINT(*-member-init)
  std::size_t count = 0;
  for (const client::Answer& answer : answers) {
    Fetch& fetch = as_fetch(*answer.read);
    pause_point("fetch.answered");
    if (!answer.exists && heap_.hooks().loss_if_absent(*fetch.space, fetch.key)) [[unlikely]] {
      needs_stream(fetch, 0);  // That way gives the error.
    } else {
      room.at(count++) = {&fetch, nullptr, answer.exists, answer.value};
    }
  }
  const std::span arrivals = std::span(room).first(count);
  if (arrivals.size() > 1) {
    Log::Appender probation = engine_.append_to(Queue::kProbation);
    for (auto& [fetch, entry, exists, value] : arrivals) {
      if (fetch->queue == Queue::kProbation)
        entry = probation.try_allocate(fetch->space->index(), fetch->key, value.size());
    }
  }
  for (auto& [fetch, entry, exists, value] : arrivals) {
    if (entry != nullptr) continue;
    store_.index.prefetch_change(fetch->hash);
    entry = engine_.try_allocate(allocation_for(*fetch, value.size()));
    if (entry == nullptr) keep_until_room(*std::exchange(fetch, nullptr), exists, value, now);
  }
  deliver({arrivals.begin(), std::ranges::remove(arrivals, nullptr, &Arrival::fetch).begin()}, now);
}

void Fetcher::install(Fetch& fetch, Entry& entry, bool exists, std::string_view value,
                      Instant now) {
  deliver(std::array{Arrival{&fetch, &entry, exists, value}}, now);
  fetch.release();
}

// A locked instruction waits for every earlier store, so all the copying comes first. Waiters keep
// taking a fetch's line away, so those are written last.
void Fetcher::deliver(std::span<const Arrival> arrivals, Instant now) {
  for (const auto& [fetch, entry, exists, value] : arrivals) {
    heap_.hooks().see(fetch->container, fetch->key, value);
    value.copy(entry->value_data(), value.size());
  }
  const PinTable& pins = Scheduler::pins();
  for (auto next = arrivals.begin(); next != arrivals.end();) {
    CoreSpace* const space = next->fetch->space;
    Counters& counters = space->counters(pins);
    std::int64_t not_indexed = 0;
    for (; next != arrivals.end() && next->fetch->space == space; ++next) {
      if (!try_put_in_index(*next, counters, now)) ++not_indexed;
    }
    if (not_indexed == 0) continue;
    pause_point("fetch.discarded");
    counters.references -= not_indexed;
  }
  for (const Arrival& arrival : arrivals) prefetch_for_write(&arrival.fetch->end);
  for (const auto& [fetch, entry, exists, value] : arrivals) {
    const std::size_t bytes = Entry::bytes_for(fetch->key.size(), value.size());
    fetch->end.announce(
        {entry, static_cast<std::uint32_t>(std::min<std::size_t>(bytes, Whereabouts::kMostBytes))});
  }
}

[[gnu::always_inline]] inline bool Fetcher::try_put_in_index(const Arrival& arrival,
                                                             Counters& counters, Instant now) {
  const Fetch& fetch = *arrival.fetch;
  Entry& entry = *arrival.entry;
  Index::Locked home(store_.index, fetch.hash);
  Index::Slot* slot = home.find_content(engine_.fetches().content_of(fetch));
  if (!fetch.was_restarted) counters.count_answer(fetch.counts_as(), now - fetch.wanted_since);
  const CoreSpace& space = *fetch.space;
  if (!space.admits(entry) || !is_fresh(fetch.provenance(slot != nullptr), space.drop_gate()))
      [[unlikely]] {
    if (slot != nullptr) home.erase(*slot);
    Store::discard(entry);
    return false;
  }
  FARHEAP_CHECK(slot != nullptr && !(arrival.exists && fetch.is_ruled_out()));
  const std::uint64_t content = store_.index.content_of(entry, fetch.hash);
  if (arrival.exists) space.count_resident(counters, entry);
  if (fetch.queue == Queue::kMain) home.ghosts().forget(fetch.hash);
  entry.change_locked(State::kFresh | (arrival.exists ? 0 : State::kAbsent), State::kWriter);
  slot->store(content, std::memory_order_release);
  return true;
}

}  // namespace farheap::runtime
