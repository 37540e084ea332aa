#include "runtime/pipeline/key_lines.hpp"

#include <bit>
#include <utility>

#include "base/check.hpp"
#include "base/clock.hpp"

namespace farheap::runtime {

void KeyLines::grow(std::size_t places) {
  std::vector<Place*> larger(std::bit_ceil(places * kBucketsPerPlace));
  for (Place* next : std::exchange(buckets_, std::move(larger))) {
    while (next != nullptr) {
      Place& last = *next;
      next = std::exchange(last.next_line, nullptr);
      link_to(last.line) = &last;
    }
  }
}

[[gnu::noinline]] void KeyLines::leave_from_anywhere(Place& place) {
  if (place.stage == Place::Stage::kWaiting) stop_waiting(place);
  Place* const earlier = place.earlier;
  if (earlier != nullptr) earlier->later = place.later;
  if (place.later != nullptr) {
    place.later->earlier = earlier;
    if (earlier == nullptr && place.later->stage == Place::Stage::kWaiting) wake(*place.later);
  } else if (earlier != nullptr) {
    earlier->next_line = place.next_line;
    link_to(place.line) = earlier;
  } else {
    link_to(place.line) = place.next_line;
  }
}

void KeyLines::wait(Place& place) {
  FARHEAP_CHECK(place.earlier != nullptr && place.stage == Place::Stage::kFree);
  place.stage = Place::Stage::kWaiting;
  place.waits_since = Clock::now();
  ++waiting_;
}

void KeyLines::wake(Place& place) {
  stop_waiting(place);
  place.starter->start_in_turn(place);
}

std::vector<KeyLines::Place*> KeyLines::all_of(const LineStarter& starter) const {
  std::vector<Place*> found;
  if (places_ == 0) return found;
  for (Place* last : buckets_) {
    for (; last != nullptr; last = last->next_line) {
      for (Place* place = last; place != nullptr; place = place->earlier) {
        if (place->starter == &starter) found.push_back(place);
      }
    }
  }
  return found;
}

std::vector<KeyLines::Place*> KeyLines::waiting_of(const LineStarter& starter) const {
  if (waiting_ == 0) return {};
  std::vector<Place*> found = all_of(starter);
  std::erase_if(found, [](const Place* place) { return place->stage != Place::Stage::kWaiting; });
  return found;
}

}  // namespace farheap::runtime
