// Fetches ahead of a thread that uses objects which were made together, and so have close IDs.
// It also shows the heap's `PointerFollower` which objects the thread uses.
//
// A miss starts the thread's watch, which ends once it has long fetched nothing. A thread that
// stays among resident objects pays a single test for each access.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "farheap/object_space.hpp"

namespace farheap::runtime {

class CoreSpace;
class Entry;

class ObjectWatch {
 public:
  /// For the space whose keys are object IDs, before any access.
  void enable() { enabled_ = true; }

  /// The rest are about the calling thread.
  bool is_on() const { return accesses_left != 0 && enabled_; }
  /// If the object's neighbours are likely to be used, it starts one fetch of it and them. Returns
  /// whether to call `end_miss` when the object has come, since other tasks may run till then.
  bool begin_miss(CoreSpace& objects, std::string_view key, Access access) const {
    return enabled_ && fetch_with_neighbours(objects, key, access);
  }
  static void end_miss();
  /// For a caller that does its own placing of this many objects. As many misses start no watch.
  void stop(std::size_t objects = 1) const;
  /// Call it after each access while the watch is on. `entry` is pinned, and null if there is none.
  static void follow(CoreSpace& objects, std::string_view key, const Entry* entry, Access access);

 private:
  static bool fetch_with_neighbours(CoreSpace& objects, std::string_view key, Access access);

  static constinit thread_local std::uint32_t accesses_left;
  bool enabled_ = false;
};

}  // namespace farheap::runtime
