#include "runtime/heap/recycler.hpp"

#include <chrono>

#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kMostRecyclingTasks = 64;
constexpr std::size_t kBacklogThatPaces = 256;
// It is brief, since the workers may be waiting for the pool, or for the caller's own guards.
constexpr Duration kLongestRecyclingWait = std::chrono::milliseconds(20);

}  // namespace

void Recycler::add(Space& dropped) {
  {
    const std::lock_guard lock(mutex_);
    dropped_.push_back(&dropped);
    ++backlog_;
    if (workers_ == kMostRecyclingTasks) return;
    ++workers_;
  }
  spawn_([this] { work(); });
}

Space* Recycler::take() {
  Space* space = nullptr;
  const auto ready = [&] {
    return (space = try_take()) != nullptr || backlog_ < kBacklogThatPaces;
  };
  if (!ready()) wait({.ready = ready, .deadline = Clock::now() + kLongestRecyclingWait});
  return space;
}

Space* Recycler::try_take() {
  const std::lock_guard lock(mutex_);
  if (emptied_.empty()) return nullptr;
  Space* space = emptied_.back();
  emptied_.pop_back();
  return space;
}

std::vector<Space*> Recycler::take_all() {
  const std::lock_guard lock(mutex_);
  return std::exchange(emptied_, {});
}

Space* Recycler::next_dropped() {
  const std::lock_guard lock(mutex_);
  if (dropped_.empty()) {
    --workers_;
    return nullptr;
  }
  Space* space = dropped_.front();
  dropped_.pop_front();
  --backlog_;
  return space;
}

void Recycler::work() {
  while (Space* space = next_dropped()) {
    try {
      empty_(*space);
      const std::lock_guard lock(mutex_);
      emptied_.push_back(space);
    } catch (...) {  // NOLINT(bugprone-empty-catch)
      // It stays marked as garbage.
    }
    if (backlog_ != 0) yield();
  }
}

}  // namespace farheap::runtime
