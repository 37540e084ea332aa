#include "allocations/allocation_peak.hpp"

#include <malloc.h>

#include <atomic>
#include <cstdlib>
#include <new>

namespace farheap::testing {
namespace {

constinit std::atomic<std::size_t> live_bytes{0};
constinit std::atomic<std::size_t> most_live_bytes{0};

}  // namespace

std::size_t peak_allocated_bytes(FunctionRef<void()> call) {
  const std::size_t before = live_bytes;
  most_live_bytes = before;
  call();
  return most_live_bytes - before;
}

}  // namespace farheap::testing

#ifndef FARHEAP_SANITIZED
[[gnu::noinline]] void* operator new(std::size_t bytes) {
  void* const memory = std::malloc(bytes);  // NOLINT(*-no-malloc)
  if (memory == nullptr) throw std::bad_alloc();
  const std::size_t now = farheap::testing::live_bytes += malloc_usable_size(memory);
  std::size_t most = farheap::testing::most_live_bytes;
  while (most < now && !farheap::testing::most_live_bytes.compare_exchange_weak(most, now)) {
  }
  return memory;
}

[[gnu::noinline]] void operator delete(void* memory) noexcept {
  farheap::testing::live_bytes -= malloc_usable_size(memory);
  std::free(memory);  // NOLINT(*-no-malloc)
}

[[gnu::noinline]] void operator delete(void* memory, std::size_t /*bytes*/) noexcept {
  operator delete(memory);
}
#endif
