#include "runtime/heap/own_fetches.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "base/pause_point.hpp"
#include "base/units.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kMostLoans = 16;
// These lie outside the budget. What does not fit becomes an entry.
constexpr std::size_t kMostLinesAtHand = 16 * kKiB / kCacheLineBytes;
constexpr std::size_t kPassesPerReport = 512;

}  // namespace

OwnFetches::OwnFetches(CoreSpace& space)
    : space_(space),
      fetcher_(space.heap().fetcher()),
      store_(space.heap().engine().store()),
      pool_(space.heap().engine().fetches()),
      direct_(fetcher_.reader(), *this) {}

OwnFetches::~OwnFetches() {
  while (!at_hand_.empty()) give_up();
  take_ended([](Place) {});
  for (Fetch* fetch : fetches_) {
    if (fetch->owner.load(std::memory_order_relaxed) != this) continue;
    withdraw(*fetch);
    recycle(fetch->place);
  }
}

void OwnFetches::begin_starts() {
  thread_number_ = Scheduler::pins().thread().thread_number();
  const Roster::View& view = Roster::last_view();
  const ShardDeal& deal = space_.heap().deal();
  const std::array<std::uint64_t, 3> cause{deal.revision(), view.shares, view.own_share};
  if (std::exchange(aimed_by_, cause) == cause) return;
  const auto [server, turn] = deal.servers()->of_keeper(view.own_share, view.shares);
  direct_.aim_at(server, turn);
}

void OwnFetches::end_starts() {
  if (misses_ == 0) return;
  direct_.send_early();
  space_.counters(Scheduler::pins())
      .misses.fetch_add(std::exchange(misses_, 0), std::memory_order_relaxed);
  space_.heap().engine().grow_index_if_crowded();
}

bool OwnFetches::try_find_free() {
  const auto reclaim = [this] {
    std::erase_if(shared_, [this](Place place) {
      Fetch* const fetch = fetches_[place];
      if (fetch->references.load(std::memory_order_acquire) != 0) return false;
      fetch->place = place;
      free_.push_back(fetch);
      return true;
    });
    return !free_.empty();
  };
  if (reclaim()) return true;
  if (loans_.size() == kMostLoans || !pool_.may_lend()) return false;
  const std::span lent = loans_.emplace_back(pool_).fetches();
  // So that nothing can fail while a fetch is changing hands.
  const std::size_t count = fetches_.size() + lent.size();
  for (auto* list : {&fetches_, &free_}) list->reserve(count);
  for (auto* list : {&shared_, &ended_}) list->reserve(count);
  at_hand_.reserve(count);
  staying_.reserve(protocol::kMaxReadItems);
  for (Fetch& fetch : lent) {
    shared_.push_back(static_cast<Place>(fetches_.size()));
    fetches_.push_back(&fetch);
  }
  return reclaim();
}

[[gnu::flatten]] OwnFetches::Started OwnFetches::try_start(std::string_view key, std::uint64_t hash,
                                                           bool may_pass, Instant now) {
  if (free_.empty() && !try_find_free()) [[unlikely]]
    return {};
  Fetch& fetch = *free_.back();
  Fetcher::prepare(fetch, space_, {key, hash},
                   {Hold::kOwn, client::kCommonLane, thread_number_, Access::kNormal}, now);
  fetch.may_pass = may_pass;
  {
    Index::Locked home(store_.index, hash);
    fetch.leavings = static_cast<std::uint8_t>(home.ghosts().leavings_of(hash));
    if (Index::Slot* slot = fetcher_.find(home, space_, key)) [[unlikely]] {
      if (!Index::is_fetch(*slot)) return {};
      Fetch& earlier = pool_.at(Index::fetch_of(*slot));
      if (earlier.owner.load(std::memory_order_relaxed) == this &&
          earlier.hold.load() == Hold::kOwn) {
        earlier.may_pass = false;
        return {.watch = {&earlier.end.word(), earlier.end.generation()}};
      }
      if (!earlier.try_change_own_to(Hold::kLost)) return {};
      slot->store(pool_.content_of(fetch));
      earlier.end.announce();
    } else if (!home.insert(pool_.content_of(fetch))) [[unlikely]] {
      return {};
    }
  }
  free_.pop_back();
  fetch.references.store(1, std::memory_order_relaxed);
  fetch.owner.store(this, std::memory_order_relaxed);
  if (fetcher_.is_ruled_out(fetch)) [[unlikely]] {
    answered(std::array{client::Answer{&fetch, false, {}}}, now);
  } else {
    ++misses_;
    direct_.enqueue(fetch);  // Only now, so that it goes by routes that know of every write.
  }
  return {fetch.place};
}

