// The values that read guards show after their own holder has write-locked the object.
//
// A write-locked entry has no read guard. If the writer holds one, the object moves to a new entry,
// and the old one stays behind as a snapshot. If it takes one, that gets a snapshot of its own. A
// snapshot is in no index, and never changes. Its pins count as pins on the object's current
// entry, which is kept biased so that writers and eviction come here to look. Thread-safe.
#pragma once

#include "farheap/function_ref.hpp"
#include "runtime/memory/block.hpp"
#include "runtime/memory/entry.hpp"

namespace farheap::runtime {

class Snapshots {
 public:
  /// `snapshot` has its pins and `State::kSnapshot`. The caller has `current` write-locked.
  static void add(Entry& snapshot, Entry& current);
  /// Its pins count on no other entry.
  static void add_of_no_object(Entry& snapshot);
  /// For a write-locked entry that has moved, or has changed its space.
  static void follow(const Entry& old, const Entry& fresh);
  /// Whether `matches` accepts any snapshot of the entry that is still pinned.
  static bool any_of(const Entry& current, FunctionRef<bool(const Entry&)> matches);
  /// For a dead entry: whether it is such a snapshot, so that its memory is still in use.
  static bool keeps(const Entry& dead) { return dead.is_snapshot() && is_still_pinned(dead); }
  /// For memory that is about to be unmapped.
  static void forget_all_in(const Block& memory);

 private:
  static bool is_still_pinned(const Entry& snapshot);
};

/// Whether an entry's memory is free.
inline bool is_gone(const Entry& entry) {
  return entry.has(State::kDead) && !Snapshots::keeps(entry);
}

}  // namespace farheap::runtime
