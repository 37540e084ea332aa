// How many owners a shared object has.
//
// Its count is a far object beside it, and an absent one means one owner. That covers every field.
// It changes only while its object is marked (owner_marks.hpp), so a crash never leaves it too low.
// Owners that `share()` has made since are counted in local memory alone (local_owners.hpp).
#pragma once

#include <cstdint>

#include "farheap/detail/claims.hpp"
#include "farheap/function_ref.hpp"
#include "farheap/object_id.hpp"
#include "runtime/formats/object_keys.hpp"

namespace farheap::containers {

using runtime::count_key;

enum class DropOutlook : std::uint8_t { kDoneAtOnce, kFreesObject, kNeedsPool };
/// What `drop_owner` would do, as far as local memory can tell.
DropOutlook foresee_drop(ObjectId id);
/// Counts one owner less, and calls `free` if that was the last. If it throws, the owner remains.
void drop_owner(const detail::Claim& claim, FunctionRef<void()> free);
/// Has the background end that many of the caller's claims, which no stored value has held.
void drop_owners_later(const detail::Claim& claim, std::uint64_t owners) noexcept;
/// Has the count take over one of the object's extra owners, once the pool can be reached.
void count_extra_owner_later(ObjectId id);

}  // namespace farheap::containers
