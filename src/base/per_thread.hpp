// One object of a type for each thread, which is safe to ask for while the thread exits.
#pragma once

#include <utility>

namespace farheap {

/// Destructors of static and thread-local objects can run after this object's own. They get a
/// second one, which is left to the exit.
template <class T>
T& per_thread() {
  static constinit thread_local T* object = nullptr;
  if (object == nullptr) [[unlikely]] {
    struct Cleanup {
      ~Cleanup() { delete std::exchange(object, nullptr); }
    };
    object = new T;
    thread_local const Cleanup cleanup;
  }
  return *object;
}

}  // namespace farheap
