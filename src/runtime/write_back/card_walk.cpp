#include "runtime/write_back/card_walk.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "base/prefetch_to_l2.hpp"

namespace farheap::runtime {
namespace {

// Their list takes at most a 64th of the cards' memory.
constexpr std::size_t kMostPutOffForEachCard = 128;

}  // namespace

void CardWalk::step(DirtyMap& dirty, Visit visit) {
  if (entries_.size() - visited_ < 2 * kFew) collect(dirty);
  prefetch_until(std::min(visited_ + (2 * kFew), entries_.size()));
  const std::span left = std::span(entries_).subspan(visited_);
  visited_ += visit(left.first(std::min(kFew, left.size())));
  const auto is_walked = [&](DirtyMap::Card card) {
    return visited_ == entries_.size() || dirty.block_of(card).end() <= entries_[visited_]->start();
  };
  while (walked_ < collected_ && is_walked(cards_[walked_])) ++walked_;
  pass_cards(dirty);
}

bool CardWalk::try_put_off(Entry& place) {
  if (put_off_.size() == cards_.size() * kMostPutOffForEachCard) return false;
  put_off_.push_back(&place);
  return true;
}

bool CardWalk::step_back(DirtyMap& dirty, Visit visit) {
  if (put_off_.empty()) return false;
  std::array<Entry*, kFew> places{};
  const auto first_few = [&] {
    const std::span few = std::span(places).first(std::min(kFew, put_off_.size()));
    std::copy_n(put_off_.begin(), few.size(), few.begin());
    return few;
  };
  const std::size_t dealt_with = visit(first_few());
  if (dealt_with == 0) return false;
  put_off_.erase(put_off_.begin(), put_off_.begin() + static_cast<std::ptrdiff_t>(dealt_with));
  for (const Entry* next : first_few()) Whereabouts{next, Whereabouts::kUsualBytes}.prefetch(true);
  pass_cards(dirty);
  return true;
}

void CardWalk::pass_cards(DirtyMap& dirty) {
  const auto is_passed = [&](DirtyMap::Card card) {
    return put_off_.empty() || dirty.block_of(card).end() <= put_off_.front()->start();
  };
  while (passed_ < walked_ && is_passed(cards_[passed_])) dirty.end_awaiting(cards_[passed_++]);
}

void CardWalk::stop(DirtyMap& dirty) {
  while (!is_over()) dirty.end_awaiting(cards_[passed_++]);
  *this = {};
}

double CardWalk::share_done(const DirtyMap& dirty) const {
  const std::ptrdiff_t bytes_into_card =
      visited_ == entries_.size()
          ? 0
          : entries_[visited_]->start() - dirty.block_of(cards_[walked_]).begin;
  return (static_cast<double>(walked_) +
          (static_cast<double>(bytes_into_card) / DirtyMap::kCardBytes)) /
         static_cast<double>(cards_.size());
}

// A card with next to nothing costs about as much as an entry does.
void CardWalk::collect(DirtyMap& dirty) {
  entries_.erase(entries_.begin(), entries_.begin() + static_cast<std::ptrdiff_t>(visited_));
  prefetched_ -= std::exchange(visited_, 0);
  const std::size_t end = std::min(collected_ + kFew, cards_.size());
  while (collected_ < end && entries_.size() < 2 * kFew) {
    if (collected_ + 1 < cards_.size()) dirty.prefetch(cards_[collected_ + 1]);
    dirty.collect(cards_[collected_++], entries_);
  }
}

void CardWalk::prefetch_until(std::size_t end) {
  for (; prefetched_ < end; ++prefetched_) {
    const char* start = entries_[prefetched_]->start();
    std::size_t bytes = Whereabouts::kUsualBytes;
    if (prefetched_ + 1 < entries_.size()) {
      bytes = std::min(bytes, static_cast<std::size_t>(entries_[prefetched_ + 1]->start() - start));
    }
    prefetch_to_l2(start, bytes);
  }
}

}  // namespace farheap::runtime
