#include "runtime/tasks/fiber.hpp"

#include <absl/base/config.h>
#include <cxxabi.h>

#include <boost/context/protected_fixedsize_stack.hpp>
#include <utility>

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
#include <sanitizer/asan_interface.h>
#define FARHEAP_ASAN(...) __VA_ARGS__
#else
#define FARHEAP_ASAN(...)
#endif
#ifdef ABSL_HAVE_THREAD_SANITIZER
#include <sanitizer/tsan_interface.h>
#define FARHEAP_TSAN(...) __VA_ARGS__
#else
#define FARHEAP_TSAN(...)
#endif

namespace farheap::runtime {

namespace context = boost::context::detail;

Fiber::Fiber(std::size_t stack_bytes, Main main, void* argument)
    : main_(main),
      argument_(argument),
      stack_(boost::context::protected_fixedsize_stack(stack_bytes).allocate()),
      inside_(context::make_fcontext(stack_.sp, stack_.size, &Fiber::enter)) {
  FARHEAP_TSAN(tsan_inside_ = __tsan_create_fiber(0);)
}

Fiber::~Fiber() {
  FARHEAP_TSAN(__tsan_destroy_fiber(tsan_inside_);)
  FARHEAP_ASAN(
      __asan_unpoison_memory_region(static_cast<char*>(stack_.sp) - stack_.size, stack_.size);)
  boost::context::protected_fixedsize_stack().deallocate(stack_);
}

void Fiber::resume() {
  swap_exceptions();
  FARHEAP_ASAN(void* fake_stack = nullptr; __sanitizer_start_switch_fiber(
                   &fake_stack, static_cast<char*>(stack_.sp) - stack_.size, stack_.size);)
  const context::fcontext_t inside = inside_;
  FARHEAP_TSAN(tsan_outside_ = __tsan_get_current_fiber(); __tsan_switch_to_fiber(tsan_inside_, 0);)
  inside_ = context::jump_fcontext(inside, this).fctx;
  FARHEAP_ASAN(__sanitizer_finish_switch_fiber(fake_stack, nullptr, nullptr);)
  swap_exceptions();
}

void Fiber::suspend() {
  FARHEAP_ASAN(void* fake_stack = nullptr;
               __sanitizer_start_switch_fiber(&fake_stack, outside_stack_, outside_stack_bytes_);)
  const context::fcontext_t outside = outside_;
  FARHEAP_TSAN(__tsan_switch_to_fiber(tsan_outside_, 0);)
  outside_ = context::jump_fcontext(outside, nullptr).fctx;
  FARHEAP_ASAN(__sanitizer_finish_switch_fiber(fake_stack, &outside_stack_, &outside_stack_bytes_);)
}

void Fiber::enter(context::transfer_t from) {
  auto& self = *static_cast<Fiber*>(from.data);
  FARHEAP_ASAN(
      __sanitizer_finish_switch_fiber(nullptr, &self.outside_stack_, &self.outside_stack_bytes_);)
  self.outside_ = from.fctx;
  self.main_(self.argument_);
}

void Fiber::swap_exceptions() {
  std::swap(exceptions_, *reinterpret_cast<Exceptions*>(abi::__cxa_get_globals()));
}

}  // namespace farheap::runtime
