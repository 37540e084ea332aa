// The heaps whose last record may be on servers that a recovery did not hear.
//
// Such a heap's old record and old copies agree, and would give old values. A new record would
// start a second history under its ID. So it gets none, and no server is sent the one that it has,
// until recovery/freezing.hpp lets it go on. The claim and every roll carry the list.
#pragma once

#include <map>
#include <set>
#include <string>

#include "coordinator/state/witnesses.hpp"
#include "protocol/heap_record.hpp"

namespace farheap::coordinator {

/// What a recovery went on without.
struct Gap {
  ServerList missed;
  /// Some heap's own servers may all have slept through its later records.
  bool has_sleepers = false;
};

/// That the heap may go on from this record, as far as its servers go.
struct Proof {
  HeapId heap = 0;
  protocol::RecordId record = 0;
  /// The recovery heard every server, so nothing at all was saved under a later record.
  bool is_unanimous = false;
  FARHEAP_FIELDS(heap, record, is_unanimous)
};

class FrozenHeaps {
 public:
  void add(HeapId heap, const Gap& gap);
  /// It waits for its owner alone. The proof outlasts a server's failure, since no server gets a
  /// later record meanwhile.
  void add(const Proof& proof);
  /// Null if there is none.
  const Proof* proof_of(const protocol::HeapRecord& record) const;
  void erase(HeapId heap);
  bool contains(HeapId heap) const { return heaps_.contains(heap); }
  const std::set<HeapId>& heaps() const { return heaps_; }
  /// Of all the recoveries that froze them.
  const Gap& gap() const { return gap_; }

  void learn_from(const protocol::Roll& roll);
  void attach_to(protocol::Roll& roll) const;

  std::string reason(const protocol::HeapRecord& record) const;

 private:
  std::set<HeapId> heaps_;
  std::map<HeapId, Proof> proofs_;
  Gap gap_;
};

}  // namespace farheap::coordinator
