#include "coordinator/state/shard_invariants.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "coordinator/state/cover.hpp"
#include "coordinator/state/spans.hpp"

namespace farheap::coordinator {
namespace {

using protocol::CopyPhase;
using protocol::Member;
using protocol::OustedCopy;
using protocol::Shard;

bool has_two_or_three_members(const Shard& shard) {
  return shard.members.size() == 2 || shard.members.size() == 3;
}

bool has_distinct_members(const Shard& shard) {
  return std::ranges::all_of(shard.members, [&](const Member& member) {
    return shard.find_member(member.server) == &member;
  });
}

bool has_possible_sources(const Shard& shard) {
  return std::ranges::all_of(shard.members, [](const Member& member) {
    return member.source == 0 || (!member.complete() && member.source != member.server);
  });
}

bool has_no_member_set_aside(const Shard& shard) {
  return std::ranges::none_of(
      shard.members, [&](const Member& member) { return shard.is_set_aside(member.server); });
}

bool has_storable_phases(const Shard& shard) {
  return std::ranges::all_of(shard.ousted, [](const OustedCopy& copy) {
    if (copy.phase == CopyPhase::kAbsent || is_member(copy.phase)) return false;
    return copy.phase == CopyPhase::kRolledBack ||
           copy.cutoff.has_value() == (copy.phase == CopyPhase::kRollingBack);
  });
}

struct Invariant {
  bool (*holds)(const Shard&);
  const char* breach;
};

constexpr std::array<Invariant, 5> kInvariants{{
    {has_two_or_three_members, "it would not have two or three members"},
    {has_distinct_members, "one server would be two members"},
    {has_possible_sources, "a member would pull from itself, or though it is complete"},
    {has_no_member_set_aside, "a member's copy would be set aside"},
    {has_storable_phases, "an ousted copy would have the wrong phase or cutoff"},
}};

}  // namespace

std::string find_breach(const Roster& roster, const Heap& heap, ShardIndex index, const Shard& next,
                        Authority authority) {
  const Shard& present = heap.record.shards[index];
  // A flaw that came with the record, as from an earlier release, must not stop the shard's repair.
  for (const auto& [holds, breach] : kInvariants) {
    if (!holds(next) && (present.members.empty() || holds(present))) return breach;
  }
  for (const ServerId id : servers_in(next)) {
    const CopyPhase from = present.phase_of(id);
    const CopyPhase to = next.phase_of(id);
    if (!may_become(from, to)) {
      return fmt::format("the copy on server {} cannot go from {} to {}", hex_id(id), name_of(from),
                         name_of(to));
    }
  }
  const bool is_given_up = present.lost && next.ousted.empty();
  if (present.has_earliest_writes() && !next.has_earliest_writes() && !is_given_up) {
    return "no copy would have its earliest writes";
  }
  if (authority == Authority::kOperator) return {};
  const ServerId holder = Cover(roster, heap, index, next).find_squandered_copy();
  return holder == 0 ? "" : fmt::format("it cannot spare its copy on server {}", hex_id(holder));
}

}  // namespace farheap::coordinator
