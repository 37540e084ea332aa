#include "coordinator/placement/space.hpp"

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <string_view>
#include <utility>

#include "coordinator/placement/placement.hpp"
#include "protocol/released_copy.hpp"

namespace farheap::coordinator {
namespace {

constexpr std::size_t kMostServersOutOfReach = 8;

std::uint64_t credit_on(const Server& server, const Heap& heap) {
  const protocol::HeapReport* report = server.report_on(heap.id());
  return report != nullptr ? report->credit_bytes : 0;
}

/// An owner goes on spending a shard's credit on one member while the other is out of reach. This
/// is what that other will have to take beyond its own credit: its share of its partners' credit,
/// and what they have stored meanwhile.
std::uint64_t uncovered_bytes(Pool& pool, const Heap& heap, const Server& server) {
  std::uint64_t bytes = 0;
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    const protocol::Shard& shard = heap.record.shards[index];
    const protocol::Member* own = shard.find_member(server.id());
    if (own == nullptr) continue;
    std::uint64_t credit = 0;
    for (const protocol::Member& member : shard.members) {
      if (&member == own) continue;
      credit = std::max(credit, pool.roster.at(member.server).credit_per_shard(heap.id()));
    }
    bytes += credit;
    if (server.up() && own->complete()) {
      bytes += pool.shard_bytes(heap, index) - server.bytes_in(heap.id(), index);
    }
  }
  return excess(bytes, credit_on(server, heap));
}

/// The same for the servers that are still up, but silent or out of an owner's reach.
std::uint64_t uncovered_bytes(Pool& pool, const std::vector<const Server*>& counted) {
  std::uint64_t bytes = 0;
  std::size_t examined = 0;
  for (const Server* server : counted) {
    if (server->audible && pool.now >= server->complained_of_until) continue;
    // So many at once mean a stall or an overload, which this must not add to.
    if (++examined > kMostServersOutOfReach) break;
    for (const auto& [id, copies] : server->assigned.copies_by_heap) {
      const Heap& heap = *pool.catalog.find(id);
      if (!server->audible || server->disk.is_slow ||
          heap.had_trouble_with(server->id(), kComplaintsFreshFor, pool.now)) {
        bytes += uncovered_bytes(pool, heap, *server);
      }
    }
  }
  return bytes;
}

/// What the servers that have restarted may yet have to take, since their disks can be old.
std::uint64_t unrestored_bytes(Pool& pool, const std::vector<const Server*>& counted) {
  std::uint64_t bytes = 0;
  for (const Server* server : counted) {
    if (!server->has_doubts) continue;
    for (const auto& [id, copies] : server->assigned.copies_by_heap)
      bytes += uncovered_bytes(pool, *pool.catalog.find(id), *server);
  }
  return bytes;
}

/// The credit that owners will claim on replacements which have yet to get their orders. That can
/// take as long as etcd is out, and the owners go on buying from the other members meanwhile.
std::uint64_t unclaimed_bytes(Pool& pool) {
  std::uint64_t bytes = 0;
  for (const HeapId id : pool.unsettled) {
    const Heap* heap = pool.catalog.find(id);
    if (heap == nullptr) continue;
    for (const protocol::Shard& shard : heap->record.shards) {
      if (shard.members.size() != 2) continue;
      for (std::size_t place = 0; place < 2; ++place) {
        const protocol::Member& member = shard.members[place];
        if (member.complete()) continue;
        const Server& server = pool.roster.at(member.server);
        const protocol::HeapReport* report = server.report_on(id);
        if (!server.audible || (report != nullptr && report->epoch >= member.since)) continue;
        bytes += pool.roster.at(shard.members[1 - place].server).credit_per_shard(id);
      }
    }
  }
  return bytes;
}

struct Estimate {
  std::uint64_t known = 0;
  std::uint64_t guessed = 0;
};

std::uint64_t largest_capacity(Roster& roster) {
  std::uint64_t largest = 0;
  for (const auto& [id, server] : roster.servers()) {
    if (server.up()) largest = std::max(largest, server.about.capacity_bytes);
  }
  return largest;
}

/// Whether any server with the shard's earliest writes passes the test. Those are its complete
/// members or, if it has none, the ousted copies that were complete.
template <class Test>
bool any_origin(Pool& pool, const protocol::Shard& shard, const Test& test) {
  if (std::ranges::any_of(shard.members, &protocol::Member::complete)) {
    return std::ranges::any_of(shard.members, [&](const protocol::Member& member) {
      return member.complete() && test(pool.roster.at(member.server));
    });
  }
  return std::ranges::any_of(shard.ousted, [&](const protocol::OustedCopy& copy) {
    return copy.since == 0 && test(pool.roster.at(copy.server));
  });
}

/// No room is kept for such a shard. A frozen heap's record cannot say that one is lost.
bool is_given_up(Pool& pool, const Heap& heap, const protocol::Shard& shard) {
  return shard.lost || (pool.frozen.contains(heap.id()) &&
                        !any_origin(pool, shard, std::not_fn(&Server::given_up)));
}

bool size_is_known(Pool& pool, const Heap& heap, ShardIndex index) {
  return any_origin(pool, heap.record.shards[index],
                    [&](const Server& server) { return server.report_on(heap.id()) != nullptr; });
}

/// A new leader may have heard from no holder of a shard, and then goes by the largest of the
/// heap's others. One that is over twice their mean holds a large value, and says little of the
/// rest.
std::optional<std::uint64_t> likely_shard_bytes(Pool& pool, const Heap& heap) {
  std::uint64_t largest = 0;
  std::uint64_t total = 0;
  std::uint64_t count = 0;
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    if (!size_is_known(pool, heap, index)) continue;
    const std::uint64_t bytes = pool.shard_bytes(heap, index);
    largest = std::max(largest, bytes);
    total += bytes;
    ++count;
  }
  if (count == 0) return std::nullopt;
  return std::min(largest, 2 * total / count);
}

