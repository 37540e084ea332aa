#include "containers/common/life_cells.hpp"

#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>
#include <utility>

#include "base/fork.hpp"
#include "base/spin_lock.hpp"
#include "farheap/errors.hpp"

namespace farheap::containers {
namespace {

struct PooledCell : detail::LifeCell {
  /// A child never takes its parent's locks.
  const ProcessMark process;
  PooledCell* next_unused = nullptr;
};

struct CellPool {
  SpinLock lock;
  std::deque<PooledCell> cells;
  PooledCell* unused = nullptr;
};

std::uint64_t new_life() {
  static constinit std::atomic<std::uint64_t> last{0};
  return last.fetch_add(1, std::memory_order_relaxed) + 1;
}

}  // namespace

detail::LifeCell& take_life_cell() {
  auto& pool = per_process<CellPool>();
  const std::lock_guard lock(pool.lock);
  if (pool.unused != nullptr) return *std::exchange(pool.unused, pool.unused->next_unused);
  PooledCell& cell = pool.cells.emplace_back();
  cell.life.store(new_life(), std::memory_order_relaxed);
  return cell;
}

void end_life(detail::LifeCell& cell) noexcept {
  cell.life.store(new_life(), std::memory_order_relaxed);
}

void give_back(detail::LifeCell& cell) noexcept {
  auto& pooled = static_cast<PooledCell&>(cell);
  end_life(cell);
  if (pooled.process.is_inherited()) return;
  auto& pool = per_process<CellPool>();
  const std::lock_guard lock(pool.lock);
  pooled.next_unused = std::exchange(pool.unused, &pooled);
}

}  // namespace farheap::containers

namespace farheap::detail {

void throw_ended_container() {
  throw UsageError(
      "this iterator or element has outlasted its container: a temporary has lost its last handle, "
      "a root has been removed, or the heap has closed. To keep a value, write `T x = v[i]` or "
      "v.at(i)");
}

}  // namespace farheap::detail
