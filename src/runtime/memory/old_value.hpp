// What an object was before a write guard changed it, so that `exit` can undo the change.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

namespace farheap::runtime {

class CoreSpace;
class PinTable;

struct OldValue {
  /// Keeps `spare`'s buffer.
  void clear() {
    try_restore = nullptr;
    if (lent) lent.reset();
    has_bytes = false;
  }
  std::string_view bytes() const { return {lent ? lent.get() : spare.data(), size_bytes}; }

  /// Null unless this is in use. It never waits.
  bool (*try_restore)(CoreSpace&, PinTable&, std::uint32_t pin) = nullptr;
  /// Queues the value to be saved, if it is not, and ends this copy. It never waits.
  bool (*try_leave_to_pool)(CoreSpace&, PinTable&, std::uint32_t pin) = nullptr;
  CoreSpace* space = nullptr;
  bool exists = false;
  /// If not, the object has only grown, and still starts with them.
  bool has_bytes = false;
  std::size_t size_bytes = 0;
  /// The bytes lie in memory that the budget has lent, or else at the start of `spare`.
  std::shared_ptr<char> lent;
  std::string spare;
};

}  // namespace farheap::runtime
