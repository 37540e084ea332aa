// A frame's encodings and kernels need rounding to nearest, subnormal numbers and no traps,
// whatever the calling thread has set. Threads that start in such a scope inherit its settings.
#pragma once

#include <cfenv>

namespace farheap {

class DefaultFloats {
 public:
  DefaultFloats() { enter(); }
  DefaultFloats(const DefaultFloats&) = delete;
  DefaultFloats& operator=(const DefaultFloats&) = delete;
  ~DefaultFloats() { std::fesetenv(&callers_); }

  /// Runs the program's own code with its own settings. If that throws, the scope must end.
  void call_back(auto call) {
    std::fesetenv(&callers_);
    call();
    enter();
  }

 private:
  void enter() {
    std::fegetenv(&callers_);
    std::fesetenv(FE_DFL_ENV);
  }

  std::fenv_t callers_{};
};

}  // namespace farheap
