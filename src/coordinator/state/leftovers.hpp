// The heaps that the catalog lacks, and that a server which is up may still hold: orphans, and
// those whose removal has yet to reach it.
//
// Each roll lists them. Its digest can single out only one such heap, so `farheap pool recover`
// would otherwise take two of them for heaps that etcd had lost.
#pragma once

#include <map>
#include <vector>

#include "coordinator/state/catalog.hpp"
#include "protocol/roll.hpp"

namespace farheap::coordinator {

class Leftovers {
 public:
  void add(HeapId heap, Instant now) { since_.try_emplace(heap, now); }
  /// Takes in the catalog's removals, and drops the heaps that it has, or that nobody may hold.
  void update(Catalog& catalog, Roster& roster, Instant now);

  void attach_to(protocol::Roll& roll) const;
  static std::vector<HeapId> listed_in(const protocol::Roll& roll);

 private:
  std::map<HeapId, Instant> since_;
};

}  // namespace farheap::coordinator
