// The steps of a shard's plan that say what each filling member pulls from.
#pragma once

#include "coordinator/repair/shard_plan.hpp"

namespace farheap::coordinator {

/// The complete member, if it is well and the other is a substitute (catch_up.hpp). Otherwise null.
const protocol::Member* survivor_of(const ShardFacts& facts, const protocol::Shard& shard,
                                    Duration excused_complaints = {});

/// Ousted copies may differ in writes that were never saved. So with no complete member, only the
/// one that has been filling longest pulls from them, and the others from it. Zero: any may.
ServerId first_to_fill(const ShardFacts& facts, const protocol::Shard& shard);

/// `merger`, unless zero, keeps the source that it has just been given.
void choose_sources(const ShardFacts& facts, ShardPlan& plan, ServerId merger);

/// Idle epochs can join a member's spans. Its fill would tell the record so, but the source's disk
/// may never pass.
void complete_from_own_spans(const ShardFacts& facts, ShardPlan& plan);

}  // namespace farheap::coordinator
