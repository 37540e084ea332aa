// What becomes of one shard's ousted copies.
//
// No guess about a server ever costs a copy, or the record of one. A copy goes only when the
// shard can spare it (cover.hpp), or when its own server says that it has erased it or has no use
// for it.
// The one exception is a copy that is lost by proof or by an operator's word, if the shard would
// otherwise take no more erasures.
#pragma once

#include "coordinator/state/cover.hpp"
#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

class KeptCopies {
 public:
  /// Changes `shard`, which the caller then stores as the heap's shard of that index.
  KeptCopies(Pool& pool, Heap& heap, ShardIndex index, protocol::Shard& shard)
      : pool_(pool), heap_(heap), index_(index), shard_(shard) {}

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
  /// Acts on what the servers of copies that are set aside, released or recalled have said.
  void hear_holders();
  void drop_needless();
  /// Lets the server of a copy that is set aside or recalled join with it in place of `leaver`,
  /// once it could bring back no unsaved write. The member that is left first mends from it
  /// whatever it has corrupt.
  void make_way(ServerId leaver, const protocol::ServerTest& admit);
  /// Whether members that have outlived `leaver` hold all that `holder` does.
  bool can_do_without(ServerId holder, ServerId leaver) const;

 private:
  const Server& server(ServerId id) const { return pool_.roster.at(id); }
  bool is_in_doubt(ServerId id) const { return doubts_copy(server(id), heap_, index_); }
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
  void hear_set_aside(const protocol::OustedCopy& copy);
  void hear_released(const protocol::OustedCopy& copy);
  void follow_mends();
  void drop_covered_spans();
  void drop_for_tombstones();
  void give_up_for_good();
  void mark(ServerId id, protocol::OustedCopy::State state, protocol::Version cutoff);
  void erase(ServerId id);

  Pool& pool_;
  Heap& heap_;
  const ShardIndex index_;
  protocol::Shard& shard_;
  const Cover cover_{pool_.roster, heap_, index_, shard_};
};

}  // namespace farheap::coordinator
