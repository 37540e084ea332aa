#include "runtime/partitions/shares.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <numeric>

namespace farheap::runtime {

// Keys that move must be loaded into another cache, so small differences are let be. A few
// keepers have whole servers, and to take some of another's keys costs one a further stream of
// requests.
Shares::Weight Shares::next_weight(Weight weight, Duration delay, Duration mean_delay,
                                   int keepers) {
  constexpr int kFewKeepers = 3;
  constexpr Duration kTrifle = std::chrono::nanoseconds(500);
  const Duration excess = delay - mean_delay - kTrifle;
  const Duration tolerance = mean_delay / (keepers <= kFewKeepers ? 3 : 16);
  if (excess > tolerance && weight > kLeastWeight) return weight - 1;
  return excess < Duration::zero() && weight < kFullWeight ? weight + 1 : weight;
}

void Shares::follow(const ShardDeal& deal, std::span<const Weight> weights, std::uint64_t away) {
  constexpr std::size_t kLeastPlaces = 32;
  constexpr std::size_t kPlacesPerKeeper = 64;
  // With more away, a few stand-ins would be overloaded, so each sender serves itself.
  constexpr std::size_t kKeepersForEachAway = 4;
  if (std::popcount(away) * kKeepersForEachAway > weights.size()) away = 0;
  const std::uint64_t revision = deal.revision();
  if (revision == revision_ && away == away_ && std::ranges::equal(weights, weights_)) return;
  const std::size_t keepers = weights.size();
  if (revision != revision_ || keepers != weights_.size()) {
    servers_ = deal.servers();
    ranks_ = servers_->ranks_for(keepers);
    const std::size_t rows = ranks_.empty() ? deal.partitions() : servers_->pairs().size();
    places_ = std::bit_floor(std::max(kLeastPlaces, kPlacesPerKeeper * keepers / rows));
    by_place_.resize(rows * places_);
    first_places_.resize(deal.shards());
    for (protocol::ShardIndex shard = 0; shard < first_places_.size(); ++shard) {
      const std::size_t row = ranks_.empty() ? deal.of_shard(shard) : servers_->pair_of(shard);
      first_places_[shard] = static_cast<std::uint32_t>(row * places_);
    }
  }
  weights_.assign(weights.begin(), weights.end());
  away_ = away;
  revision_ = revision;

  std::array<std::uint8_t, kMostPartitions> room{};
  const auto keepers_of = [&](std::array<std::size_t, 2> ranks) {
    std::size_t count = 0;
    for (std::size_t keeper = 0; keeper < ranks_.size(); ++keeper) {
      if (ranks[0] == ranks_[keeper] || ranks[1] == ranks_[keeper])
        room[count++] = static_cast<std::uint8_t>(keeper);
    }
    // What no keeper's server has is divided among them all.
    if (count == 0) std::iota(room.begin(), room.end(), std::uint8_t{0});
    return std::span(room).first(count != 0 ? count : keepers);
  };
  if (ranks_.empty()) return cut(by_place_, keepers_of({}));
  for (std::size_t row = 0; row < servers_->pairs().size(); ++row) {
    const std::span places = std::span(by_place_).subspan(row * places_, places_);
    const std::span shares = keepers_of(servers_->pairs()[row].ranks);
    cut(places, shares);
    if (away != 0) stand_in(places, shares, row);
  }
}

// A place goes to the share that its middle is in.
void Shares::cut(std::span<std::uint8_t> places, std::span<const std::uint8_t> shares) const {
  std::size_t total = 0;
  for (const std::uint8_t share : shares) total += weights_[share];
  std::size_t place = 0;
  std::size_t so_far = 0;
  for (const std::uint8_t share : shares) {
    so_far += weights_[share];
    const std::size_t end = ((2 * so_far * places.size()) + total - 1) / (2 * total);
    std::ranges::fill(places.subspan(place, end - place), share);
    place = end;
  }
}

// No other place moves, so every other key stays in its keeper's cache.
void Shares::stand_in(std::span<std::uint8_t> places, std::span<const std::uint8_t> shares,
                      std::size_t row) const {
  const auto is_present = [this](std::size_t share) { return (away_ & only_bit(share)) == 0; };
  std::array<std::uint8_t, kMostPartitions> room{};
  std::span present(room.begin(), std::ranges::copy_if(shares, room.begin(), is_present).out);
  if (present.size() == shares.size()) return;
  if (present.empty()) {
    std::size_t count = 0;
    for (std::size_t share = 0; share < weights_.size(); ++share) {
      if (is_present(share)) room[count++] = static_cast<std::uint8_t>(share);
    }
    present = std::span(room).subspan(row % count, 1);
  }
  for (std::size_t place = 0; place < places.size(); ++place) {
    if (!is_present(places[place])) places[place] = present[place % present.size()];
  }
}

}  // namespace farheap::runtime
