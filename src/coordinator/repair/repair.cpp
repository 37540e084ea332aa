#include "coordinator/repair/repair.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "coordinator/repair/catch_up.hpp"
#include "coordinator/repair/shard_facts.hpp"
#include "coordinator/state/spans.hpp"
#include "protocol/released_copy.hpp"

namespace farheap::coordinator {
namespace {

using namespace std::chrono_literals;
using protocol::FillState;
using protocol::Member;
using protocol::Shard;

constexpr Duration kSweepInterval = 250ms;
/// By then the short timeouts of a review have passed.
constexpr Duration kOnlyWaitsAfter = 5s;
constexpr std::size_t kMostHeapsReviewedAtOnce = 256;
constexpr std::size_t kHeapsInASlice = 32;
constexpr Duration kSliceInterval = 50ms;
constexpr Duration kSlownessRememberedFor = 30s;
constexpr Duration kDoubtfulSlownessLasts = 1s;
/// An owner reports only when a late answer comes.
constexpr Duration kLongestGapInSlowReports = 2s;
constexpr Duration kDiskWaitsBelievedAfter = 1500ms;
/// A pull waits for up to two syncs, and counts as stalled after two seconds.
constexpr Duration kSyncThatStallsAFill = 1s;

bool stalls_fills(const Server& server) {
  return server.disk.is_slow && server.disk.sync_time >= kSyncThatStallsAFill;
}

void count_transfers(Pool& pool, const Heap& heap, ShardIndex index) {
  const Shard& shard = heap.record.shards[index];
  const auto pulls = [](const Member& member) { return member.source != 0; };
  if (std::ranges::all_of(shard.members, &Member::complete) ||
      (shard.lost && std::ranges::none_of(shard.members, pulls))) {
    return;
  }
  const std::uint64_t bytes = pool.shard_bytes(heap, index);
  for (const Member& member : shard.members) {
    if (member.complete()) continue;
    Server& target = pool.roster.at(member.server);
    target.assigned.incoming_bytes += bytes - target.bytes_in(heap.id(), index);
    ++target.assigned.transfers;
    if (shard.members.size() == 2 && member.source != 0) target.assigned.repairing = true;
    if (member.source != 0) continue;
    std::set<ServerId> no_longer_awaited;
    if (awaits_return(pool, heap, index, shard, no_longer_awaited))
      target.assigned.is_substitute = true;
    for (const ServerId id : no_longer_awaited) stop_awaiting(pool, pool.roster.at(id));
  }
  // With no complete member, nobody reports how the shard has grown, and these allow for that.
  const bool size_is_known = std::ranges::any_of(shard.members, &Member::complete);
  for (const protocol::OustedCopy& copy : shard.ousted) {
    const bool is_first_span = shard.find_ousted(copy.server) == &copy;
    if (!size_is_known || !is_first_span || shard.find_member(copy.server) != nullptr) continue;
    Server& holder = pool.roster.at(copy.server);
    holder.assigned.ousted_bytes += holder.bytes_in(heap.id(), index);
  }
  if (shard.members.size() > 2) {
    Assignment& leaver = pool.roster.at(shard.members[1].server).assigned;
    leaver.outgoing_bytes += bytes;
    ++leaver.transfers;
  }
}

bool is_member_in_doubt(const Server& server, const Heap& heap) {
  for (ShardIndex index = 0; server.has_disk() && index < heap.record.shards.size(); ++index) {
    const bool is_member = heap.record.shards[index].find_member(server.id()) != nullptr;
    if (is_member && doubts_copy(server, heap, index)) return true;
  }
  return false;
}

/// Whether the server's copy and the filling members hold every saved write between them.
bool completes(const Shard& shard, ServerId holder) {
  const auto counts = [&](ServerId id) {
    const Member* member = shard.find_member(id);
    return id == holder || (member != nullptr && !member->complete());
  };
  return covered(shard, counts, shard.epoch);
}

/// Whether the heap's reviews are timing or following something.
bool needs_each_sweep(const Heap& heap, Instant now) {
  const auto any_active = [&](const auto& streaks) {
    return std::ranges::any_of(streaks, [&](const auto& one) { return one.second.active(now); });
  };
  return any_active(heap.complaints) || any_active(heap.unheard_orders) ||
         any_active(heap.stuck_checks) || !heap.questions.empty() || !heap.maybe_unmended.empty();
}

bool spans_domains(Roster& roster) {
  const Server* first = nullptr;
  for (const auto& [id, server] : roster.servers()) {
    if (!server.up() || !server.reported || server.unreachable || server.assigned.draining)
      continue;
    if (first == nullptr) first = &server;
    if (!server.shares_domain(*first)) return true;
  }
  return false;
}

}  // namespace

bool is_at_rest(const Pool& pool, const Shard& shard) {
  return shard.members.size() == 2 && std::ranges::all_of(shard.members, &Member::complete) &&
         std::ranges::all_of(shard.ousted, [&](const protocol::OustedCopy& copy) {
           return is_released(copy) && !pool.roster.at(copy.server).audible;
         });
}

bool is_movable(Pool& pool, const Shard& shard) {
  return is_at_rest(pool, shard) && std::ranges::all_of(shard.members, [&](const Member& member) {
           const Server& server = pool.roster.at(member.server);
           return server.audible && !server.restarting;
         });
}

bool can_spare(Pool& pool, const Heap& heap, ShardIndex index, const Server& from) {
  const Shard& shard = heap.record.shards[index];
  return pool.has_heard_readers() && is_movable(pool, shard) &&
         !heap.snapshots.need(shard, index, from.id(), pool.now);
}

void move_copy(Pool& pool, Placer& placer, Heap& heap, ShardIndex index, Server& from, Server& to) {
  Shard shard = heap.record.shards[index];
  const std::uint64_t bytes = pool.shard_bytes(heap, index);
  placer.spread().note_move(role_of(shard, from.id()), from.id(), to.id());
  book_transfer(pool, heap, to, pool.shard_bytes_with_credit(heap, index));
  const bool spares_leaver = from.assigned.draining && from.assigned.transfers > 0;
  from.assigned.outgoing_bytes += bytes;
  ++from.assigned.transfers;
  heap.snapshots.note_new_copy(index, to.id());
  begin_move(shard, from.id(), to.id(), heap.next_epoch(), spares_leaver);
  pool.catalog.set_shard(heap, index, std::move(shard), "a move begins");
}

bool may_swap(Pool& pool, const Shard& shard) {
  return is_movable(pool, shard) && !pool.roster.at(shard.members.back().server).may_spill();
}

void swap_copies(Pool& pool, Placer& placer, Heap& heap, ShardIndex index) {
  Shard shard = heap.record.shards[index];
  FARHEAP_CHECK(shard.members.size() == 2);
  placer.spread().note_move(Role::kPreferred, shard.members[0].server, shard.members[1].server);
  placer.spread().note_move(Role::kSecond, shard.members[1].server, shard.members[0].server);
  std::swap(shard.members[0], shard.members[1]);
  pool.catalog.set_shard(heap, index, std::move(shard), "its members trade roles");
}

void Repairer::review(HeapId heap) {
  due_.insert(heap);
  waits_.erase(heap);
}

void Repairer::review_heaps_on(const Server& server) {
  for (const auto& [heap, copies] : server.assigned.copies_by_heap) due_.insert(heap);
  // It may be the place that others were waiting for.
  waits_.clear();
  sweep_at_ = {};
  recount_due_ = true;
  check_domains();
}

void Repairer::note_fills(const Server& server) {
  std::optional<HeapId> stalled;
  for (const protocol::FillReport& fill : server.latest.fills) {
    if (fill.state == FillState::kRunning) continue;
    if (fill.state == FillState::kStalled && fill.heap == stalled) continue;
    Heap* heap = pool_.catalog.find(fill.heap);
    if (heap == nullptr || fill.shard >= heap->record.shards.size()) continue;
    const Member* member = heap->record.shards[fill.shard].find_member(server.id());
    if (member == nullptr || *member != Member{server.id(), fill.since, fill.source}) continue;
    if (fill.state == FillState::kDone && pool_.confirmed(*heap)) {
      const Merge merge{fill.shard, server.id(), fill.source};
      const bool is_merge = heap->merges.contains(merge);
      Shard shard = heap->record.shards[fill.shard];
      finish_fill(shard, server.id(), fill.since, fill.source, heap->next_epoch(),
                  server.recorded_since(fill.heap, fill.shard));
      pool_.catalog.set_shard(*heap, fill.shard, std::move(shard), "a fill has ended");
      if (is_merge) heap->merges.insert(merge);
      review(fill.heap);
    } else if (const Server* source = pool_.roster.find(fill.source);
               fill.state == FillState::kStalled && source != nullptr && source->audible &&
               !stalls_fills(*source) && !source->has_failed_flash() && !stalls_fills(server)) {
      note_stall(*heap, server);
      stalled = fill.heap;
    }
  }
}

// A stall is news only when it comes to be believed.
void Repairer::note_stall(Heap& heap, const Server& server) {
  Streak& stall = heap.stalls[server.id()];
  const bool was_believed = stall.length(pool_.now) >= kComplaintsBelievedAfter;
  if (stall.extend(pool_.now) >= kComplaintsBelievedAfter && !was_believed) review(heap.id());
  pool_.unsettled.insert(heap.id());
}

void Repairer::complain(Heap& heap, Server& server, bool answers_pings) {
  pool_.roster.suspect(server, answers_pings);
  if (answers_pings && server.disk.is_slow) {
    note_disk_wait(heap, server);
  } else if (server.audible || server.disk.is_slow) {
    // A new owner takes a refusal to show a tail for silence.
    if (is_member_in_doubt(server, heap)) return;
    heap.complaints[server.id()].extend(pool_.now);
    // In a flood of complaints, the sweep is soon enough.
    pool_.unsettled.insert(heap.id());
    if (!pool_.roster.overloaded()) review(heap.id());
  } else {
    // The fault is not this heap's alone, and the roster will deal with it.
    heap.complaints.erase(server.id());
  }
}

// The server is within reach, so only the rules for a slow one may replace it.
void Repairer::note_disk_wait(Heap& heap, Server& server) {
  const Duration lasted = disk_waits_[server.id()].extend(pool_.now);
  std::erase_if(disk_waits_, [this](const auto& entry) { return !entry.second.active(pool_.now); });
  if (lasted >= kDiskWaitsBelievedAfter && server.up()) note_slow(heap, server);
}

// If several are slow, or one that is being filled, the cause may be load, which repairs would add
// to. So the reports must then last, and only a few servers can be slow together.
bool Repairer::believes_slow(const Server& server, bool is_being_filled) {
  std::erase_if(slow_at_, [this](const auto& entry) {
    return pool_.now - entry.second >= kSlownessRememberedFor;
  });
  Streak& reports = slow_reports_[server.id()];
  reports.expect_next_within(kLongestGapInSlowReports);
  const Duration lasted = reports.extend(pool_.now);
  std::erase_if(slow_reports_,
                [this](const auto& entry) { return !entry.second.active(pool_.now); });
  if (!slow_at_.contains(server.id())) {
    if ((is_being_filled || !slow_at_.empty()) && lasted < kDoubtfulSlownessLasts) return false;
    if (slow_at_.size() >= std::max<std::size_t>(2, pool_.roster.audible_count() / 8)) return false;
  }
  slow_at_[server.id()] = pool_.now;
  return true;
}

void Repairer::note_slow(Heap& heap, Server& server) {
  if (server.disk.is_slow && !server.disk.is_outpaced) return;
  bool is_source = false;
  bool is_target = false;
  for (const Shard& shard : heap.record.shards) {
    const Member* own = shard.find_member(server.id());
    if (own == nullptr || shard.members.size() != 2 || shard.lost ||
        std::ranges::all_of(shard.members, &Member::complete)) {
      continue;
    }
    (own->complete() ? is_source : is_target) = true;
  }
  // A repair makes its source slow, and writes could not be freed of that server anyway.
  if (is_source || pool_.roster.overloaded() || !believes_slow(server, is_target)) return;
  pool_.roster.avoid(server, "is slow");
  if (server.disk.is_outpaced) server.disk_pace.condemn();
  heap.slow_reports[server.id()].extend(pool_.now);
  review(heap.id());
}

void Repairer::set_aside(Heap& heap, const protocol::LevelledShard& levelled) {
  Shard shard = heap.record.shards[levelled.shard];
  if (shard.epoch != levelled.shard_epoch || shard.pulls_from_ousted() ||
      std::ranges::none_of(shard.members, &Member::complete)) {
    return;
  }
  for (protocol::OustedCopy& copy : shard.ousted) {
    if (!shard.may_hold_unsaved(copy, levelled.saved_below_epoch)) continue;
    copy.phase = protocol::CopyPhase::kRollingBack;
    copy.cutoff = levelled.watermark;
    shard.epoch = heap.next_epoch();
  }
  pool_.catalog.set_shard(heap, levelled.shard, std::move(shard), "a new owner has levelled it");
  review(heap.id());
}

void Repairer::note_idle(Heap& heap, const protocol::IdleEpochs& idle) {
  if (idle.shard >= heap.record.shards.size() || idle.until > heap.record.epoch) return;
  Shard shard = heap.record.shards[idle.shard];
  bridge_idle_epochs(shard, idle.since, idle.until);
  for (const protocol::OustedCopy& copy : shard.ousted) {
    if (shard.lost && completes(shard, copy.server) &&
        !completes(heap.record.shards[idle.shard], copy.server)) {
      heap.vouched_copies.emplace(idle.shard, copy.server);
    }
  }
  for (Member& member : shard.members) {
    // Nothing had ever been saved when it joined. A disk learns that with its first write.
    if (idle.since <= 1 && member.since <= idle.until) member = {member.server};
  }
  if (const auto asked = heap.questions.find(idle.shard); asked != heap.questions.end() &&
                                                          asked->second.epoch != 0 &&
                                                          idle.until >= asked->second.epoch) {
    asked->second.answered = true;
    asked->second.never_written = idle.since <= 1;
  }
  pool_.catalog.set_shard(heap, idle.shard, std::move(shard), "its owner has saved nothing");
  review(heap.id());
}

void Repairer::tick() {
  if (pool_.now < sweep_at_) return;
  sweep_at_ = pool_.now + kSweepInterval;
  sweep();
  recount_transfers();
}

// Heaps that only wait take turns, so that a long wait costs little however many there are.
void Repairer::sweep() {
  const bool awaits_server = std::ranges::any_of(pool_.roster.servers(), [&](const auto& entry) {
    const Server& server = entry.second;
    return server.has_doubts || pool_.now < server.awaited_until;
  });
  if (awaits_server) waits_.clear();
  waiting_heaps_.begin_round();
  for (const HeapId id : pool_.unsettled) {
    const Heap* heap = pool_.catalog.find(id);
    const auto wait = waits_.find(id);
    const bool only_waits = heap != nullptr && wait != waits_.end() &&
                            pool_.now - wait->second.since >= kOnlyWaitsAfter &&
                            wait->second.epoch == heap->record.epoch &&
                            !needs_each_sweep(*heap, pool_.now);
    // Room that has been cleared is evened out again unless it is taken at once.
    const bool may_get_room =
        only_waits && wait->second.undone.is_stranded && pool_.now < pool_.clearing_until;
    if (!only_waits || may_get_room || waiting_heaps_.is_turn_of(id)) {
      due_.insert(id);
      continue;
    }
    if (wait->second.undone.is_stranded) pool_.stranded.extend(pool_.now);
    if (wait->second.undone.repair_is_stranded) pool_.repair_stranded.extend(pool_.now);
  }
}

void Repairer::note_wait(const Heap& heap, Undone undone) {
  Wait& wait = waits_[heap.id()];
  if (std::exchange(wait.epoch, heap.record.epoch) != heap.record.epoch || heap.draft ||
      undone.has_moves || !pool_.confirmed(heap)) {
    wait.since = pool_.now;
  }
  wait.undone = undone;
}

void Repairer::check_domains() {
  const bool spanned = std::exchange(pool_.spans_domains, spans_domains(pool_.roster));
  if (pool_.spans_domains && !spanned) {
    for (const auto& [name, heap] : pool_.catalog.names()) due_.insert(heap);
  }
}

// Records are stored in order, so a crowd of closed heaps goes in slices, and open ones at once.
std::set<HeapId> Repairer::take_due() {
  if (due_.size() <= kMostHeapsReviewedAtOnce) return std::exchange(due_, {});
  std::set<HeapId> taken;
  for (const HeapId id : due_) {
    const Heap* heap = pool_.catalog.find(id);
    if (heap == nullptr || heap->record.owner_token != 0 || heap->snapshots.any(pool_.now))
      taken.insert(id);
    pool_.unsettled.insert(id);
  }
  if (pool_.now >= slice_at_ && pool_.catalog.all_taken()) {
    slice_at_ = pool_.now + kSliceInterval;
    auto next = due_.upper_bound(last_in_slice_);
    for (std::size_t count = 0; count < kHeapsInASlice; ++count, ++next) {
      if (next == due_.end()) next = due_.begin();
      taken.insert(last_in_slice_ = *next);
    }
  }
  for (const HeapId id : taken) due_.erase(id);
  return taken;
}

void Repairer::run() { run_reviews(take_due()); }

void Repairer::review_now(HeapId id) {
  std::set<HeapId> heaps = take_due();
  heaps.insert(id);
  run_reviews(heaps);
}

void Repairer::run_reviews(const std::set<HeapId>& heaps) {
  for (const HeapId id : heaps) {
    Heap* heap = pool_.catalog.find(id);
    Undone undone;
    ++review_count_;
    if (heap == nullptr || (pool_.confirmed(*heap) && review_shards(pool_, *heap, &undone))) {
      pool_.unsettled.erase(id);
      waits_.erase(id);
    } else {
      pool_.unsettled.insert(id);
      note_wait(*heap, undone);
    }
  }
  if (std::exchange(recount_due_, false)) recount_transfers();
}

void Repairer::recount_transfers() {
  for (auto& [id, server] : pool_.roster.servers()) {
    if (server.assigned.transfers > 0) server.assigned.transferring_at = pool_.now;
    server.assigned.incoming_bytes = server.assigned.outgoing_bytes = server.assigned.ousted_bytes =
        0;
    server.assigned.transfers = 0;
    server.assigned.repairing = server.assigned.is_substitute = false;
  }
  for (const HeapId id : pool_.unsettled) {
    const Heap* heap = pool_.catalog.find(id);
    for (ShardIndex index = 0; heap != nullptr && index < heap->record.shards.size(); ++index) {
      count_transfers(pool_, *heap, index);
    }
  }
}

}  // namespace farheap::coordinator
