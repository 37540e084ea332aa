#include "coordinator/heaps/owner_watch.hpp"

#include <utility>

#include "coordinator/heaps/ownership.hpp"
#include "protocol/owner_label.hpp"

namespace farheap::coordinator {
namespace {

/// What the heap's servers see of its owner.
struct Sightings {
  bool any_witness = false;
  bool active = false;
  bool ended = false;
};

Sightings sightings_of_owner(Pool& pool, const Heap& heap) {
  Sightings seen;
  for (const auto& named : heap.record.servers) {
    const Server* server = pool.roster.find(named.server);
    if (server == nullptr || !server->audible) continue;
    // One that has just joined may have restarted, and the owner may not have dialled it again.
    const bool is_fresh =
        server->has_disk() && pool.now - server->joined_at < pool.policy.owner_timeout;
    seen.any_witness = seen.any_witness || !is_fresh;
    if (const protocol::HeapReport* report = server->report_on(heap.id())) {
      seen.active = seen.active || report->owner_active;
      seen.ended = seen.ended || report->ended_owner == heap.record.owner_token;
    }
  }
  return seen;
}

// One who keeps asking would otherwise win the heap at the first reset of the owner's connections.
bool may_redial(const Pool& pool, const Heap& heap) {
  return heap.taker_requests.active(pool.now) || heap.handover_requests.active(pool.now) ||
         heap.answers.length(pool.now) != Duration::zero();
}

}  // namespace

OwnerState contest_owner(Pool& pool, Heap& heap, std::uint64_t ended_owner) {
  if (heap.record.owner_token == 0) return OwnerState::kAbsent;
  // An owner whose open is still on its way to the store could not answer yet.
  if (!heap.published || heap.published->owner_epoch != heap.record.owner_epoch) {
    return OwnerState::kNotYetKnown;
  }
  if (!heap.contest.active(pool.now)) heap.owner_answered = false;
  if (std::exchange(heap.owner_answered, false)) {
    heap.answers.extend(pool.now);
    heap.contest = heap.silence = {};
    return OwnerState::kAnswering;
  }
  pool.actions.send(heap.owner_link, protocol::OwnerPing{{heap.id(), heap.record.owner_epoch}});

  const Sightings seen = sightings_of_owner(pool, heap);
  const bool has_proof = seen.ended || ended_owner == heap.record.owner_token;
  const bool is_connected = pool.catalog.owner_is_in_sight(heap);
  const bool needs_no_proof = !is_connected && !protocol::has_lifeline(heap.record);
  if (has_proof && !is_connected) return OwnerState::kAbsent;
  if (needs_no_proof && seen.any_witness && !may_redial(pool, heap)) return OwnerState::kAbsent;

  if (seen.active) heap.silence = {};
  const bool is_silent = heap.silence.extend(pool.now) >= pool.policy.owner_timeout;
  if (heap.contest.extend(pool.now) < pool.policy.owner_timeout) return OwnerState::kNotYetKnown;
  if (!is_silent && !seen.active) return OwnerState::kNotYetKnown;
  if (is_silent && (has_proof || needs_no_proof)) return OwnerState::kAbsent;
  // The next to ask gets a fresh look, since the owner may die meanwhile. One who asks for a
  // handover keeps asking anyway.
  if (!is_silent || !heap.handover_requests.active(pool.now)) heap.contest = {};
  return is_silent ? OwnerState::kSilent : OwnerState::kAnswering;
}

void OwnerEnds::note_report(const Server& server, HeapId heap) {
  const protocol::HeapReport* report = server.report_on(heap);
  if (report != nullptr && report->ended_owner != 0) unstored_.insert(heap);
}

std::vector<const Heap*> OwnerEnds::store() {
  std::vector<const Heap*> changed;
  std::erase_if(unstored_, [&](HeapId id) {
    Heap* heap = pool_.catalog.find(id);
    if (heap == nullptr) return pool_.catalog_checked;
    if (heap->record.owner_token == 0 || !sightings_of_owner(pool_, *heap).ended) return true;
    if (pool_.catalog.owner_is_in_sight(*heap) || !reason_to_doubt(pool_, *heap).empty())
      return false;
    if (protocol::has_lifeline(heap->record)) {
      protocol::set_has_lifeline(pool_.catalog.edit(*heap), false);
      changed.push_back(heap);
    }
    return true;
  });
  return changed;
}

}  // namespace farheap::coordinator
