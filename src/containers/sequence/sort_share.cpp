#include "farheap/detail/sort_share.hpp"

#include <algorithm>
#include <atomic>
#include <bit>

namespace farheap::detail {
namespace {

// It is under the step in which a sort reserves room, so any number of sorts may have this much.
constexpr std::size_t kLeastSortBytes = std::size_t{128} << 10;

constinit std::atomic<std::size_t> running_sorts{0};

// Each doubling of their number adds half as much to their total as the one before.
std::size_t share_beside(std::size_t other_sorts, std::size_t budget_bytes) {
  const std::size_t rank = std::bit_floor(other_sorts);
  return std::max(budget_bytes / std::max<std::size_t>(8, 4 * rank * rank), kLeastSortBytes);
}

}  // namespace

SortShare::SortShare(std::size_t budget_bytes)
    : bytes_(share_beside(running_sorts++, budget_bytes)) {}

SortShare::~SortShare() { --running_sorts; }

}  // namespace farheap::detail
