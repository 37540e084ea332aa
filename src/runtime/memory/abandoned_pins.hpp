// The pins that a thread and its tasks still held when the thread called `exit`.
//
// Most will never be released. But one in a static object will, and it may be used until then. So a
// thread's own pins are revoked only when they are in someone's way. Revoking a write pin restores
// the object's old value. If that was not kept, the object may be half written, and stays locked.
// Thread-safe.
#pragma once

#include <cstdint>
#include <memory>

#include "farheap/function_ref.hpp"
#include "runtime/memory/pin_table.hpp"

namespace farheap::runtime {

class AbandonedPins {
 public:
  /// An entry's runtime may have ended, so this must check its address first.
  using Matches = FunctionRef<bool(const Entry&)>;
  enum class Kind : std::uint8_t { kWrites, kAll };

  /// For a thread whose objects are ending. Nothing is revoked until that is known to be `exit`. If
  /// it is only the thread's end, its pins are in other threads' guards, and are left to them.
  static void add(std::shared_ptr<PinTable> pins);
  /// For a task that will never go on. Its pins are revoked at once.
  static void add_of_task(std::shared_ptr<PinTable> pins);

  /// Revokes those that this thread has left, and those that another left over a second ago.
  static void revoke(Kind kind, Matches matches);
  /// Whether this thread has left one that is still held.
  static bool has_own(Matches matches);

  /// For the thread that is in `exit`.
  static void note_exit();
  static bool is_exiting();
  /// Whether its thread has called `exit`.
  static bool is_left_by_exit(const PinTable& pins);

  /// Records that a write ended after it had been undone.
  static void note_lost_write();
  static bool has_lost_write();
};

}  // namespace farheap::runtime
