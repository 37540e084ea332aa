// The leader's one verdict on a shard's copies: which are sound and within reach, and which saved
// writes those hold between them.
//
// Whatever drops a copy, lets its server go, waits for one or reports on one asks here. The catalog
// asks again, and refuses a change that gives up a copy which the shard cannot spare.
#pragma once

#include "coordinator/state/catalog.hpp"

namespace farheap::coordinator {

class Cover {
 public:
  /// `shard` is the heap's shard of that index, or a draft of it. It may change between calls.
  /// `maybe_unmended` stands in for the heap's note of that name.
  Cover(const Roster& roster, const Heap& heap, ShardIndex index, const protocol::Shard& shard,
        bool maybe_unmended)
      : roster_(roster),
        heap_(heap),
        index_(index),
        shard_(shard),
        maybe_unmended_(maybe_unmended) {}
  Cover(const Roster& roster, const Heap& heap, ShardIndex index, const protocol::Shard& shard)
      : Cover(roster, heap, index, shard, heap.maybe_unmended.contains(index)) {}
  Cover(const Roster& roster, const Heap& heap, ShardIndex index)
      : Cover(roster, heap, index, heap.record.shards[index]) {}

  /// Whether the server is up, and nothing speaks against its copy.
  bool is_sound(ServerId id) const;
  /// The same, but its flash may have failed. What lies in its memory can still be pulled.
  bool answers_pulls(ServerId id) const;
  /// It is sound, and the copy could be pulled from this instant. Only such a copy can replace
  /// another.
  bool is_at_hand(ServerId id) const;
  /// Whether the member is complete and sound.
  bool serves(const protocol::Member& member) const;
  std::size_t count_serving() const;
  /// Whether two members that serve are in different failure domains.
  bool spans_domains() const;

  /// Whether a member has corrupt objects that an ousted copy may have sound.
  bool awaits_mend() const;
  /// The same, of the members that are up.
  bool is_being_mended() const;
  /// Whether the copies at hand that pass `counts` hold every write saved since that epoch.
  bool holds_since(Epoch since, const protocol::ServerTest& counts) const;
  /// Whether two other servers at hand have each such write, and no mend may need `holder`.
  bool can_spare(ServerId holder, Epoch since) const;
  bool can_spare(ServerId holder) const { return can_spare(holder, earliest_held(shard_, holder)); }

  /// For a draft: a server whose copy it drops, empties or releases without warrant, or zero.
  ServerId find_squandered_copy() const;

 private:
  const Server& server(ServerId id) const { return roster_.at(id); }
  bool reports_damage(ServerId id) const;
  /// By proof, by its own word, or because an operator has written it off.
  bool has_nothing_to_give(ServerId holder) const;

  const Roster& roster_;
  const Heap& heap_;
  const ShardIndex index_;
  const protocol::Shard& shard_;
  const bool maybe_unmended_;
};

}  // namespace farheap::coordinator