/// The shards of which the server is still a member, and the credit that will be claimed on its
/// replacements. If the size of none of the heap's shards is known, it guesses `most_bytes`.
Estimate bytes_to_replace(Pool& pool, const Heap& heap, const Server& server,
                          std::uint64_t most_bytes) {
  std::uint64_t bytes = 0;
  std::uint64_t unknown = 0;
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    const protocol::Shard& shard = heap.record.shards[index];
    if (is_given_up(pool, heap, shard) || shard.find_member(server.id()) == nullptr) continue;
    if (size_is_known(pool, heap, index)) {
      bytes += pool.shard_bytes(heap, index);
    } else {
      ++unknown;
    }
  }
  const std::optional<std::uint64_t> guess = unknown > 0 ? likely_shard_bytes(pool, heap) : 0;
  if (!guess) return {.guessed = most_bytes};
  return {.known = bytes + credit_on(server, heap) + uncovered_bytes(pool, heap, server),
          .guessed = unknown * *guess};
}

/// Sizes the shards of one heap that lie only on silent servers. What those return with comes on
/// top of whatever has been written since.
class SilentShards {
 public:
  SilentShards(Pool& pool, const Heap& heap, std::uint64_t most_bytes = UINT64_MAX)
      : pool_(pool), heap_(heap), most_bytes_(most_bytes) {}

  /// One copy's last known size, or a guess. Zero for any other shard.
  Estimate size_of(ShardIndex index) {
    const protocol::Shard& shard = heap_.record.shards[index];
    const auto was_heard = [&](const Server& server) {
      return server.reported || server.report_on(heap_.id()) != nullptr;
    };
    const auto is_heard = [&](const Server& server) { return server.up() && was_heard(server); };
    if (is_given_up(pool_, heap_, shard) || any_origin(pool_, shard, is_heard)) return {};
    if (!any_origin(pool_, shard, was_heard)) return {.guessed = guess()};
    std::uint64_t bytes = 0;
    for (const auto& named : heap_.record.servers) {
      const Server& server = pool_.roster.at(named.server);
      if (!server.up()) bytes = std::max(bytes, server.bytes_in(heap_.id(), index));
    }
    return {.known = bytes};
  }

 private:
  /// With no other shard to go by, the heap is taken to fill its silent servers, up to
  /// `most_bytes_`.
  std::uint64_t guess() {
    if (!guess_) guess_ = likely_shard_bytes(pool_, heap_);
    if (guess_) return *guess_;
    const auto silent = std::ranges::count_if(heap_.record.servers, [&](const auto& named) {
      const Server& server = pool_.roster.at(named.server);
      return !server.up() || !server.reported;
    });
    const std::uint64_t room = largest_capacity(pool_.roster) * std::max<std::uint64_t>(silent, 2);
    return guess_.emplace(std::min(room, most_bytes_) / (2 * heap_.record.shards.size()));
  }

  Pool& pool_;
  const Heap& heap_;
  std::uint64_t most_bytes_;
  std::optional<std::uint64_t> guess_;
};

