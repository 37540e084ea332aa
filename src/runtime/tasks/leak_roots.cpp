#include "runtime/tasks/leak_roots.hpp"

#include <map>
#include <mutex>

#include "base/address_sanitizer.hpp"
#include "base/fork.hpp"

namespace farheap::runtime {
namespace {

struct FiberStacks {
  struct Stack {
    const char* real;
    std::size_t bytes;
    /// Where AddressSanitizer keeps the locals whose address is taken.
    void* fake;
  };
  std::mutex mutex;
  std::map<const char*, Stack> by_address;
};

[[gnu::no_sanitize_address]] void register_roots(const FiberStacks::Stack& stack) {
  __lsan_register_root_region(stack.real, stack.bytes);
  void* const* const words = reinterpret_cast<void* const*>(stack.real);
  for (std::size_t i = 0; i < stack.bytes / sizeof(void*); ++i) {
    void* begin = nullptr;
    void* end = nullptr;
    if (__asan_addr_is_in_fake_stack(stack.fake, words[i], &begin, &end) == nullptr) continue;
    __lsan_register_root_region(begin, static_cast<char*>(end) - static_cast<char*>(begin));
  }
}

// This runs after the exit handlers, which may start a flush, and before the leak check.
[[gnu::destructor]] void register_all_roots() {
  if (!has_address_sanitizer()) return;
  auto& stacks = per_process<FiberStacks>();
  const std::lock_guard lock(stacks.mutex);
  for (const auto& [address, stack] : stacks.by_address) register_roots(stack);
}

}  // namespace

void add_leak_roots(const char* stack, std::size_t bytes) {
  if (!has_address_sanitizer()) return;
  auto& stacks = per_process<FiberStacks>();
  const std::lock_guard lock(stacks.mutex);
  stacks.by_address[stack] = {stack, bytes, __asan_get_current_fake_stack()};
}

void remove_leak_roots(const char* stack) {
  if (!has_address_sanitizer()) return;
  auto& stacks = per_process<FiberStacks>();
  const std::lock_guard lock(stacks.mutex);
  stacks.by_address.erase(stack);
}

}  // namespace farheap::runtime
