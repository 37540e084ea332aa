#include "runtime/catalog/unfinished_clears.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {

void UnfinishedClears::add(const ObjectSpace& handle, std::function<void()> finish,
                           std::function<void()> give_up) {
  Catalog& catalog = heap_.catalog();
  const Space& space = unwrap(handle);
  const auto clear = std::make_shared<Clear>();
  clear->space = &space;
  {
    const std::lock_guard lock(mutex_);
    clears_.push_back(clear);
    has_any_ = true;
  }
  catalog.pending_frees().add_temporary(space);
  // It ends the listing even if the task never runs, and keeps a temporary alive until then.
  std::shared_ptr<void> listed(nullptr, [this, handle, clear](void*) { remove(clear); });
  catalog.spawn_chore([&catalog, &space, clear, listed = std::move(listed),
                       finish = std::move(finish), give_up = std::move(give_up)]() mutable {
    const std::shared_ptr<void> until_done = std::move(listed);
    Caller& caller = Caller::current();
    caller.set_guard_waits(&clear->guard_waits);
    const absl::Cleanup leave = [&] { caller.set_guard_waits(nullptr); };
    try {
      return catalog.outlast_outages(finish);
    } catch (...) {
      if (!space.is_open() || catalog.is_stopped()) return;
      catalog.pending_frees().note_failure(
          {space.heap().id(), space.id()},
          "it is a container whose cleared entries cannot be read: " + what_is_thrown());
    }
    catalog.outlast_outages(give_up);
  });
}

void UnfinishedClears::remove(const std::shared_ptr<Clear>& clear) {
  heap_.catalog().pending_frees().remove_temporary(*clear->space);
  const std::lock_guard lock(mutex_);
  std::erase(clears_, clear);
  has_any_ = !clears_.empty();
}

std::shared_ptr<const UnfinishedClears::Clear> UnfinishedClears::oldest() const {
  if (!has_any_) return nullptr;
  const std::lock_guard lock(mutex_);
  return clears_.empty() ? nullptr : clears_.front();
}

void UnfinishedClears::await(const Space& space) const {
  if (!has_any_) return;
  heap_.wait_for_pool([&] {
    const std::lock_guard lock(mutex_);
    return std::ranges::none_of(clears_, [&](const auto& clear) { return clear->space == &space; });
  });
}

void UnfinishedClears::await_all() const {
  while (const auto clear = oldest()) {
    heap_.wait_for_task([&] { return oldest() != clear; }, &clear->guard_waits);
  }
}

bool UnfinishedClears::has_only_others(const GuardWaits* waits) const {
  if (!has_any_) return false;
  const std::lock_guard lock(mutex_);
  return !clears_.empty() && std::ranges::none_of(clears_, [&](const auto& clear) {
    return &clear->guard_waits == waits;
  });
}

bool UnfinishedClears::is_held_up() const {
  const auto clear = oldest();
  return clear && clear->guard_waits.is_held_up();
}

}  // namespace farheap::runtime
