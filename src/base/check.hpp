// Invariants that stay on in release builds. A failed check is a bug in farheap, never bad input,
// and stops the process because going on could save wrong data.
#pragma once

namespace farheap {

[[noreturn]] void check_failed(const char* condition, const char* file, int line) noexcept;

}  // namespace farheap

#define FARHEAP_CHECK(...)                             \
  (__builtin_expect(static_cast<bool>(__VA_ARGS__), 1) \
       ? void()                                        \
       : ::farheap::check_failed(#__VA_ARGS__, __FILE__, __LINE__))
