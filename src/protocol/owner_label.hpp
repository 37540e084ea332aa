// What a heap's record says of its owner, as suffixes of the owner's label: "host:pid @site ! +7".
// Nodes of every release store a label as it is.
//
// A read width that this owner or an earlier one has asked for comes before the site, as " ~1".
//
// The *site* is where the process runs (client/site.hpp). The " !" says that the owner has a
// lifeline (owner_lifeline.hpp), and that no leader has seen it end.
//
// A *keeper* is an owner that keeps the heap's mirrors and the copies of its journal true, as every
// program does. Its label ends in " +", and the leader adds the epoch from which every owner has
// been one. A bare session, which knows nothing of such records, ends its label in " -". Up to
// release 0.3, a stored label may lack the sign or the epoch.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "protocol/client_control.hpp"
#include "protocol/heap_record.hpp"

namespace farheap::protocol {

std::string keepers_label(std::string_view process);
/// The label of the owner that this makes, still without the leader's additions.
std::string label_for(const OpenHeap& request);
/// The label without its suffixes.
std::string_view owner_name(const HeapRecord& record);
/// Empty if the owner gave none.
std::string_view owner_site(const HeapRecord& record);
/// Zero unless some owner has asked for one.
std::uint32_t asked_read_width(const HeapRecord& record);
bool has_lifeline(const HeapRecord& record);
void set_has_lifeline(HeapRecord& record, bool has);
/// Every owner from this epoch on has been a keeper. It is the next epoch if the last was not.
Epoch kept_since(const HeapRecord& record);
/// It does nothing unless the owner is a keeper.
void set_kept_since(HeapRecord& record, Epoch epoch);

}  // namespace farheap::protocol
