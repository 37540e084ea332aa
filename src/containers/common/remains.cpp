#include "containers/common/remains.hpp"

#include <optional>
#include <string>
#include <utility>

#include "base/pause_point.hpp"
#include "farheap/detail/owning_writes.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::containers {

void Remains::free(std::shared_ptr<Remains> remains) {
  try {
    const runtime::ErrorsUnheard by_the_caller;
    return remains->free_all();
  } catch (...) {  // NOLINT(bugprone-empty-catch): the background meets it too.
  }
  const runtime::Space& space = unwrap(remains->holder_);
  runtime::Catalog& catalog = space.heap().catalog();
  const bool owns = remains->list_ != nullptr;
  if (owns) catalog.pending_frees().add_temporary(space);
  catalog.spawn_chore([&catalog, &space, owns, remains = std::move(remains)]() mutable {
    const std::shared_ptr<Remains> until_done = std::move(remains);
    until_done->free_patiently();
    if (owns) catalog.pending_frees().remove_temporary(space);
  });
}

void Remains::free_all() {
  for (std::optional<detail::DropBatch> batch; !is_empty();) {
    while (list_ != nullptr && (!batch || !batch->try_add())) batch.emplace();
    pause_point("remains.freeing");
    free_next();
    if (!is_batched()) batch.reset();
  }
}

void Remains::free_patiently() {
  runtime::Space& space = unwrap(holder_);
  runtime::Catalog& catalog = space.heap().catalog();
  for (; !is_empty() && space.is_open() && !catalog.is_stopped(); yield()) {
    try {
      free_all();
    } catch (const Unavailable&) {  // NOLINT(bugprone-empty-catch)
    } catch (...) {
      skip_next();  // A leak is the safe way to fail.
      if (list_ == nullptr) continue;
      catalog.pending_frees().note_failure(
          {space.heap().id(), space.id()},
          std::string("it is a container whose old elements cannot be read: ") +
              runtime::what_is_thrown());
    }
  }
}

}  // namespace farheap::containers
