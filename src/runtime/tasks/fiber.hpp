// A stack, and the switches onto and off it.
//
// The state of exception handling travels with the stack, so code may wait inside a `catch`.
#pragma once

#include <boost/context/fiber.hpp>
#include <cstddef>

#include "base/mapping.hpp"

namespace farheap::runtime {

class Fiber {
 public:
  using Main = void (*)(void* argument) noexcept;

  /// Throws `Error` if the stack cannot be mapped.
  Fiber(std::size_t stack_bytes, Main main, void* argument);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  /// `main` must not be under way.
  ~Fiber();

  /// Runs until `main` suspends or returns. If it is not under way, it starts afresh.
  void resume();
  void suspend();

 private:
  /// The Itanium ABI's `__cxa_eh_globals`.
  struct Exceptions {
    void* caught = nullptr;
    unsigned int uncaught = 0;
  };

  boost::context::fiber run(boost::context::fiber&& outside);
  void swap_exceptions();

  Main main_;  // Null tells the fiber to end.
  void* argument_;
  boost::context::fiber inside_;
  boost::context::fiber outside_;
  Exceptions exceptions_;
  Mapping stack_;

  // What the sanitizers need in order to follow a switch.
  [[maybe_unused]] void* tsan_inside_ = nullptr;
  const void* outside_stack_ = nullptr;
  std::size_t outside_stack_bytes_ = 0;
};

}  // namespace farheap::runtime
