// A stack, and the switches onto and off it.
//
// The state of exception handling travels with the stack, so code may wait inside a `catch`.
#pragma once

#include <boost/context/detail/fcontext.hpp>
#include <boost/context/stack_context.hpp>
#include <cstddef>

namespace farheap::runtime {

class Fiber {
 public:
  using Main = void (*)(void* argument);

  /// `main` starts at the first `resume`, and never returns. It must own nothing while the fiber is
  /// suspended for the last time.
  Fiber(std::size_t stack_bytes, Main main, void* argument);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber();

  /// Runs the fiber until it calls `suspend`.
  void resume();
  void suspend();

 private:
  /// The Itanium ABI's `__cxa_eh_globals`.
  struct Exceptions {
    void* caught = nullptr;
    unsigned int uncaught = 0;
  };

  static void enter(boost::context::detail::transfer_t from);
  void swap_exceptions();

  Main main_;
  void* argument_;
  boost::context::stack_context stack_;
  boost::context::detail::fcontext_t inside_;
  boost::context::detail::fcontext_t outside_ = nullptr;
  Exceptions exceptions_;

  // What the sanitizers need in order to follow a switch.
  [[maybe_unused]] void* tsan_inside_ = nullptr;
  [[maybe_unused]] void* tsan_outside_ = nullptr;
  [[maybe_unused]] const void* outside_stack_ = nullptr;
  [[maybe_unused]] std::size_t outside_stack_bytes_ = 0;
};

}  // namespace farheap::runtime
