#include "runtime/heap/neighbours.hpp"

#include <cstdlib>
#include <optional>
#include <utility>

namespace farheap::runtime {
namespace {

constexpr int kMissesInRound = 24;
constexpr int kUsesToBeWanted = 8;

}  // namespace

void Neighbours::visit(const MakingOrder& order, std::uint64_t id, std::size_t value_bytes,
                       bool missed) {
  const std::uint64_t page = id / MakingOrder::kPageIds;
  Trail& trail = trails_[(page * 0x9E3779B97F4A7C15U >> 32) % trails_.size()];
  const bool is_on_trail = trail.last_id / MakingOrder::kPageIds == page &&
                           value_bytes <= kLargestNeighbourBytes && try_extend(trail, order, id);
  if (is_on_trail || !missed) return;
  trail = {.last_id = id};
  if (++misses_in_round_ < kMissesInRound) return;
  misses_in_round_ = 0;
  later_.end_round();
  earlier_.end_round();
}

bool Neighbours::try_extend(Trail& trail, const MakingOrder& order, std::uint64_t id) {
  const std::optional<int> step = order.distance(trail.last_id, id, kReach);
  if (!step || std::abs(trail.distance + *step) > kReach) return false;
  trail.last_id = id;
  trail.distance += *step;
  if (trail.distance == 0) return true;
  const int index = std::abs(trail.distance) - 1;
  Set& used = trail.distance > 0 ? trail.used_later : trail.used_earlier;
  if ((used >> index & 1) == 0) ++(trail.distance > 0 ? later_ : earlier_).uses[index];
  used |= 1U << index;
  return true;
}

void Neighbours::Side::end_round() {
  wanted = 0;
  for (int index = 0; index < kReach; ++index) {
    if (std::exchange(uses[index], 0) >= kUsesToBeWanted) wanted |= 1U << index;
  }
}

void Neighbours::list(const MakingOrder& order, std::uint64_t id, Ids& ids) const {
  const auto add = [&](Set wanted, auto step) {
    for (std::uint64_t at = id; wanted != 0; wanted >>= 1) {
      at = (order.*step)(at);
      if ((wanted & 1) != 0) ids.push_back(at);
    }
  };
  add(later_.wanted, &MakingOrder::after);
  add(earlier_.wanted, &MakingOrder::before);
}

}  // namespace farheap::runtime
