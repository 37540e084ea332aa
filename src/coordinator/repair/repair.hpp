// Brings each shard back to two complete copies in different domains, on servers that are staying.
//
// A copy is dropped only when every member is complete, or if it is set aside and cannot roll back.
// A member that may still be alive is ousted only when live copies add up to a complete one. So no
// verdict, however wrong, loses data. The last member that serves reads is ousted only when clients
// cannot reach it.
#pragma once

#include <map>
#include <set>

#include "base/rota.hpp"
#include "coordinator/placement/placement.hpp"
#include "coordinator/repair/shard_review.hpp"
#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

/// Whether the shard has two complete members, and no other copy but released ones on silent
/// servers.
bool is_at_rest(const Pool& pool, const protocol::Shard& shard);

/// Whether it is, and both members are heard.
bool is_movable(Pool& pool, const protocol::Shard& shard);

/// Whether it is, and `from` has not the last copy of a snapshot that is being read. A move that
/// can wait asks this.
bool can_spare(Pool& pool, const Heap& heap, ShardIndex index, const Server& from);

/// Whether it is movable, and its second copy cannot be on flash. That one would be slow until it
/// is promoted, and would then take memory that its server may not have.
bool may_swap(Pool& pool, const protocol::Shard& shard);

/// Makes the second copy the preferred one, which moves no data and stalls no write. Ask
/// `may_swap` first.
void swap_copies(Pool& pool, Placer& placer, Heap& heap, ShardIndex index);

/// Starts a planned move of one copy.
void move_copy(Pool& pool, Placer& placer, Heap& heap, ShardIndex index, Server& from, Server& to);

class Repairer {
 public:
  explicit Repairer(Pool& pool) : pool_(pool) {}

  /// Something has happened to the heap.
  void review(HeapId heap);
  void review_heaps_on(const Server& server);
  /// Acts on the fills in the server's last heartbeat.
  void note_fills(const Server& server);
  /// The heap's owner gets no answer from the server, or none but to pings.
  void complain(Heap& heap, Server& server, bool answers_pings);
  /// The server answers the heap's owner, but slowly.
  void note_slow(Heap& heap, Server& server);
  /// Has the copies on former members take back what the new owner did not level.
  void set_aside(Heap& heap, const protocol::LevelledShard& levelled);
  void note_idle(Heap& heap, const protocol::IdleEpochs& idle);
  void tick();
  /// Carries out the reviews that are due.
  void run();
  /// The same, and this one however many are due.
  void review_now(HeapId id);
  /// Sums up what repairs and moves will add to each server and take from it. Each sweep does.
  void recount_transfers();
  /// Of heaps, since the start.
  std::uint64_t review_count() const { return review_count_; }

 private:
  /// An unsettled heap to which nothing has happened, and whose reviews have changed nothing.
  struct Wait {
    Instant since;
    Epoch epoch = 0;
    Undone undone;
  };

  void sweep();
  void note_wait(const Heap& heap, Undone undone);
  void note_stall(Heap& heap, const Server& server);
  void note_disk_wait(Heap& heap, Server& server);
  bool believes_slow(const Server& server, bool is_being_filled);
  std::set<HeapId> take_due();
  void run_reviews(const std::set<HeapId>& heaps);
  void check_domains();

  Pool& pool_;
  std::set<HeapId> due_;
  std::map<HeapId, Wait> waits_;
  Rota waiting_heaps_;
  std::uint64_t review_count_ = 0;
  HeapId last_in_slice_ = 0;
  Instant slice_at_;
  std::map<ServerId, Streak> disk_waits_;  // Complaints that a slow disk explains.
  std::map<ServerId, Streak> slow_reports_;
  std::map<ServerId, Instant> slow_at_;  // When a report was last believed.
  bool recount_due_ = false;
  Instant sweep_at_;
};

}  // namespace farheap::coordinator
