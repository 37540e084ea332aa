// A shard's next record, why it differs, and all else that the leader is to do about it.
//
// Planning reads `ShardFacts` and writes only the plan. shard_review.cpp carries it out.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/repair/shard_facts.hpp"
#include "coordinator/state/cover.hpp"

namespace farheap::coordinator {

struct ShardPlan {
  struct Transfer {
    ServerId target = 0;
    std::uint64_t bytes = 0;
  };
  /// `member` must mend what it has corrupt before `leaver` loses its copy (twin_checks.hpp). If
  /// they are the same, it is before the ousted copies go.
  struct Scrub {
    ServerId leaver = 0;
    ServerId member = 0;
  };

  /// One that changes nothing.
  explicit ShardPlan(const ShardFacts& facts);

  protocol::Shard shard;
  /// One for each step that has changed the shard, in order. With none, the record stays.
  std::vector<std::string_view> reasons;
  std::vector<std::string> events;  // For the operator's log.

  // The next values of what `Heap` notes about the shard.
  std::optional<Question> question;
  bool maybe_unmended;
  Epoch leaver_changed_in;
  bool keeps_vouched_copies = true;

  bool bridges_idle_epochs = false;
  bool releases_copy = false;
  bool is_stranded = false;         // A member stays, since no server would take its place.
  bool repair_is_stranded = false;  // That, of one that is down.
  /// It has counted this plan's moves. Empty until some shard of the heap has needed a server.
  std::optional<Placer> placer;
  std::vector<Transfer> transfers;
  std::vector<Scrub> scrubs;
  std::vector<ServerId> dropped;      // Their copies' room is about to be free.
  std::vector<ServerId> substitutes;  // Each gives its place back.
  std::set<ServerId> blockers;        // The operator is told that the shard waits for them.
  std::set<ServerId> no_longer_awaited;
};

/// Decides the shard's next record. `placer` is that of the last plan for the heap in this review.
ShardPlan plan_shard(const ShardFacts& facts, std::optional<Placer> placer = std::nullopt);

/// The verdict on the planned shard's copies.
inline Cover cover_of(const ShardFacts& facts, const ShardPlan& plan) {
  return {facts.pool.roster, facts.heap, facts.index, plan.shard, plan.maybe_unmended};
}

/// Whether the other servers can supply every saved write.
bool others_suffice(const ShardFacts& facts, const protocol::Shard& shard, ServerId leaver);
/// The same, of those that have reported that epoch.
bool others_suffice(const ShardFacts& facts, const protocol::Shard& shard, ServerId leaver,
                    Epoch epoch);

/// Notes that the shard waits for the server. False if the operator has been told so before.
bool note_blocker(const ShardFacts& facts, ShardPlan& plan, ServerId id);

}  // namespace farheap::coordinator