/// Shards move whole, so an exact fit would leave the last ones stranded.
std::uint64_t domain_limit_of(const Space& space) {
  if (!space.can_spare_a_domain()) return 0;
  const std::uint64_t others = space.capacity_bytes - space.largest_domain_bytes;
  return others - (std::min(space.largest_domain_bytes, others) / 8);
}

struct Domain {
  std::uint64_t capacity_bytes = 0;
  std::uint64_t largest_server_bytes = 0;

  /// What it can hold once it has lost a server, unless that was its only one.
  std::uint64_t lasting_bytes() const {
    const std::uint64_t rest = capacity_bytes - largest_server_bytes;
    const std::uint64_t left = rest != 0 ? rest : capacity_bytes;
    return left - (std::min(largest_server_bytes, left) / 8);
  }
};

/// Moves a limit that is in force toward what the servers now allow, or starts one once the pool is
/// within it. `departed_bytes` of it have just been taken out of the pool.
void follow_limit(Pool& pool, std::uint64_t& in_force, std::uint64_t allowed,
                  std::uint64_t departed_bytes) {
  if (in_force != 0) {
    const bool ends = departed_bytes != 0 && allowed == 0;
    in_force = ends ? 0 : std::max(excess(in_force, departed_bytes), allowed);
    return;
  }
  if (allowed == 0) return;
  const std::uint64_t used_bytes = measure_space(pool.roster).used_bytes;
  if (used_bytes <= allowed &&
      std::ranges::all_of(counted_servers(pool.roster), &Server::reported) &&
      used_bytes + measure_pending(pool).incoming <= allowed) {
    in_force = allowed;
  }
}

/// What such shards will take beyond what is counted for their repair.
Estimate bytes_to_return(Pool& pool) {
  Estimate sum;
  for (const HeapId id : pool.unsettled) {
    const Heap* heap = pool.catalog.find(id);
    if (heap == nullptr) continue;
    SilentShards silent(pool, *heap);
    for (ShardIndex index = 0; index < heap->record.shards.size(); ++index) {
      const protocol::Shard& shard = heap->record.shards[index];
      const Estimate size = silent.size_of(index);
      if (size.known + size.guessed == 0) continue;
      std::uint64_t takers = 0;
      std::uint64_t written_since = 0;
      for (const protocol::Member& member : shard.members) {
        const Server& server = pool.roster.at(member.server);
        if (!server.up()) continue;
        ++takers;
        written_since = std::max(written_since, server.bytes_in(id, index));
      }
      // A repair expects only the larger of the two parts.
      sum.known += 2 * std::min(size.known, written_since);
      sum.guessed += takers * size.guessed;
    }
  }
  return sum;
}

}  // namespace

std::vector<const Server*> counted_servers(Roster& roster) {
  std::map<std::string_view, const Server*> by_address;
  for (const auto& [id, server] : roster.servers()) {
    if (!server.up() || server.about.capacity_bytes == 0) continue;
    const Server*& latest = by_address[server.about.address];
    if (latest == nullptr || server.heard_at > latest->heard_at) latest = &server;
  }
  std::vector<const Server*> counted;
  for (const auto& [address, server] : by_address) counted.push_back(server);
  std::ranges::sort(counted, {}, &Server::id);
  return counted;
}

