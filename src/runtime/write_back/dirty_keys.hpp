// The keys that one container has dirtied since it was last saved by itself, so that saving it
// again takes no pass over the whole heap. It gives up when they are many. Thread-safe.
#pragma once

#include <atomic>
#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "base/spin_lock.hpp"
#include "runtime/memory/arena.hpp"

namespace farheap::runtime {

class DirtyKeys {
 public:
  explicit DirtyKeys(Arena& arena) : arena_(arena) {}
  DirtyKeys(const DirtyKeys&) = delete;
  DirtyKeys& operator=(const DirtyKeys&) = delete;
  ~DirtyKeys() { give_up(); }

  /// Call it after the entry is in the dirty map.
  void add(std::string_view key) {
    if (is_complete_.load()) [[unlikely]]
      record(key);
  }
  /// All keys since the last call, some perhaps twice, or nothing if it gave up. It starts afresh.
  std::optional<std::string> take();
  /// Takes the next key off a result of `take`.
  static std::string_view next(std::string_view& keys);
  void give_up();

 private:
  void record(std::string_view key);
  std::string clear_locked();
  void charge_locked(std::size_t bytes);

  std::atomic<bool> is_complete_{true};
  SpinLock lock_;
  Arena& arena_;
  std::size_t charged_bytes_ = 0;
  /// Each after its length.
  std::string keys_;
};

}  // namespace farheap::runtime
