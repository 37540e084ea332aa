#include "server/replica/loan_line.hpp"

#include <algorithm>
#include <chrono>

namespace farheap::server {
namespace {

/// A heap that has not asked for this long, since it is paused or sorting, holds up no heap that
/// fits beside it.
constexpr Duration kPlaceHoldsFor = std::chrono::seconds(2);

}  // namespace

LoanLine::Answer LoanLine::ask(protocol::HeapId heap, std::int64_t bytes, std::int64_t free_bytes,
                               Instant now) {
  auto own = std::ranges::find(places_, heap, &Place::heap);
  if (own == places_.end()) own = places_.insert(own, {.heap = heap});
  own->asked_at = now;
  const auto is_fresh = [&](const Place& place) { return now < place.asked_at + kPlaceHoldsFor; };

  bool others_borrow = false;
  std::int64_t soon_free_bytes = free_bytes;
  for (const Place& place : places_) {
    others_borrow = others_borrow || (place.heap != heap && place.lent_bytes > 0);
    if (is_fresh(place)) soon_free_bytes += place.lent_bytes;
  }
  const bool is_behind =
      own->lent_bytes == 0 && std::any_of(places_.begin(), own, [&](const Place& place) {
        return is_fresh(place) && place.awaited_bytes > 0 && place.awaited_bytes <= soon_free_bytes;
      });
  const bool fits = bytes <= free_bytes;
  if (is_behind || (!fits && others_borrow)) {
    own->awaited_bytes = bytes;
    return {.wait = protocol::LoanWait{static_cast<std::uint32_t>(own - places_.begin())}};
  }
  own->awaited_bytes = 0;
  if (fits) own->lent_bytes += bytes;
  return {.is_lent = fits};
}

std::int64_t LoanLine::lent_bytes() const {
  std::int64_t bytes = 0;
  for (const Place& place : places_) bytes += place.lent_bytes;
  return bytes;
}

void LoanLine::leave(protocol::HeapId heap) {
  std::erase_if(places_, [&](const Place& place) { return place.heap == heap; });
}

}  // namespace farheap::server