Space measure_space(Roster& roster, const Server* leaver) {
  Space space;
  std::uint64_t largest = 0;
  std::uint64_t second_largest = 0;
  std::map<std::string_view, Domain> by_domain;
  for (const Server* server : counted_servers(roster)) {
    space.used_bytes += server->latest.used_bytes;
    space.credit_bytes += server->latest.credit_bytes;
    // One that steps out counts until it has gone, unless another would go on the strength of that.
    const bool goes_too = leaver != nullptr && server->assigned.steps_out;
    const bool is_useless = server->unreachable_by_own_fault || server->has_failed_drive() ||
                            (!server->reached && server->assigned.copies == 0);
    if (server->assigned.draining || server == leaver || goes_too || is_useless) continue;
    ++space.staying_servers;
    space.capacity_bytes += server->about.capacity_bytes;
    second_largest = std::max(second_largest, std::min(largest, server->about.capacity_bytes));
    largest = std::max(largest, server->about.capacity_bytes);
    Domain& domain = by_domain[server->about.failure_domain];
    domain.capacity_bytes += server->about.capacity_bytes;
    domain.largest_server_bytes =
        std::max(domain.largest_server_bytes, server->about.capacity_bytes);
  }
  space.staying_domains = by_domain.size();
  // No shard has both copies in the largest domain, or on the largest server if that is the only.
  std::uint64_t largest_domain = largest;
  for (const auto& [name, domain] : by_domain) {
    if (by_domain.size() > 1) largest_domain = std::max(largest_domain, domain.capacity_bytes);
  }
  if (by_domain.size() == 2 && space.staying_servers >= 3) {
    space.two_domain_limit_bytes = 2 * std::min(by_domain.begin()->second.lasting_bytes(),
                                                by_domain.rbegin()->second.lasting_bytes());
  }
  space.largest_domain_bytes = largest_domain;
  space.pair_limit_bytes = std::min(2 * second_largest, largest + second_largest - (largest / 8));
  space.paired_bytes = std::min(space.capacity_bytes, 2 * (space.capacity_bytes - largest_domain));
  // The others can absorb any one server when all the data fits without the largest. Shards move
  // whole, and never next to their other copy, so an exact fit would leave the last ones stranded.
  // Two servers have nowhere to repair to, but must not fill past what three would be allowed.
  space.headroom_bytes = (space.staying_servers >= 3 ? largest : 0) + (largest / 8);
  if (space.staying_servers >= 3) {
    // The survivors must also pair up, and the largest of them holds only one copy of each shard.
    const std::uint64_t pairable = 2 * (space.capacity_bytes - largest - second_largest);
    const std::uint64_t limit = pairable - (std::min(largest, pairable) / 8);
    space.headroom_bytes = std::max(space.headroom_bytes, excess(space.capacity_bytes, limit));
  }
  return space;
}

Space measure_space(Pool& pool) {
  Space space = measure_space(pool.roster);
  if (pool.keeps_pair_limit.value_or(false) && space.pair_limit_bytes > space.limit_bytes()) {
    space.headroom_bytes = space.capacity_bytes - space.pair_limit_bytes;
    space.lacks_repair_room = true;
  }
  const auto enforce = [&](std::uint64_t in_force, std::uint64_t allowed) {
    if (in_force == 0 || allowed == 0) return;
    const std::uint64_t limit = std::max(in_force, allowed);
    space.headroom_bytes = std::max(space.headroom_bytes, excess(space.capacity_bytes, limit));
  };
  enforce(pool.domain_limit_bytes, domain_limit_of(space));
  enforce(pool.two_domain_limit_bytes, space.two_domain_limit_bytes);
  return space;
}

void revise_pair_limit(Pool& pool) {
  const auto is_unheard = [](const auto& entry) {
    return entry.second.up() && !entry.second.reported;
  };
  if (!pool.has_heard_every_server() || std::ranges::any_of(pool.roster.servers(), is_unheard))
    return;
  const Space space = measure_space(pool.roster);
  // A new leader must not take a pool that is a little past its limit for such a one.
  const std::uint64_t most_bytes =
      space.limit_bytes() + (pool.keeps_pair_limit.has_value() ? 0 : space.limit_bytes() / 8);
  pool.keeps_pair_limit =
      space.staying_servers < 3 ||
      (pool.keeps_pair_limit.value_or(true) && space.pair_limit_bytes > space.limit_bytes() &&
       pool.two_copies_bytes() > most_bytes);
}

bool keeps_room_for_a_domain(Pool& pool) {
  return pool.domain_limit_bytes != 0 &&
         pool.domain_limit_bytes <= domain_limit_of(measure_space(pool.roster));
}

bool keeps_room_in_two_domains(Pool& pool) {
  return pool.two_domain_limit_bytes != 0 &&
         pool.two_domain_limit_bytes <= measure_space(pool.roster).two_domain_limit_bytes;
}

void revise_domain_limit(Pool& pool, std::optional<std::set<ServerId>>& leavers) {
  const Space space = measure_space(pool.roster);
  const auto earlier = std::exchange(leavers, std::set<ServerId>());
  std::uint64_t departed_bytes = 0;
  for (const auto& [id, server] : pool.roster.servers()) {
    if (!server.assigned.draining && !server.forgotten) continue;
    leavers->insert(id);
    if (!earlier || earlier->contains(id)) continue;
    departed_bytes += server.about.capacity_bytes != 0 ? server.about.capacity_bytes
                                                       : largest_capacity(pool.roster);
  }
  follow_limit(pool, pool.domain_limit_bytes, domain_limit_of(space), departed_bytes);
  // A pool that has only lost its third domain may use the room that it kept for that.
  if (space.can_spare_a_domain() || pool.domain_limit_bytes != 0) {
    pool.two_domain_limit_bytes = 0;
  } else {
    follow_limit(pool, pool.two_domain_limit_bytes, space.two_domain_limit_bytes,
                 2 * departed_bytes);
  }
}