void OwnFetches::expect(std::span<client::Read* const> reads) {
  for (const client::Read* read : reads) store_.index.prefetch_change(read->hash);
}

void OwnFetches::answered(std::span<const client::Answer> answers, Instant now) {
  pause_point("direct.answered");
  const bool lets_pass = store_.admission.lets_pass();
  Counters& counters = space_.counters(Scheduler::pins());
  staying_.clear();
  for (const client::Answer& answer : answers) {
    Fetch& fetch = as_fetch(*answer.read);
    fetcher_.choose_queue(fetch, answer.value.size());
    if (lets_pass && fetch.may_pass && fetch.queue == Queue::kProbation && answer.exists &&
        try_keep_at_hand(fetch, answer.value)) {
      counters.count_answer(fetch.kind, now - fetch.started);
      continue;
    }
    ended_.push_back(fetch.place);
    if (fetch.try_change_own_to(Hold::kShared)) staying_.push_back(answer);
  }
  if (staying_.empty()) return;
  counters.references += std::ssize(staying_);
  fetcher_.make_resident(staying_, now);
}

// The copy is aligned as an entry's value is, and outlasts the next receive.
bool OwnFetches::try_keep_at_hand(Fetch& fetch, std::string_view value) {
  const std::size_t lines = (value.size() / kCacheLineBytes) + 1;
  if (used_lines_ + lines > kMostLinesAtHand) return false;
  if (values_.empty()) values_.resize(kMostLinesAtHand);
  space_.heap().hooks().see(fetch.container, fetch.key, value);
  char* const copy =
      reinterpret_cast<char*>(&values_[std::exchange(used_lines_, used_lines_ + lines)]);
  at_hand_.push_back({fetch.place, {copy, value.copy(copy, value.size())}});
  return true;
}

bool OwnFetches::try_share(client::Read& read) {
  Fetch& fetch = as_fetch(read);
  ended_.push_back(fetch.place);
  if (!fetch.try_change_own_to(Hold::kShared)) return false;
  fetch.retain();
  space_.count_references(1);
  space_.heap().engine().background().keep_awake(space_.heap());
  return true;
}

bool OwnFetches::try_begin_reading() {
  pause_point("reading.beginning");
  Fetch& fetch = *fetches_[at_hand_.back().place];
  const bool has_its_slot = fetch.try_change_own_to(Hold::kBeingRead);
  return space_.is_open() && is_fresh(fetch.provenance(has_its_slot), space_.drop_gate());
}

void OwnFetches::end_reading() {
  const auto [place, value] = at_hand_.back();
  const Fetch& fetch = *fetches_[place];
  FARHEAP_CHECK(fetch.is_being_read());
  store_.admission.probation.note_leaving(fetch.hash);
  passed_.add(Entry::bytes_for(fetch.key.size(), value.size()));
  give_up();
  if (passed_.objects == kPassesPerReport) store_.admission.learn(std::exchange(passed_, {}));
}

void OwnFetches::give_up() {
  const Place place = at_hand_.back().place;
  at_hand_.pop_back();
  if (at_hand_.empty()) used_lines_ = 0;
  if (space_.heap().is_inherited()) return;  // The lock may belong to a thread that is gone.
  withdraw(*fetches_[place]);
  recycle(place);
}

void OwnFetches::withdraw(Fetch& fetch) {
  {
    Index::Locked home(store_.index, fetch.hash);
    const Hold hold = fetch.hold.load(std::memory_order_relaxed);
    Index::Slot* const slot = home.find_content(pool_.content_of(fetch));
    FARHEAP_CHECK(hold != Hold::kShared && (slot == nullptr) == (hold == Hold::kLost));
    if (slot == nullptr) return;
    home.erase(*slot);
    if (hold == Hold::kBeingRead) home.ghosts().note_leaving(fetch.hash);
    fetch.hold.store(Hold::kLost, std::memory_order_relaxed);
  }
  fetch.end.announce();
}

void OwnFetches::recycle(Place place) {
  Fetch& fetch = *fetches_[place];
  fetch.owner.store(nullptr, std::memory_order_relaxed);
  fetch.is_shared() ? shared_.push_back(place) : free_.push_back(&fetch);
  fetch.release();
}

}  // namespace farheap::runtime
