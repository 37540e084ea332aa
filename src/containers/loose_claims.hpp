// The claims of local fields that are yet to be stored, by ticket. There is one table for the
// process, since such a field may pass between threads. Thread-safe.
#pragma once

#include "farheap/object_id.hpp"

namespace farheap::containers {

/// Returns the ID with a new ticket.
ObjectId issue_ticket(ObjectId id);
/// Whether the field's ticket was good. It no longer is.
bool redeem_ticket(ObjectId field);
/// Makes a redeemed ticket good again.
void restore_ticket(ObjectId field);

}  // namespace farheap::containers
