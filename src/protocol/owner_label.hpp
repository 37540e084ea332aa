// What a heap's record says of its owners' releases. It is a suffix of the owner's label, which the
// nodes of release 0.3 pass on unread.
//
// A *keeper* is an owner that keeps the heap's mirrors and the copies of its journal true. Those of
// release 0.3 do not. A keeper's label ends in " +", and the leader adds the epoch from which every
// owner has been one. A leader of release 0.3 adds nothing, which vouches for no earlier owner.
#pragma once

#include <string>
#include <string_view>

#include "protocol/heap_record.hpp"

namespace farheap::protocol {

std::string keepers_label(std::string_view process);
/// The label without that suffix.
std::string_view owner_name(const HeapRecord& record);
/// Every owner from this epoch on has been a keeper. It is the next epoch if the last was not.
Epoch kept_since(const HeapRecord& record);
/// It does nothing unless the owner is a keeper.
void set_kept_since(HeapRecord& record, Epoch epoch);

}  // namespace farheap::protocol
