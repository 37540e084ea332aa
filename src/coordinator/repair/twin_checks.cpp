#include "coordinator/repair/twin_checks.hpp"

#include <utility>

#include "coordinator/state/cover.hpp"

namespace farheap::coordinator {
namespace {

constexpr Duration kWalkPause = std::chrono::milliseconds(200);
/// A twin whose count stays the same for this long has mended all that it can.
constexpr Duration kMendedAfter = std::chrono::seconds(3);
constexpr Duration kWalksCountFor = std::chrono::seconds(2);
constexpr std::size_t kMostAwaited = 256;

bool has_settled(const Walks& walks) { return walks.last_at - walks.first_at >= kMendedAfter; }

}  // namespace

bool has_mended(const Roster& roster, const Server& leaver, const Server& member, const Heap& heap,
                ShardIndex index) {
  const auto& by_copy = leaver.assigned.walks.by_copy;
  const auto found = by_copy.find({member.id(), heap.id(), index});
  if (found == by_copy.end()) return false;
  const Walks& walks = found->second;
  // A process that has started since its last walk knows of no mend.
  const bool has_given_up = has_settled(walks) && walks.first_at > member.joined_at &&
                            !Cover(roster, heap, index).is_being_mended();
  return walks.corrupt == 0 || has_given_up;
}

bool TwinChecks::has_passed(const Server& leaver, const Server& twin, HeapId heap,
                            ShardIndex index) {
  PartingWalks& walks = pool_.roster.at(leaver.id()).assigned.walks;
  Heap& checked = *pool_.catalog.find(heap);
  const protocol::Member* member = checked.record.shards[index].find_member(leaver.id());
  if (pool_.frozen.contains(heap)) return false;
  // Only a member that serves can be walked.
  if (member == nullptr || !Cover(pool_.roster, checked, index).serves(*member))
    return follow_mend(leaver, twin, checked, index);
  Walks& twins = walks.by_copy[{twin.id(), heap, index}];
  if (twins.corrupt == 0) return true;
  if (twins.corrupt) {
    const Walks& own = walks.by_copy[{leaver.id(), heap, index}];
    if (own.corrupt && has_settled(twins)) {
      if (own.corrupt >= twins.corrupt) return true;
      // The twin can give up a corrupt write that the leaver lacks only once its acknowledgement of
      // it no longer counts.
      pool_.catalog.end_epoch(checked, index);
      twins.first_at = twins.last_at;
    }
    ask(walks, leaver, heap, index);
  }
  ask(walks, twin, heap, index);
  return false;
}

bool TwinChecks::follow_mend(const Server& leaver, const Server& member, const Heap& heap,
                             ShardIndex index) {
  PartingWalks& round = pool_.roster.at(leaver.id()).assigned.walks;
  if (!has_mended(pool_.roster, leaver, member, heap, index)) {
    ask(round, member, heap.id(), index);
    return false;
  }
  if (&leaver == &member) round.by_copy.erase({member.id(), heap.id(), index});
  return true;
}

void TwinChecks::ask(PartingWalks& round, const Server& server, HeapId heap, ShardIndex index) {
  Walks& walks = round.by_copy[{server.id(), heap, index}];
  if (std::exchange(round.round_at, pool_.now) != pool_.now) round.asked_in_round = 0;
  if (server.link == 0 || pool_.now < walks.ask_at || ++round.asked_in_round > kMostAwaited) return;
  if (std::exchange(walks.asked_on, server.link) == server.link) return;
  walks.asked = want_digest(heap, index, pool_.now);
  pool_.actions.send(server.link, walks.asked);
}

void TwinChecks::digest_arrived(const Server& server, const protocol::Digest& digest) {
  for (auto& [id, leaver] : pool_.roster.servers()) {
    auto& copies = leaver.assigned.walks.by_copy;
    const auto found = copies.find({server.id(), digest.heap, digest.shard});
    if (found == copies.end() || !digest.answers(found->second.asked)) continue;
    Walks& walks = found->second;
    walks.asked_on = 0;
    walks.ask_at = pool_.now + kWalkPause;
    const bool has_walked = digest.steady || digest.owner_epoch != 0;
    if (!has_walked) continue;
    if (std::exchange(walks.corrupt, digest.corrupt) != digest.corrupt ||
        walks.first_at <= server.joined_at) {
      walks.first_at = pool_.now;
    }
    walks.last_at = pool_.now;
  }
}

void TwinChecks::tick() {
  for (auto& [id, leaver] : pool_.roster.servers()) {
    PartingWalks& walks = leaver.assigned.walks;
    const bool is_leaving = leaver.stop_asked_at || pool_.now - walks.round_at < kWalksCountFor;
    if (!leaver.up() || !is_leaving) walks.by_copy.clear();
  }
}

}  // namespace farheap::coordinator
