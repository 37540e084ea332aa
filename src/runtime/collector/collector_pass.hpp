// One search for the objects that no stored pointer reaches.
//
// It knows no types. Any 16 bytes that look like a pointer into this heap count as one, in a key or
// a value of any root, and in any object that stays.
//
// A program that runs meanwhile moves pointers about. But such a pass begins with the opening, when
// nothing is resident, so the program can only have a pointer that came from the pool since. The
// pass is shown all of those bytes before the program is. So whatever was reachable at the opening
// is reached, unless the program has overwritten the pointer without ever seeing it.
#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>

#include "base/clock.hpp"
#include "farheap/object_id.hpp"
#include "farheap/object_space.hpp"
#include "runtime/catalog/pointer_ids.hpp"
#include "runtime/catalog/saved_pages.hpp"
#include "runtime/collector/reach_table.hpp"

namespace farheap::runtime {

class CollectorPass {
 public:
  using Keep = FunctionRef<bool(ObjectId id, std::string_view bytes)>;
  /// Beside the program it rests between steps, outwaits the pool, and takes little memory.
  enum class Setting : bool { kBesideProgram, kAlone };

  CollectorPass(OpenHeap& heap, Setting setting);

  /// One of these runs, once. The first frees only what has a note, and throws nothing.
  void finish_noted_frees();
  /// Returns how many it has freed.
  std::uint64_t free_all_unreached(Keep keep);

  /// The rest are thread-safe. This one is for an object that has come from the pool.
  void see(protocol::ContainerId container, std::string_view key, std::string_view value);
  bool may_free(std::uint64_t object);
  /// It frees nothing that it has not yet found to be unreachable.
  void stop() { is_stopping_ = true; }
  /// It no longer rests between its steps.
  void hurry() { is_awaited_ = true; }
  std::uint64_t steps() const { return steps_; }

 private:
  using Content = SavedPages::Content;
  using Visit = FunctionRef<void(const client::ScannedObject&)>;

  bool may_have_pointer(std::string_view bytes) const;
  void see_pointers(std::string_view bytes);
  void see_pointers_that_hold(std::uint64_t heap_id, std::string_view bytes);
  void reach(std::uint64_t object);

  /// Returns whether there are any.
  bool add_noted_candidates();
  void read_roots();
  /// The pointers in a candidate count only once it has been reached.
  void read_objects(Keep is_candidate);
  void follow_reached();
  void note_unreached();
  std::uint64_t free_unreached();
  void erase_records(protocol::ContainerId container, Content content,
                     FunctionRef<bool(const client::ScannedObject&)> is_obsolete);

  void for_each_saved(protocol::ContainerId container, Content content, Visit visit);
  /// Beside the program, it repeats `action` until the pool answers, or throws if it is to stop.
  void take_step(FunctionRef<void()> action);
  void rest();

  OpenHeap& heap_;
  const Setting setting_;
  const ObjectSpace objects_;
  const PointerIds& pointer_ids_;
  ReachTable table_;
  /// After that, a pointer to any other object need not be recorded.
  std::atomic<bool> knows_all_candidates_{false};

  std::atomic<bool> is_stopping_{false};
  std::atomic<bool> is_awaited_{false};
  std::atomic<std::uint64_t> steps_{0};
  Instant working_since_ = Clock::now();
};

}  // namespace farheap::runtime
