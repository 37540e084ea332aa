// What keeps the child of a `fork()` apart from its parent.
//
// The child has only the thread that forked. What the other threads were changing is half changed
// there, and their locks stay locked. So the child never uses or destroys what it inherits, and
// the few things that it must go on using are changed only under a `NoFork`.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>

namespace farheap {

/// Remembers which process made it.
class ProcessMark {
 public:
  bool is_inherited() const { return depth_ != process_depth.load(std::memory_order_relaxed); }

 private:
  /// How many forks lie between the program's start and this process.
  static std::atomic<std::uint32_t> process_depth;
  friend class NoFork;

  std::uint32_t depth_ = process_depth.load(std::memory_order_relaxed);
};

/// Holds off `fork()` in other threads, for a moment in which the holder waits for nothing. Any
/// number may exist at once, and they may nest.
class NoFork {
 public:
  NoFork();
  NoFork(const NoFork&) = delete;
  NoFork& operator=(const NoFork&) = delete;
  ~NoFork();

  /// Each runs while no `NoFork` exists, and no other thread is forking.
  struct Hooks {
    void (*before)() = [] {};
    void (*in_parent)() = [] {};
    void (*in_child)() = [] {};
  };
  /// For the start of the process.
  static void set_hooks(Hooks hooks);

 private:
  [[gnu::constructor(101)]] static void watch_forks();
};

/// Like `std::make_shared`, but a child leaves the object as it is when its last owner goes.
template <class T, class... Arguments>
std::shared_ptr<T> make_shared_in_process(Arguments&&... arguments) {
  return {new T(std::forward<Arguments>(arguments)...), [mark = ProcessMark()](T* object) {
            if (!mark.is_inherited()) delete object;
          }};
}

/// One object of a type for each process, which is never destroyed. A child gets a new one.
template <class T>
T& per_process() {
  struct Instance {
    const Instance* parents;  // So that a leak checker can still reach it.
    ProcessMark mark;
    T object;
  };
  static constinit std::atomic<Instance*> current{nullptr};
  Instance* instance = current.load();
  while (instance == nullptr || instance->mark.is_inherited()) {
    std::unique_ptr<Instance> fresh(new Instance{instance, {}, {}});
    if (current.compare_exchange_strong(instance, fresh.get())) instance = fresh.release();
  }
  return instance->object;
}

}  // namespace farheap
