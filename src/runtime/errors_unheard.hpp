// Marks the calls whose exceptions never reach the program.
#pragma once

namespace farheap::runtime {

/// While one exists, the errors of this thread's calls are swallowed before the program sees them.
class ErrorsUnheard {
 public:
  ErrorsUnheard() { ++count; }
  ErrorsUnheard(const ErrorsUnheard&) = delete;
  ErrorsUnheard& operator=(const ErrorsUnheard&) = delete;
  ~ErrorsUnheard() { --count; }

  static bool on_this_thread() { return count != 0; }

 private:
  static constinit inline thread_local int count = 0;
};

}  // namespace farheap::runtime
