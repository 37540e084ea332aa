// Tells an iterator or a stand-in, which holds no handle, whether its container is still there.
#pragma once

#include <atomic>
#include <cstdint>

namespace farheap::detail {

/// The number of a container's present life. A cell is used again, but is never freed, and no two
/// lives in a process have the same number.
struct LifeCell {
  std::atomic<std::uint64_t> life{0};
};

[[noreturn]] void throw_ended_container();

/// It is cut when the container is removed, its heap closes, or a temporary loses its last handle.
class Lifeline {
 public:
  Lifeline() = default;
  explicit Lifeline(LifeCell& cell)
      : cell_(&cell), life_(cell.life.load(std::memory_order_relaxed)) {}

  bool is_cut() const { return cell_->life.load(std::memory_order_relaxed) != life_; }
  /// Throws `UsageError` if it is cut.
  void require() const {
    if (is_cut()) [[unlikely]]
      throw_ended_container();
  }

 private:
  LifeCell* cell_ = nullptr;
  std::uint64_t life_ = 0;
};

}  // namespace farheap::detail
