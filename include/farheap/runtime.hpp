// The local memory, and the one background thread, that heaps share.
//
// Heaps use the process's default runtime unless they are given another. Handles are cheap to copy
// and thread-safe. A runtime lasts while any handle, heap or container uses it. The child of a
// `fork()` needs runtimes of its own, and gets a new default one.
#pragma once

#include <cstddef>
#include <memory>

namespace farheap {

namespace runtime {
class Engine;
}

struct RuntimeOptions {
  /// Covers objects, index and buffers, and is at least 8 MiB. Zero means `FARHEAP_BUDGET` (such as
  /// "48GiB"). Without that, the budget is whatever the rest of the process leaves of the cgroup's
  /// memory limit, and follows it as that changes. With no limit, it is half of the machine's RAM.
  std::size_t budget_bytes = 0;
};

class Runtime {
 public:
  explicit Runtime(RuntimeOptions options);
  static Runtime process_default();

  std::size_t budget_bytes() const;

 private:
  friend class Heap;
  explicit Runtime(std::shared_ptr<runtime::Engine> engine);
  const std::shared_ptr<runtime::Engine>& engine() const;

  std::shared_ptr<runtime::Engine> engine_;
};

}  // namespace farheap
