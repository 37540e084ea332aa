#include "runtime/catalog/whole_reads.hpp"

#include "farheap/errors.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::runtime {

// Stores are refused until after it has closed, hence the second look.
void check_not_removed(const Space& space) {
  space.check_open();
  if (space.heap().catalog().owning_stores().are_refused(space.id())) {
    throw UsageError("this container has been removed");
  }
  space.check_open();
}

WholeRead::WholeRead(Space& space) : space_(space) {
  do {
    space.read_between_changes([&] { drop_stamp_ = space.drop_gate().stamp(); });
    space.save_all();
  } while (!space.drop_gate().is_undropped_since(drop_stamp_));
}

void WholeRead::check() const {
  check_not_removed(space_);
  if (!space_.drop_gate().is_undropped_since(drop_stamp_)) {
    throw UsageError("the map was cleared during this query; run the query again");
  }
}

}  // namespace farheap::runtime
