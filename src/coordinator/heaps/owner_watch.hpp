// Finds out whether a heap's owner has ended. Silence is no proof of that, since the owner may be
// paused or cut off, with writes that it has yet to save.
//
// - An open returns only once the stored record says that its owner has a lifeline.
// - While the record says so, the owner is absent only on proof: a server has seen the lifeline
//   close in good order, or an opener has seen the end on its own machine.
// - No proof counts against an owner that answers.
// - A server's proof is stored by taking that mark off the record, and so outlasts every node.
// - An owner with no mark is still opening, or has ended. It is absent once it has no connection.
#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

enum class OwnerState : std::uint8_t {
  kAbsent,
  /// For `owner_timeout`, with no proof of its end.
  kSilent,
  kAnswering,
  kNotYetKnown,
};

/// Call it again, within a second, while it is `kNotYetKnown`. `ended_owner` is as in `OpenHeap`.
OwnerState contest_owner(Pool& pool, Heap& heap, std::uint64_t ended_owner = 0);

/// Stores the ends of owners that servers report.
class OwnerEnds {
 public:
  explicit OwnerEnds(Pool& pool) : pool_(pool) {}

  void note_report(const Server& server, HeapId heap);
  /// Returns the heaps whose records it has changed.
  std::vector<const Heap*> store();

 private:
  Pool& pool_;
  std::set<HeapId> unstored_;
};

}  // namespace farheap::coordinator
