#include "runtime/interface/buffer_share.hpp"

#include <algorithm>
#include <cstdint>

#include "base/units.hpp"
#include "runtime/interface/budget.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kBufferChargeStepBytes = 64 * kKiB;

}  // namespace

bool BufferShare::Loan::try_grow_to(std::size_t bytes) {
  if (share_ == nullptr) return false;
  const std::size_t more = bytes - std::min(bytes, bytes_);
  std::size_t before = share_->lent_bytes_;
  while (before + more <= share_->most_bytes()) {
    if (!share_->lent_bytes_.compare_exchange_weak(before, before + more)) continue;
    share_->charge(before, before + more);
    bytes_ += more;
    return true;
  }
  return false;
}

void BufferShare::Loan::shrink_to(std::size_t bytes) {
  if (bytes >= bytes_ || process_.is_inherited()) return;
  const std::size_t less = std::exchange(bytes_, bytes) - bytes;
  const std::size_t before = share_->lent_bytes_.fetch_sub(less);
  share_->charge(before, before - less);
}

std::size_t BufferShare::most_bytes() const {
  return kUnchargedBytes + (budget_.limit_bytes() / budget_bytes_per_byte_);
}

void BufferShare::charge(std::size_t lent_before, std::size_t lent_now) {
  const auto due = [](std::size_t lent) {
    const std::size_t beyond = lent - std::min(lent, kUnchargedBytes);
    return static_cast<std::int64_t>(beyond - (beyond % kBufferChargeStepBytes));
  };
  if (const std::int64_t more = due(lent_now) - due(lent_before)) budget_.charge(more);
}

}  // namespace farheap::runtime
