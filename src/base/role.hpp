// Work that any thread may do, but one at a time. Nobody waits for a role: a thread that finds it
// taken does something else.
//
// It is sequentially consistent. So if one thread adds work and then finds the role taken, the
// holder sees that work when it looks again after letting go.
#pragma once

#include <atomic>

namespace farheap {

class Role {
 public:
  bool try_lock() { return !is_taken_.load() && !is_taken_.exchange(true); }
  void unlock() { is_taken_.store(false); }

 private:
  std::atomic<bool> is_taken_{false};
};

}  // namespace farheap
