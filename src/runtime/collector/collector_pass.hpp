// One search for the objects that may be collected and that no stored pointer reaches.
//
// It knows no types. Any 16 bytes that look like a pointer into this heap count as one, in a key or
// a value of any root, and in any object that stays.
//
// The program runs meanwhile, and moves pointers about. But a pass begins with the opening, when
// nothing is resident, so the program can only have a pointer that came from the pool since. The
// pass is shown all of those bytes before the program is. So whatever was reachable at the opening
// is reached, unless the program has overwritten the pointer without ever seeing it.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "base/clock.hpp"
#include "farheap/object_space.hpp"
#include "runtime/collector/collector_records.hpp"
#include "runtime/collector/reach_table.hpp"
#include "runtime/heap/saved_pages.hpp"

namespace farheap::runtime {

class CollectorPass {
 public:
  CollectorPass(OpenHeap& heap, const CollectorRecord& record);

  /// In a task, once. Returns how full its table became, or nothing if it did not finish.
  std::optional<double> run();

  /// The rest are thread-safe. This one is for an object that has come from the pool.
  void see(protocol::ContainerId container, std::string_view key, std::string_view value);
  /// It frees nothing that it has not yet found to be unreachable.
  void stop() { is_stopping_ = true; }
  /// It no longer rests between its steps.
  void hurry() { is_awaited_ = true; }
  std::uint64_t steps() const { return steps_; }

 private:
  using Visit = FunctionRef<void(const client::ScannedObject&)>;

  void see_pointers(std::string_view bytes);
  void reach(std::uint64_t object);
  bool is_in_this_part(std::uint64_t object) const;
  bool holds_back_as_candidate(std::uint64_t object);

  bool read_notes();
  void read_roots();
  void read_objects();
  void follow_reached();
  void free_unreached();
  void erase_obsolete_records();

  void for_each_saved(protocol::ContainerId container, Visit visit);
  bool exists(std::uint64_t object);
  /// Repeats `action` until the pool answers. Throws if the pass is to stop.
  void insist(FunctionRef<void()> action);
  void rest();

  OpenHeap& heap_;
  const CollectorRecord record_;
  const ObjectSpace objects_;
  const ObjectSpace notes_;
  const std::uint64_t pointer_id_;
  const std::uint64_t salt_;
  ReachTable table_;
  /// Until then, any object may turn out to be one that a group has freed.
  std::atomic<bool> has_read_notes_{false};
  bool has_kept_runs_ = false;

  std::atomic<bool> is_stopping_{false};
  std::atomic<bool> is_awaited_{false};
  std::atomic<std::uint64_t> steps_{0};
  Instant working_since_ = Clock::now();
};

}  // namespace farheap::runtime