bool is_of_unknown_size(Pool& pool, const Heap& heap) {
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    if (size_is_known(pool, heap, index)) return false;
  }
  return !std::ranges::all_of(heap.record.shards, [&](const protocol::Shard& shard) {
    return is_given_up(pool, heap, shard);
  });
}

void add_pending(Pool& pool, const Heap& heap, PendingBytes& pending) {
  const auto is_whole = [&](const protocol::Member& member) {
    const Server& server = pool.roster.at(member.server);
    return member.complete() && server.up() && server.reported && !server.has_doubts &&
           !heap.had_trouble_with(member.server, kComplaintsFreshFor, pool.now);
  };
  SilentShards silent(pool, heap, pool.sizes.most_bytes(heap.record).value_or(UINT64_MAX));
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    const protocol::Shard& shard = heap.record.shards[index];
    const auto whole_copies = std::ranges::count_if(shard.members, is_whole);
    if (whole_copies == 2 && shard.members.size() == 2 && shard.ousted.empty()) continue;
    std::uint64_t total = 0;
    std::uint64_t largest = 0;
    for (const auto& named : heap.record.servers) {
      const Server* server = pool.roster.find(named.server);
      if (server == nullptr || !server->up() || !shard.holds(named.server)) continue;
      const std::uint64_t bytes =
          server->bytes_in(heap.id(), index) + server->credit_per_shard(heap.id());
      total += bytes;
      largest = std::max(largest, bytes);
    }
    pending.outgoing += excess(total, 2 * largest);
    if (whole_copies < 2 && !shard.lost) pending.incoming += excess(2 * largest, total);
    const Estimate size = silent.size_of(index);
    pending.incoming += 2 * (size.known + size.guessed);
    // What the members hold may all have been copied from the silent server.
    pending.guessed += 2 * (size.guessed + std::min(size.known, largest));
  }
}

void add_released(Pool& pool, const Heap& heap, std::map<ServerId, std::uint64_t>& bytes) {
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    const protocol::Shard& shard = heap.record.shards[index];
    for (const protocol::OustedCopy& copy : shard.ousted) {
      if (protocol::is_released(copy) && shard.find_ousted(copy.server) == &copy)
        bytes[copy.server] += pool.held_on(copy.server, heap, index);
    }
  }
}

std::uint64_t overhead_of(const Server& server) {
  std::uint64_t in_heaps = 0;
  for (const auto& [heap, report] : server.heaps) in_heaps += report.used_bytes();
  return excess(server.latest.used_bytes, in_heaps);
}

bool is_overrun_by_overhead(Roster& roster) {
  const Space space = measure_space(roster);
  return space.used_bytes > space.limit_bytes() &&
         std::ranges::any_of(counted_servers(roster),
                             [](const Server* server) { return overhead_of(*server) > 0; });
}

PendingBytes measure_pending(Pool& pool) {
  const std::vector<const Server*> counted = counted_servers(pool.roster);
  const std::uint64_t capacity = largest_capacity(pool.roster);
  const Estimate returning = bytes_to_return(pool);
  // However many heaps are guessed at, they fit on the silent servers.
  const std::uint64_t silent = pool.roster.servers().size() - counted.size();
  const std::uint64_t guessed =
      std::min(returning.guessed, capacity * std::max<std::uint64_t>(silent, 2));
  const std::uint64_t credit = uncovered_bytes(pool, counted) + unclaimed_bytes(pool);
  // Even a known size may come on top of nothing, if the members had copied what they hold.
  const std::uint64_t doubtful = returning.known + guessed + unrestored_bytes(pool, counted);
  PendingBytes pending{.incoming = credit + doubtful, .guessed = doubtful};
  for (const auto& [id, server] : pool.roster.servers()) {
    if (std::ranges::binary_search(counted, id, {}, &Server::id)) {
      pending.incoming += server.assigned.incoming_bytes;
      pending.outgoing += server.assigned.outgoing_bytes + server.assigned.ousted_bytes;
      continue;
    }
    Estimate sum;
    for (const auto& [heap, copies] : server.assigned.copies_by_heap) {
      const Estimate one = bytes_to_replace(pool, *pool.catalog.find(heap), server, capacity);
      sum.known += one.known;
      sum.guessed += one.guessed;
    }
    const std::uint64_t bytes =
        std::min(sum.known + sum.guessed, std::max(capacity, server.about.capacity_bytes));
    pending.incoming += bytes;
    pending.guessed += excess(bytes, sum.known);
  }
  return pending;
}

}  // namespace farheap::coordinator
