// What a thread owns, which is safe to ask for while the thread exits.
#pragma once

#include <utility>

namespace farheap {

/// An action for the very end of a thread, after the destructors of its `thread_local` objects.
/// `exit` runs those destructors too, but not this. Declare it `constinit thread_local`.
class AtThreadEnd {
 public:
  constexpr explicit AtThreadEnd(void (*action)()) : action_(action) {}

  /// It runs once, however often this is called before.
  void arm();

 private:
  static void run_all(void* /*value*/);

  void (*action_)();
  AtThreadEnd* next_ = nullptr;
  bool is_armed_ = false;
};

/// One object of a type for each thread. Destructors of static and thread-local objects can run
/// after this object's own. They get a second one, which lasts until the thread's very end.
template <class T>
T& per_thread() {
  static constinit thread_local T* object = nullptr;
  if (object == nullptr) [[unlikely]] {
    struct Cleanup {
      static void run() { delete std::exchange(object, nullptr); }
      ~Cleanup() { run(); }
    };
    object = new T;
    thread_local const Cleanup cleanup;
    static constinit thread_local AtThreadEnd late_cleanup(&Cleanup::run);
    late_cleanup.arm();
  }
  return *object;
}

}  // namespace farheap
