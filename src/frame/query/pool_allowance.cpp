#include "frame/query/pool_allowance.hpp"

#include <fmt/format.h>

#include "base/units.hpp"

namespace farheap::frame {
namespace {

constexpr std::uint64_t kPoolCopies = 2;
/// A join may always take this much.
constexpr std::uint64_t kSmallJoinBytes = 256 * kMiB;
constexpr std::uint64_t kMostJoinGrowth = 8;

}  // namespace

void PoolAllowance::charge(std::size_t object_bytes) {
  const std::uint64_t bytes = charged_bytes_ += kPoolCopies * object_bytes;
  if (limit_bytes_ == 0 || bytes <= limit_bytes_) return;
  throw OverAllowance(
      fmt::format("the query needs more of the pool than its pool_bytes, which is {}; it has "
                  "changed nothing",
                  format_bytes(limit_bytes_)));
}

void PoolAllowance::check_growth(std::uint64_t joined_rows, std::uint64_t side_rows) const {
  if (limit_bytes_ != 0 || charged_bytes_ <= kSmallJoinBytes ||
      joined_rows / kMostJoinGrowth <= side_rows) {
    return;
  }
  throw OverAllowance(fmt::format(
      "a join was stopped at {} rows and {} of the pool, since its sides have only {} rows; check "
      "its keys for repeats, or give its left side the option pool_bytes, with what it may take",
      joined_rows, format_bytes(charged_bytes_), side_rows));
}

}  // namespace farheap::frame
