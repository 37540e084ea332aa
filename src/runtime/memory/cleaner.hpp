// Saves the cold, dirty objects of the segments that are soon to be evicted.
//
// Eviction then drops them at its first look, and no memory lies idle while the pool answers. The
// thread that cleans is the one that sends, so the copies stay in its cache. Whatever it has no
// time for, eviction saves itself.
#pragma once

#include "runtime/memory/dirty_walk.hpp"
#include "runtime/memory/store.hpp"
#include "runtime/memory/write_back_room.hpp"

namespace farheap::runtime {

class Cleaner {
 public:
  Cleaner(Store& store, const WriteBackRoom& room) : store_(store), room_(room) {}

  /// For the background thread: looks at a few hundred objects. True if there were any.
  bool step(HazardSlot& slot);

 private:
  bool save_few(HazardSlot& slot);

  Store& store_;
  const WriteBackRoom& room_;
  DirtyWalk walk_;
};

}  // namespace farheap::runtime
