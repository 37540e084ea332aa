#include "runtime/prefetch/neighbourhoods.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace farheap::runtime {
namespace {

// A quarter of the block. Fetching all of it takes far less time than this many round trips.
constexpr int kUsesWorthABlock = 16;
constexpr int kMissesPerUnpaidBlock = 3;

}  // namespace

ItemRange Neighbourhoods::visit(std::uint64_t item, bool missed) {
  const std::uint64_t number = item / kBlockItems;
  const auto found = std::ranges::find(blocks_, number, &Block::number);
  const bool known = found != blocks_.end();
  if (!missed && !(known && found->fetched)) return {};
  Block& block = known ? *found : start(number);
  block.last_visit = ++visits_;
  block.items |= std::uint64_t{1} << (item % kBlockItems);
  if (block.fetched && std::popcount(block.items) >= kUsesWorthABlock &&
      !std::exchange(block.has_paid, true)) {
    misses_needed_ = std::max((misses_needed_ - kMissesPerUnpaidBlock) / 2, kLeastMisses);
  }
  if (block.fetched || std::popcount(block.items) < misses_needed_) return {};
  block.fetched = true;
  misses_needed_ = std::min(misses_needed_ + kMissesPerUnpaidBlock, kUsesWorthABlock);
  return {number * kBlockItems, (number + 1) * kBlockItems};
}

Neighbourhoods::Block& Neighbourhoods::start(std::uint64_t number) {
  Block& oldest = *std::ranges::min_element(blocks_, {}, &Block::last_visit);
  return oldest = {.number = number};
}

}  // namespace farheap::runtime
