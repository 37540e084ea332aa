// The steps of a shard's plan that say what becomes of its ousted copies.
//
// No guess about a server ever costs a copy, or the record of one. A copy goes only when the
// shard can spare it (cover.hpp), or when its own server says that it has erased it or has no use
// for it.
// The one exception is a copy that is lost by proof or by an operator's word, if the shard would
// otherwise take no more erasures.
#pragma once

#include <optional>

#include "coordinator/repair/shard_plan.hpp"

namespace farheap::coordinator {

class KeptCopies {
 public:
  KeptCopies(const ShardFacts& facts, ShardPlan& plan) : facts_(facts), plan_(plan) {}

  /// Whether the copies that may still exist leave a gap.
  bool is_lost() const;
  /// Whether they would, if no copy that failed to load ever did.
  bool is_lost_without_unloaded() const;
  bool has_member_in_doubt() const;
  /// Whether the owner's word on idle epochs could close the gap, and is still to come. It asks by
  /// changing the shard's epoch. A dead member must stay meanwhile, so that nothing is saved.
  bool awaits_owner();
  /// Grows the copies' spans over the epochs in which a member has taken no write.
  void hear_members();
  /// Acts on what the servers of copies that are set aside have said.
  void hear_holders();
  void drop_needless();
  /// Lets the server of a copy that is set aside join with it in place of `leaver`,
  /// once it could bring back no unsaved write. The member that is left first mends from it
  /// whatever it has corrupt.
  void make_way(ServerId leaver, const protocol::ServerTest& admit);
  /// Whether members that have outlived `leaver` hold all that `holder` does.
  bool can_do_without(ServerId holder, ServerId leaver) const;

 private:
  const Server& server(ServerId id) const { return facts_.server(id); }
  Cover cover() const { return cover_of(facts_, plan_); }
  bool may_exist(ServerId id) const;
  /// Whether the other copies that may still exist leave a gap.
  bool is_last_resort(ServerId holder) const;
  /// Whether the server has reported since it adopted the shard's present epoch.
  bool is_current(ServerId id) const;
  bool is_listed_by(ServerId id) const;
  /// Whether the server still has its copy under the present record.
  bool keeps_its_copy(ServerId id) const;
  bool outlives(ServerId id, ServerId leaver) const;
  /// Whether a member has taken no write since the copy's span ended, as far as it has said.
  bool is_vouched_for(const protocol::OustedCopy& copy) const;
  /// Whether the copy may exist, and have missed no write.
  bool may_be_whole(const protocol::OustedCopy& copy) const;
  const protocol::CopyReport& report_from(ServerId id) const;
  void hear_rolling_back(const protocol::OustedCopy& copy);
  void hear_released(const protocol::OustedCopy& copy);
  /// Plans the scrub that it goes by, too.
  bool has_mended(ServerId leaver, ServerId member);
  void follow_mends();
  void drop_covered_spans();
  void drop_for_tombstones();
  void give_up_for_good();
  void mark(ServerId id, protocol::CopyPhase phase,
            std::optional<protocol::Version> cutoff = std::nullopt);
  void erase(ServerId id);

  const ShardFacts& facts_;
  const Heap& heap_ = facts_.heap;
  const ShardIndex index_ = facts_.index;
  ShardPlan& plan_;
  protocol::Shard& shard_ = plan_.shard;
};

}  // namespace farheap::coordinator
