#include "runtime/groups/member_room.hpp"

#include <fmt/core.h>

#include "farheap/errors.hpp"

namespace farheap::runtime {

bool MemberRoom::grow() {
  const std::size_t wanted = room_bytes_ + (room_bytes_ / 4);
  const bool is_lent = spare_ == nullptr && loan_.try_grow_to(wanted);
  if (!is_lent) {
    StateRoom& spare = spare_ != nullptr ? *spare_ : StateRoom::of_this_process();
    const std::size_t more = wanted - (spare_ != nullptr ? room_bytes_ : 0);
    // A default budget counts as spare there, but the group's objects need the rest of it.
    if (wanted > kMiB && !spare.has_room_for(more + budget_.limit_bytes())) {
      throw BudgetExceeded(fmt::format(
          "a group needs {} to keep track of its objects, and neither the budget nor the process's "
          "memory limit has room for that; split it up, or read with the containers' own calls",
          format_bytes(wanted)));
    }
    spare.take(more);
    spare_ = &spare;
  }
  room_bytes_ = wanted;
  return is_lent && wanted > BufferShare::kUnchargedBytes;
}

}  // namespace farheap::runtime
