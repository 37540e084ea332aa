// How much the pool can hold, and how much of that is taken.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "coordinator/placement/ration.hpp"
#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

struct Space {
  std::uint64_t capacity_bytes = 0;  // Of the servers that are up and staying.
  std::uint64_t headroom_bytes = 0;  // The part of it that is kept for repair.
  std::uint64_t used_bytes = 0;
  std::uint64_t credit_bytes = 0;
  /// The part of the capacity that can hold pairs of copies in different failure domains.
  std::uint64_t paired_bytes = 0;
  std::uint64_t largest_domain_bytes = 0;
  /// With two domains and a server to repair to: what fits, a copy in each, after a server's loss.
  std::uint64_t two_domain_limit_bytes = 0;
  std::uint64_t pair_limit_bytes = 0;  // What the two largest servers would be allowed alone.
  bool lacks_repair_room = false;      // That is the limit, though it is too high for a repair.
  std::size_t staying_servers = 0;
  std::size_t staying_domains = 0;

  std::uint64_t limit_bytes() const { return excess(capacity_bytes, headroom_bytes); }
  bool can_spare_a_domain() const { return staying_domains >= 3; }
};

/// The servers whose memory counts, in order of ID: those that are up, but only the last one heard
/// at each address, since a server that has restarted may still be taken to be up.
std::vector<const Server*> counted_servers(Roster& roster);

/// `leaver`, if given, counts as draining.
Space measure_space(Roster& roster, const Server* leaver = nullptr);

/// The same, with the headroom that the loss of a failure domain needs.
Space measure_space(Pool& pool);

/// Follows the servers with `Pool::domain_limit_bytes` and `Pool::two_domain_limit_bytes`. A
/// failure lowers neither, since that is what the room was kept for. A server that is drained or
/// forgotten lowers them by no more than it added. `leavers` are those that have done so. It starts
/// empty in each term, whose first limits come from the last leader, and so allow for those that
/// have left.
void revise_domain_limit(Pool& pool, std::optional<std::set<ServerId>>& leavers);
/// Whether the first limit applies, and no failure has used up the room that it keeps.
bool keeps_room_for_a_domain(Pool& pool);
/// The same for the second.
bool keeps_room_in_two_domains(Pool& pool);

void revise_pair_limit(Pool& pool);

/// What the server counts as used, beyond its heaps' objects.
std::uint64_t overhead_of(const Server& server);
/// Whether the pool is past its limit, and some server has overhead, which a new heap would add to.
bool is_overrun_by_overhead(Roster& roster);

/// How the pool's use will change once every shard has its two copies on counted servers.
struct PendingBytes {
  std::uint64_t incoming = 0;  // Includes repairs that have yet to start.
  std::uint64_t outgoing = 0;
  std::uint64_t guessed = 0;  // The part of `incoming` that may never come.
};

PendingBytes measure_pending(Pool& pool);

/// Whether it has shards that are not lost, and this leader has heard the size of none.
bool is_of_unknown_size(Pool& pool, const Heap& heap);
/// Adds what the heap lacks of two copies of each shard, and what it takes beyond them.
void add_pending(Pool& pool, const Heap& heap, PendingBytes& pending);
/// Adds what each server last reported of the heap's released copies, with their share of credit.
void add_released(Pool& pool, const Heap& heap, std::map<ServerId, std::uint64_t>& bytes);

}  // namespace farheap::coordinator
