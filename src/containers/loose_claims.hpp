// The claims of local fields that are yet to be stored, by ticket. There is one table for the
// process, since such a field may pass between threads. It holds a bounded number for each heap,
// and the rest go to that heap's `SpilledTickets`. Thread-safe.
#pragma once

#include <cstdint>

#include "farheap/object_id.hpp"

namespace farheap::containers {

enum class Redemption : std::uint8_t { kGood, kVoid, kMaybeSpilled };

/// Returns the ID with a new ticket.
ObjectId issue_ticket(ObjectId id);
/// Whether the field's ticket was good. It no longer is. A spilled one may need the pool.
bool redeem_ticket(ObjectId field);
/// The same, but it looks only in the table.
Redemption redeem_ticket_locally(ObjectId field);
/// The same for a watcher, who stops watching. It is void if the ticket has been redeemed
/// meanwhile.
Redemption redeem_watched_ticket_locally(ObjectId field);
/// Makes a redeemed ticket good again.
void restore_ticket(ObjectId field);

}  // namespace farheap::containers
