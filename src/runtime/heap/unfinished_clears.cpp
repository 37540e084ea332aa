#include "runtime/heap/unfinished_clears.hpp"

#include <memory>
#include <utility>

#include "runtime/errors_unheard.hpp"
#include "runtime/heap/open_heap.hpp"

namespace farheap::runtime {

void UnfinishedClears::add(const ObjectSpace& handle, std::function<void()> finish,
                           std::function<void()> give_up) {
  Catalog& catalog = heap_.catalog();
  const Space& space = unwrap(handle);
  {
    const std::lock_guard lock(mutex_);
    spaces_.insert(&space);
    has_any_ = true;
  }
  catalog.pending_frees().add_temporary(space);
  // It ends the listing even if the task never runs, and keeps a temporary alive until then.
  std::shared_ptr<void> listed(nullptr, [this, handle](void*) { remove(unwrap(handle)); });
  catalog.spawn_chore([&catalog, &space, listed = std::move(listed), finish = std::move(finish),
                       give_up = std::move(give_up)]() mutable {
    const std::shared_ptr<void> until_done = std::move(listed);
    try {
      return catalog.outlast_outages(finish);
    } catch (...) {
      if (!space.is_open() || catalog.is_stopped()) return;
      catalog.pending_frees().note_failure(
          {catalog.pointer_id(), space.id()},
          "it is a container whose cleared entries cannot be read: " + what_is_thrown());
    }
    catalog.outlast_outages(give_up);
  });
}

void UnfinishedClears::remove(const Space& space) {
  heap_.catalog().pending_frees().remove_temporary(space);
  const std::lock_guard lock(mutex_);
  spaces_.erase(spaces_.find(&space));
  has_any_ = !spaces_.empty();
}

void UnfinishedClears::await(const Space& space) const {
  if (!has_any_) return;
  heap_.wait_for_pool([&] {
    const std::lock_guard lock(mutex_);
    return !spaces_.contains(&space);
  });
}

void UnfinishedClears::await_all() const {
  heap_.wait_for_task([this] { return !has_any_; }, {&heap_.barrier().guard_waits()});
}

}  // namespace farheap::runtime
