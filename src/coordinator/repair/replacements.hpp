// The steps of a shard's plan that change who its members are.
#pragma once

#include <optional>

#include "coordinator/repair/shard_plan.hpp"

namespace farheap::coordinator {

class Replacements {
 public:
  Replacements(const ShardFacts& facts, ShardPlan& plan)
      : facts_(facts), plan_(plan), shard_(plan.shard) {}

  /// Gives a server that has come back its substitute's place.
  void take_back_returned_server();
  /// Returns the *merger*, or zero: a member that must first pull an ousted copy, so that the
  /// server of that copy can join.
  ServerId replace_failed_members();
  /// Returns whether it has ousted the move's leaver.
  bool end_move();

 private:
  const Server& server(ServerId id) const { return facts_.server(id); }
  Cover cover() const { return cover_of(facts_, plan_); }
  Placer& placer();
  /// Zero if there is none. `only`, unless zero, is the one candidate.
  ServerId choose(const protocol::Shard& shard, ServerId leaver, std::uint64_t bytes,
                  ServerId only);
  void book(ServerId leaver, ServerId target, std::uint64_t bytes);

  ServerId replace(ServerId leaver);
  bool may_leave(ServerId leaver);
  bool is_needed_for_reads(ServerId id) const;
  /// Empty if it could do nothing. Otherwise the merger, or zero.
  std::optional<ServerId> readmit(ServerId leaver);
  bool could_join(ServerId leaver, ServerId holder);
  bool has_sound_ousted_copy() const;
  void relieve_forgotten_member(ServerId id);
  std::optional<ServerId> order_merge(ServerId heir, ServerId holder);
  void hand_over(ServerId leaver);
  bool ready_to_drop(ServerId leaver);

  const ShardFacts& facts_;
  ShardPlan& plan_;
  protocol::Shard& shard_;
};

}  // namespace farheap::coordinator
