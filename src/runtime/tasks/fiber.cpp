#include "runtime/tasks/fiber.hpp"

#include <absl/base/config.h>
#include <cxxabi.h>
#include <sys/mman.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "base/address_sanitizer.hpp"
#include "base/system_error.hpp"
#include "base/units.hpp"
#include "runtime/tasks/leak_roots.hpp"

#ifdef ABSL_HAVE_THREAD_SANITIZER
#include <sanitizer/tsan_interface.h>
#define FARHEAP_TSAN(...) __VA_ARGS__
#else
#define FARHEAP_TSAN(...)
#endif

namespace farheap::runtime {
namespace {

// Enough for farheap's own calls and a signal handler.
constexpr std::size_t kLeastStackBytes = 64 * kKiB;
constexpr std::size_t kMostStackBytes = 1024 * kGiB;
// A function with a large local array steps over a single page, into another task's stack.
constexpr std::size_t kGuardBytes = 256 * kKiB;

[[gnu::no_sanitize_address]] void start_switch(void** fake_stack, const void* to,
                                               std::size_t bytes) {
  if (has_address_sanitizer()) __sanitizer_start_switch_fiber(fake_stack, to, bytes);
}

[[gnu::no_sanitize_address]] void finish_switch(void* fake_stack, const void** from,
                                                std::size_t* bytes) {
  if (has_address_sanitizer()) __sanitizer_finish_switch_fiber(fake_stack, from, bytes);
}

/// A stack allocator that lends the fiber's own mapping.
struct LentStack {
  boost::context::stack_context allocate() const {
    boost::context::stack_context stack;
    stack.size = memory->size();
    stack.sp = memory->data() + memory->size();
    return stack;
  }
  void deallocate(boost::context::stack_context& /*stack*/) const noexcept {}

  const Mapping* memory;
};

}  // namespace

Fiber::Fiber(std::size_t stack_bytes, Main main, void* argument)
    : main_(main),
      argument_(argument),
      stack_(kGuardBytes + std::clamp(stack_bytes, kLeastStackBytes, kMostStackBytes),
             Mapping::Pages::kSmall) {
  stack_.keep_on_fork();
  if (mprotect(stack_.data(), kGuardBytes, PROT_NONE) != 0) {
    throw_errno("cannot make another task's stack; run fewer at once, or raise vm.max_map_count");
  }
  // Boost goes onto the stack and back here, and tells the sanitizers nothing.
  FARHEAP_TSAN(void* const tsan_outside = __tsan_get_current_fiber();
               __tsan_switch_to_fiber(tsan_inside_ = __tsan_create_fiber(0), 0);)
  void* fake_stack = nullptr;
  start_switch(&fake_stack, stack_.data(), stack_.size());
  inside_ =
      boost::context::fiber(std::allocator_arg, LentStack{&stack_},
                            [this](boost::context::fiber&& from) { return run(std::move(from)); });
  finish_switch(nullptr, &outside_stack_, &outside_stack_bytes_);
  start_switch(nullptr, outside_stack_, outside_stack_bytes_);
  finish_switch(fake_stack, nullptr, nullptr);
  FARHEAP_TSAN(__tsan_switch_to_fiber(tsan_outside, 0);)
}

// Boost would end the fiber with an exception, which is slow.
Fiber::~Fiber() {
  main_ = nullptr;
  resume();
  FARHEAP_TSAN(__tsan_destroy_fiber(tsan_inside_);)
  if (has_address_sanitizer()) __asan_unpoison_memory_region(stack_.data(), stack_.size());
}

void Fiber::resume() {
  swap_exceptions();
  void* fake_stack = nullptr;
  start_switch(&fake_stack, stack_.data(), stack_.size());
  FARHEAP_TSAN(void* const tsan_outside = __tsan_get_current_fiber();
               __tsan_switch_to_fiber(tsan_inside_, 0);)
  inside_ = std::move(inside_).resume();
  FARHEAP_TSAN(__tsan_switch_to_fiber(tsan_outside, 0);)
  finish_switch(fake_stack, nullptr, nullptr);
  swap_exceptions();
}

void Fiber::suspend() {
  void* fake_stack = nullptr;
  start_switch(&fake_stack, outside_stack_, outside_stack_bytes_);
  outside_ = std::move(outside_).resume();
  finish_switch(fake_stack, &outside_stack_, &outside_stack_bytes_);
}

// A frame that outlives the last switch cannot be on AddressSanitizer's stack, which ends there.
[[gnu::no_sanitize_address]] boost::context::fiber Fiber::run(boost::context::fiber&& outside) {
  finish_switch(nullptr, &outside_stack_, &outside_stack_bytes_);
  outside_ = std::move(outside);
  char* const top = stack_.data() + stack_.size() - kLeastStackBytes;
  add_leak_roots(top, kLeastStackBytes);
  for (; main_ != nullptr; suspend()) main_(argument_);
  remove_leak_roots(top);
  start_switch(nullptr, outside_stack_, outside_stack_bytes_);
  return std::move(outside_);
}

void Fiber::swap_exceptions() {
  std::swap(exceptions_, *reinterpret_cast<Exceptions*>(abi::__cxa_get_globals()));
}

}  // namespace farheap::runtime
