// The heaps whose newer records may be on none but servers that have died or been forgotten.
//
// After etcd has gone back, such a heap's old record and old copies agree, and would give old
// values. So it neither opens nor changes until those servers return, or an operator accepts that.
// The claim and every roll carry the list.
#pragma once

#include <set>
#include <string>

#include "coordinator/state/witnesses.hpp"

namespace farheap::coordinator {

class OutdatedHeaps {
 public:
  void add(HeapId heap, const ServerList& missed);
  /// Returns whether it was listed.
  bool erase(HeapId heap);
  const std::set<HeapId>& heaps() const { return heaps_; }
  /// The servers that may have their newer records.
  const ServerList& missed() const { return missed_; }

  void learn_from(const protocol::Roll& roll);
  void attach_to(protocol::Roll& roll) const;

  static constexpr const char* kReason =
      "etcd has gone back, and the heap may have newer data on servers that are gone; bring "
      "them back, or go on from its older copies with `farheap heap accept-loss`";

 private:
  std::set<HeapId> heaps_;
  ServerList missed_;
};

}  // namespace farheap::coordinator
