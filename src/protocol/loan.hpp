// A `ClaimCredit` for room that will soon come back, such as a journal's.
//
// A server lends all of it or none, to heaps in the order that they first asked. It answers:
// - with a `CreditGrant`, which is short unless the allowance would now cover the balance;
// - or with `kNoSpace`, whose reason is a `LoanWait`, if the heap must wait its turn and ask again.
//
// The loan, or the place in line, ends with an `AskCredit` that needs nothing.
//
// A server of 0.5.0 takes it for a very large claim, and the `AskCredit` that follows trims that.
#pragma once

#include <cstdint>

#include "protocol/wire.hpp"

namespace farheap::protocol {

/// Added to the claim's bytes.
inline constexpr std::uint64_t kLoanMark = std::uint64_t{1} << 63;

struct LoanWait {
  std::uint32_t heaps_ahead = 0;  // Both borrowers and waiters.
  FARHEAP_FIELDS(heaps_ahead)
};

}  // namespace farheap::protocol
