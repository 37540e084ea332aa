// The claims of local fields that are yet to be stored, by ticket. There is one table for the
// process, since such a field may pass between threads. It holds a bounded number for each heap,
// and the rest go to that heap's `SpilledTickets`. Thread-safe.
//
// A shared object can have more claims than there are serial numbers, so some must share a ticket.
// Those that an `Owned` watches have odd serial numbers and the others even ones, and so no store
// of another field is taken for that of the `Owned`.
#pragma once

#include <cstdint>
#include <optional>

#include "farheap/detail/claims.hpp"
#include "farheap/object_id.hpp"

namespace farheap::containers {

enum class Redemption : std::uint8_t { kGood, kVoid, kMaybeSpilled };

/// Returns the ID with a new ticket, which is good until the heap is opened again.
ObjectId issue_ticket(const detail::Claim& claim);
/// The same, for a field of an `Owned`.
detail::WatchedField issue_watched_ticket(const detail::AnyOwningField& field);
/// Whether its ticket is issued only once, so that no copy that was spent earlier can have it too.
bool has_one_off_ticket(ObjectId field);
/// Whether the field's ticket was good. It no longer is. A spilled one may need the pool.
bool redeem_ticket(ObjectId field);
/// The same, but it looks only in the table.
Redemption redeem_ticket_locally(ObjectId field);
/// Whether `redeem_ticket` would succeed.
bool is_good_ticket(ObjectId field);
/// Makes a redeemed ticket good again.
void restore_ticket(ObjectId field, detail::Opening opening);
/// Makes it good for one more claim, which no one watches.
void add_claim_to_ticket(ObjectId field, detail::Opening opening);

enum class Watcher : std::uint8_t { kNone, kThisField, kAnotherField };
/// Where watchers share a ticket and one has redeemed it, nothing says which.
enum class InDoubt : bool { kTakeNone, kTakeClaim };

/// The caller brings a claim for the ticket, unless that is spent.
void start_watch(detail::WatchedField watched, bool has_claim, detail::Opening opening);
/// Whether the caller gets a claim back. Nothing if the field was not watched.
std::optional<bool> end_watch(detail::WatchedField watched, InDoubt in_doubt);
Watcher watcher_of(detail::WatchedField field);

}  // namespace farheap::containers
