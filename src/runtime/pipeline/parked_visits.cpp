#include "runtime/pipeline/parked_visits.hpp"

#include <absl/cleanup/cleanup.h>

#include <chrono>
#include <span>
#include <utility>

#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"

namespace farheap::runtime {
namespace {

constexpr std::uint8_t kMostFetchesOfAVisit = 4;
constexpr Duration kReliefTime = std::chrono::seconds(1);

}  // namespace

ParkedVisits::ParkedVisits(CoreSpace& space)
    : space_(space), index_(space.heap().engine().store().index) {}

bool ParkedVisits::try_park(const Errand& errand) {
  if (space_.heap().is_inherited()) return true;  // An earlier visitor has forked.
  if (errand.fetches == kMostFetchesOfAVisit) [[unlikely]]
    return false;
  ++unstarted_.emplace_back(errand).fetches;
  return true;
}

void ParkedVisits::start_fetches(const Turn& turn) {
  if (unstarted_.empty()) return;
  const absl::Cleanup let_go = [this] {
    for (const Errand& errand : unstarted_) {
      if (errand.has_long_key()) errand.let_go();
    }
    unstarted_.clear();
    for_fetcher_.clear();
    wanted_.clear();
  };
  watching_.reserve(watching_.size() + unstarted_.size());
  watches_.reserve(watching_.capacity());
  if (Roster::last_view().shares != 1) {
    relieved_until_ = {};
  } else if (own_.reader().needs_relief(turn.now)) {
    relieved_until_ = turn.now + kReliefTime;
  }
  own_.begin_starts();
  for (const Errand& errand : unstarted_) {
    const auto [place, watch] = errand.fetches == 1 && !is_relieved(turn)
                                    ? own_.try_start(errand.key(), errand.hash,
                                                     !errand.writes && errand.has_turn(), turn.now)
                                    : OwnFetches::Started{};
    if (place != OwnFetches::kNowhere) [[likely]] {
      if (place >= by_place_.size()) by_place_.resize(own_.places());
      by_place_[place] = errand;
    } else if (watch.word != nullptr) {
      watching_.push_back(errand);
      watches_.push_back(watch);
    } else {
      for_fetcher_.push_back(&errand);
      wanted_.push_back({errand.key(), errand.hash});
    }
  }
  own_.end_starts();
  if (wanted_.empty()) [[likely]]
    return;
  for (const Errand* errand : for_fetcher_) watching_.push_back(*errand);
  watches_.resize(watching_.size());
  space_.heap().misses().start_in_turn(space_, wanted_, turn, lane_for(turn),
                                       std::span(watches_).last(wanted_.size()));
}

bool ParkedVisits::exchange(const Turn& turn, std::vector<Errand>& ready) {
  bool replied = own_.exchange(turn);
  collect_ended(ready);
  if (!watches_.empty() || is_relieved(turn)) {
    replied |= space_.heap().misses().exchange(turn, lane_for(turn), own_.reader().gather_time());
    collect_watched(ready);
  }
  return replied;
}

bool ParkedVisits::take_due_replies(std::vector<Errand>& ready) {
  if (!own_.take_due_replies()) return false;
  collect_ended(ready);
  return true;
}

void ParkedVisits::collect_ended(std::vector<Errand>& ready) {
  own_.take_ended([&](OwnFetches::Place place) {
    prefetch_for_write(ready.emplace_back(by_place_[place]).receipt);
  });
}

void ParkedVisits::collect_watched(std::vector<Errand>& ready) {
  // Those that were taken back would pile up during an outage.
  const bool forgets = ++turns_ == 0;
  for (const Watch& watch : watches_) prefetch_for_read(watch.word);
  std::size_t kept = 0;
  for (std::size_t place = 0; place < watches_.size(); ++place) {
    const Errand& errand = watching_[place];
    if (watches_[place].is_unchanged() && (!forgets || errand.receipt->is_queued(errand.number))) {
      watches_[kept] = watches_[place];
      watching_[kept++] = errand;
    } else {
      index_.prefetch(errand.hash);
      ready.push_back(errand);
    }
  }
  watches_.resize(kept);
  watching_.resize(kept);
}

ParkedVisits::Reading* ParkedVisits::begin_reading(std::vector<Errand>& put_off) {
  while (has_readings()) {
    const auto [place, value] = own_.at_hand().back();
    const Errand& errand = by_place_[place];
    const bool is_claimed = errand.try_claim();
    if (is_claimed && own_.try_begin_reading()) [[likely]] {
      is_reading_ = true;
      reading_ = {errand, own_.key_at(place), value.data(), value.size()};
      return &reading_;
    }
    own_.give_up();
    if (!is_claimed) continue;
    errand.let_go();
    put_off.push_back(errand);
  }
  return nullptr;
}

void ParkedVisits::end_reading() {
  is_reading_ = false;
  own_.end_reading();
}

}  // namespace farheap::runtime
