#include "runtime/catalog/recycler.hpp"

#include <algorithm>
#include <chrono>

#include "farheap/task.hpp"
#include "runtime/interface/caller.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kMostRecyclingTasks = 64;
constexpr std::size_t kBacklogThatPaces = 256;

// It is brief, since the workers may be waiting for the pool, or for the caller's own guards. But a
// long backlog is slower to empty, so the wait grows with it, or it would run away.
Duration recycling_wait(std::size_t backlog) {
  const std::size_t excess = backlog - std::min(backlog, kBacklogThatPaces);
  return std::chrono::milliseconds(std::min<std::size_t>(20 + excess, 200));
}

}  // namespace

void Recycler::add(Space& dropped, bool owns_objects) {
  {
    const std::lock_guard lock(mutex_);
    (owns_objects ? owning_ : dropped_).push_back(&dropped);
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
  if (!ready()) wait_no_later_than(Clock::now() + recycling_wait(backlog_), ready);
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

Recycler::Dropped Recycler::next_dropped() {
  const std::lock_guard lock(mutex_);
  const bool owns_objects = !owning_.empty();
  std::deque<Space*>& queue = owns_objects ? owning_ : dropped_;
  if (queue.empty()) {
    --workers_;
    return {};
  }
  Space* space = queue.front();
  queue.pop_front();
  --backlog_;
  return {space, owns_objects};
}

void Recycler::work() {
  for (Dropped next; (next = next_dropped()).space != nullptr;) {
    try {
      (next.owns_objects ? disown_ : empty_)(*next.space);
      const std::lock_guard lock(mutex_);
      if (next.owns_objects) {
        dropped_.push_back(next.space);
        ++backlog_;
      } else {
        emptied_.push_back(next.space);
      }
    } catch (...) {  // NOLINT(bugprone-empty-catch)
      // It stays marked as garbage.
    }
    if (backlog_ != 0) yield();
  }
}

}  // namespace farheap::runtime
