// The records that servers hold and the catalog will not take: those of a heap that etcd lacks (an
// orphan), and those of a second history of a heap that it has.
//
// Either may be the last trace of saved data, or what an old disk has kept of a removed heap. So
// such a heap neither opens nor changes, and keeps its room, until an operator adopts or removes
// it. Nothing is stored: each leader learns the list from the servers.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "coordinator/state/roster.hpp"

namespace farheap::coordinator {

class DisputedHeaps {
 public:
  using Versions = std::map<protocol::RecordId, protocol::HeapRecord>;

  /// Returns whether the heap is new to the list.
  bool add(protocol::HeapRecord record);
  void erase(HeapId heap) { heaps_.erase(heap); }
  void clear() { heaps_.clear(); }
  /// Forgets the records that no server holds, unless it has been given up. Returns the heaps that
  /// have none left.
  std::vector<HeapId> drop_unheld(Roster& roster);

  const std::map<HeapId, Versions>& heaps() const { return heaps_; }
  bool contains(HeapId heap) const { return heaps_.contains(heap); }
  /// The record that the server holds, if it is listed.
  const protocol::HeapRecord* held_by(const Server& server, HeapId heap) const;
  /// The listed record with the highest epoch.
  const protocol::HeapRecord& newest(HeapId heap) const;
  /// A version's name is like "rates@3".
  std::vector<HeapId> named(const std::string& tenant, const std::string& name) const;

  static std::string reason_for_orphan(HeapId heap);
  static std::string reason_for_fork(HeapId heap);

 private:
  std::map<HeapId, Versions> heaps_;
};

}  // namespace farheap::coordinator
