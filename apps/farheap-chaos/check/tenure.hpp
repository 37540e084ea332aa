// Where each process's calls lie in a heap's history.
#pragma once

#include <span>
#include <vector>

#include "history/event.hpp"

namespace farheap::chaos {

struct Tenure {
  Owner owner = 0;
  Position first = 0;
  Position last = 0;
  /// Where its open succeeded, if it did.
  Position opened = kNever;
};

/// In the order in which the processes started. One starts only when the one before it has opened
/// the heap or died, but an earlier one may live on beside it.
std::vector<Tenure> find_tenures(std::span<const Event> events);

}  // namespace farheap::chaos
