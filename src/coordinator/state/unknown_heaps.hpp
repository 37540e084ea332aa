// What to make of a heap that a server holds and the catalog has never heard of.
//
// Either etcd has lost it, or a disk has come back older than a removal whose record has since been
// dropped. It is the latter only if no leader has ever gone on with a catalog that may lack a heap.
// Each roll says whether one has.
#pragma once

#include <set>

#include "coordinator/state/catalog.hpp"

namespace farheap::coordinator {

struct UnknownHeaps {
  /// Those that were adopted before this leader's check had ended.
  std::set<HeapId> unjudged;
  bool can_be_judged = false;
  bool may_have_been_lost = false;

  bool were_removed(const Catalog& catalog) const {
    return can_be_judged && !may_have_been_lost && catalog.may_have_dropped_removals();
  }
};

}  // namespace farheap::coordinator
