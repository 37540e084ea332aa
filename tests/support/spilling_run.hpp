// With FARHEAP_TEST_SPILLS=1, the fixtures' servers spill every value to flash that misbehaves.
#pragma once

#include <cstdlib>

namespace farheap {

inline constexpr unsigned kSpillingRunFaultPercent = 2;

inline bool is_spilling_run() {
  return std::getenv("FARHEAP_TEST_SPILLS") != nullptr;  // NOLINT(concurrency-mt-unsafe)
}

}  // namespace farheap
