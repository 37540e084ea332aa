#include "containers/life_cells.hpp"

#include <deque>
#include <mutex>
#include <utility>

#include "base/fork.hpp"
#include "base/spin_lock.hpp"
#include "farheap/errors.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::containers {
namespace {

struct PooledCell : detail::LifeCell {
  /// A child never takes its parent's locks.
  const ProcessMark process;
  /// While it is held, the life does not end, and so the container's space stays.
  SpinLock lock;
  std::weak_ptr<detail::SharedState> state;
  /// Only the code that empties a temporary makes lifelines after that.
  bool has_ended_a_life = false;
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

/// What a handle would keep.
struct HeldContainer {
  HeldContainer() = default;
  HeldContainer(const HeldContainer&) = delete;
  HeldContainer& operator=(const HeldContainer&) = delete;
  ~HeldContainer() {
    state.reset();
    if (counted != nullptr) counted->count_references(-1);
  }

  bool try_take(PooledCell& cell, std::uint64_t life) {
    const std::lock_guard lock(cell.lock);
    if (cell.life.load(std::memory_order_relaxed) != life) return false;
    state = cell.state.lock();
    if (!state || (cell.has_ended_a_life && state->is_closed())) return false;
    runtime::Space& space = unwrap(state->space());
    heap = space.heap().weak_from_this().lock();
    temporary = space.temporary_handle();
    if (!heap || (!temporary && !space.is_flushed() && !cell.has_ended_a_life)) return false;
    space.count_references(1);
    counted = &space;
    return true;
  }

  std::shared_ptr<runtime::OpenHeap> heap;
  std::shared_ptr<runtime::Space> temporary;
  std::shared_ptr<detail::SharedState> state;
  runtime::Space* counted = nullptr;
};

}  // namespace

detail::LifeCell& take_life_cell() {
  auto& pool = per_process<CellPool>();
  const std::lock_guard lock(pool.lock);
  if (pool.unused != nullptr) return *std::exchange(pool.unused, pool.unused->next_unused);
  PooledCell& cell = pool.cells.emplace_back();
  cell.life.store(new_life(), std::memory_order_relaxed);
  return cell;
}

void note_state(detail::LifeCell& cell, const std::shared_ptr<detail::SharedState>& state) {
  auto& pooled = static_cast<PooledCell&>(cell);
  const std::lock_guard lock(pooled.lock);
  pooled.state = state;
  pooled.has_ended_a_life = false;
}

void end_life(detail::LifeCell& cell) noexcept {
  auto& pooled = static_cast<PooledCell&>(cell);
  std::unique_lock lock(pooled.lock, std::defer_lock);
  if (!pooled.process.is_inherited()) lock.lock();
  pooled.life.store(new_life(), std::memory_order_relaxed);
  pooled.has_ended_a_life = true;
}

void give_back(detail::LifeCell& cell) noexcept {
  auto& pooled = static_cast<PooledCell&>(cell);
  end_life(cell);
  if (pooled.process.is_inherited()) return;
  note_state(cell, nullptr);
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

std::shared_ptr<void> hold_container(LifeCell& cell, std::uint64_t life) {
  auto& pooled = static_cast<containers::PooledCell&>(cell);
  if (pooled.process.is_inherited()) return nullptr;  // Every read throws.
  auto held = std::make_shared<containers::HeldContainer>();
  if (!held->try_take(pooled, life)) throw_ended_container();
  return held;
}

}  // namespace farheap::detail
