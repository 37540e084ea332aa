// The heaps whose last record may be on servers that a recovery did not hear.
//
// Such a heap's old record and old copies agree, and would give old values. A new record would
// start a second history under its ID. So it gets none, and no server is sent the one that it has,
// until recovery/freezing.hpp lets it go on. The claim and every roll carry the list.
#pragma once

#include <set>
#include <string>

#include "coordinator/state/witnesses.hpp"

namespace farheap::coordinator {

/// What a recovery went on without.
struct Gap {
  ServerList missed;
  /// Some heap's own servers may all have slept through its later records.
  bool has_sleepers = false;
};

class FrozenHeaps {
 public:
  void add(HeapId heap, const Gap& gap);
  void erase(HeapId heap);
  bool contains(HeapId heap) const { return heaps_.contains(heap); }
  const std::set<HeapId>& heaps() const { return heaps_; }
  /// Of all the recoveries that froze them.
  const Gap& gap() const { return gap_; }

  void learn_from(const protocol::Roll& roll);
  void attach_to(protocol::Roll& roll) const;

  static std::string reason(HeapId heap);

 private:
  std::set<HeapId> heaps_;
  Gap gap_;
};

}  // namespace farheap::coordinator
