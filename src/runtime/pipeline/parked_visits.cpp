#include "runtime/pipeline/parked_visits.hpp"

#include <absl/cleanup/cleanup.h>

#include <span>
#include <utility>

#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"

namespace farheap::runtime {
namespace {

constexpr std::uint8_t kMostFetchesOfAVisit = 4;

}  // namespace

ParkedVisits::ParkedVisits(CoreSpace& space)
    : space_(space), index_(space.heap().engine().store().index) {}

ParkedVisits::~ParkedVisits() {
  for (const std::vector<Parked>* list : {&parked_, &at_trays_}) {
    for (const Parked& each : *list) {
      if (each.passing != nullptr) passing_.give_back(*each.passing);
    }
  }
}

bool ParkedVisits::try_park(Errand& errand) {
  if (space_.heap().is_inherited()) return true;  // An earlier visitor has forked.
  if (errand.fetches++ == kMostFetchesOfAVisit) [[unlikely]]
    return false;
  Fetch* const passing = errand.fetches == 1 && !errand.writes ? passing_.try_take() : nullptr;
  parked_.push_back({errand, passing});
  wanted_.push_back({.key = errand.key(), .hash = errand.hash, .passing = passing});
  return true;
}

void ParkedVisits::start_fetches(const Turn& turn) {
  if (wanted_.empty()) return;
  watches_.resize(parked_.size());
  const absl::Cleanup let_go = [this] {
    for (const Parked& each : std::span(parked_).last(wanted_.size())) {
      if (each.errand.has_long_key()) each.errand.let_go();
    }
    wanted_.clear();
  };
  space_.heap().fetcher().start_in_turn(space_, wanted_, turn,
                                        std::span(watches_).last(wanted_.size()));
}

void ParkedVisits::collect_arrivals(std::vector<Errand>& ready) {
  // Those that were taken back would pile up during an outage. Trays are few in any case.
  const bool forgets = ++turns_ == 0;
  const auto waits = [&](std::size_t place) {
    const auto& [errand, passing] = parked_[place];
    return watches_[place].is_unchanged() &&
           (!forgets || passing != nullptr || errand.receipt->is_queued(errand.number));
  };
  for (const Watch& watch : watches_) prefetch_for_read(watch.word);
  std::size_t kept = 0;
  while (kept < watches_.size() && waits(kept)) ++kept;
  for (std::size_t place = kept; place < watches_.size(); ++place) {
    const Parked& parked = parked_[place];
    if (waits(place)) {
      watches_[kept] = watches_[place];
      parked_[kept++] = parked;
    } else if (parked.passing != nullptr && PassingReads::try_load(*parked.passing)) {
      index_.prefetch_change(parked.errand.hash);
      at_trays_.push_back(parked);
    } else {
      index_.prefetch(parked.errand.hash);
      ready.push_back(parked.errand);
      if (parked.passing != nullptr) passing_.give_back(*parked.passing);
    }
  }
  watches_.resize(kept);
  parked_.resize(kept);
}

ParkedVisits::Reading* ParkedVisits::begin_reading(std::vector<Errand>& put_off) {
  while (next_tray_ < at_trays_.size()) {
    Parked& next = at_trays_[next_tray_++];
    Fetch& fetch = *std::exchange(next.passing, nullptr);
    const bool is_claimed = next.errand.has_turn() && next.errand.try_claim();
    if (is_claimed && passing_.try_begin_reading(fetch)) {
      being_read_ = &fetch;
      reading_ = {next.errand, fetch.key, fetch.tray, fetch.tray_bytes};
      return &reading_;
    }
    passing_.give_back(fetch);
    if (is_claimed) next.errand.let_go();
    if (next.errand.receipt->is_queued(next.errand.number)) put_off.push_back(next.errand);
  }
  at_trays_.clear();
  next_tray_ = 0;
  return nullptr;
}

void ParkedVisits::end_reading() { passing_.end_reading(*std::exchange(being_read_, nullptr)); }

}  // namespace farheap::runtime
