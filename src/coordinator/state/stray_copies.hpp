// The heaps that servers may still hold, though they have not heard what became of them.
//
// A server that sleeps through a heap's removal offers the heap's record when it wakes, and a
// leader that has lost etcd would take that for one to rebuild. So each roll carries this list.
// A heap enters it when its server falls silent, since the record may stop naming that server long
// before the removal.
#pragma once

#include <map>
#include <string>

#include "coordinator/state/catalog.hpp"
#include "protocol/roll.hpp"

namespace farheap::coordinator {

class StrayCopies {
 public:
  /// Adds what an earlier leader's roll lists.
  void learn_from(const protocol::Roll& roll, Instant now);
  /// For when a transaction has been stored, and is not yet published.
  void update(Roster& roster, Catalog& catalog, Instant now);
  void attach_to(protocol::Roll& roll) const;

  bool was_removed(HeapId heap) const;

 private:
  struct Copy {
    Instant listed_at;
    bool removed = false;
  };

  struct Holder {
    std::string address;
    std::map<HeapId, Copy> copies;
  };

  void add(const Server& server, HeapId heap, Instant now);
  void drop_settled(Roster& roster, Catalog& catalog);
  void trim();

  std::map<ServerId, Holder> holders_;
};

}  // namespace farheap::coordinator
