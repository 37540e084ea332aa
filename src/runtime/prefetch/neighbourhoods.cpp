#include "runtime/prefetch/neighbourhoods.hpp"

#include <algorithm>
#include <bit>

namespace farheap::runtime {
namespace {

// A quarter of the block. Fetching all of it takes far less time than this many round trips.
constexpr int kUsesWorthABlock = 16;

}  // namespace

ItemRange Neighbourhoods::visit(std::uint64_t item, bool missed) {
  const std::uint64_t number = item / kBlockItems;
  const auto found = std::ranges::find(blocks_, number, &Block::number);
  const bool known = found != blocks_.end();
  if (!missed && !(known && found->fetched)) return {};
  Block& block = known ? *found : start(number);
  block.last_visit = ++visits_;
  block.items |= std::uint64_t{1} << (item % kBlockItems);
  if (block.fetched || std::popcount(block.items) < misses_needed_) return {};
  block.fetched = true;
  return {number * kBlockItems, (number + 1) * kBlockItems};
}

Neighbourhoods::Block& Neighbourhoods::start(std::uint64_t number) {
  Block& oldest = *std::ranges::min_element(blocks_, {}, &Block::last_visit);
  if (std::popcount(oldest.items) >= kUsesWorthABlock) {
    misses_needed_ = std::max(misses_needed_ / 2, kLeastMisses);
  } else if (oldest.fetched) {
    misses_needed_ = std::min(misses_needed_ + 1, kUsesWorthABlock);
  }
  return oldest = {.number = number};
}

}  // namespace farheap::runtime
