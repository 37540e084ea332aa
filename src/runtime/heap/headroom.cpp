#include "runtime/heap/headroom.hpp"

#include "base/pause_point.hpp"
#include "runtime/heap/open_heap.hpp"
#include "runtime/heap/space.hpp"

namespace farheap::runtime {

bool Headroom::try_gather(std::uint64_t credit_bytes, bool needs_entry) {
  needed_credit_bytes_ = credit_bytes;
  needs_entry_ = needs_entry;
  if (credit_bytes > credit_bytes_) {
    pause_point("credit.needed");
    if (!space_.heap().try_charge(space_, space_.hash(key_), credit_bytes - credit_bytes_))
      return false;
    credit_bytes_ = credit_bytes;
  }
  if (!needs_entry || entry_ != nullptr) return true;
  entry_ = space_.heap().engine().try_allocate(allocation());
  return entry_ != nullptr;
}

void Headroom::wait() {
  if (needed_credit_bytes_ > credit_bytes_) {
    space_.heap().charge(space_, space_.hash(key_), needed_credit_bytes_ - credit_bytes_);
    credit_bytes_ = needed_credit_bytes_;
  }
  if (needs_entry_ && entry_ == nullptr) entry_ = space_.allocate(allocation());
}

Allocation Headroom::allocation() const {
  const std::size_t bytes =
      roomy_ ? Entry::roomy_bytes_for(key_.size(), value_bytes_) - Entry::value_offset(key_.size())
             : value_bytes_;
  return {queue_, Urgency::kNormal, space_.index(), key_, bytes};
}

void Headroom::give_back() {
  if (credit_bytes_ != 0) space_.heap().refund(space_.hash(key_), take_credit());
  if (entry_ != nullptr) Store::discard(take_entry());
}

}  // namespace farheap::runtime
