// Chooses servers for a heap's copies.
//
// A heap's preferred copies sit on a few servers, so that its misses share packets, and its second
// copies on a few others. Within that, servers fill in proportion to their capacity.
//
// A shard and its partner are kept on different pairs of servers, wherever there is a choice.
#pragma once

#include <cstdint>
#include <vector>

#include "coordinator/placement/heap_spread.hpp"
#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

/// Keeps an owner that reaches few servers from sending its shards to and fro without a pause.
inline constexpr Duration kComplaintsFreshFor = std::chrono::seconds(3);

/// Why a copy is leaving its server: by choice, because the heap's owner cannot reach the server,
/// or because nobody can. In the last two cases saving waits until it has.
enum class Need : std::uint8_t { kPlanned, kCutOff, kDown };

/// Whether the server takes part in as many planned moves as it should. Repairs are not limited.
bool busy_moving(const Server& server);

/// Whether it can take that much beyond what is on its way to it.
bool has_room(const Server& server, std::uint64_t bytes, bool counting_credit);

/// Counts a copy that is about to move to the server, so that the next choice sees it.
void book_transfer(Pool& pool, const Heap& heap, Server& target, std::uint64_t bytes);

bool shares_pair_with_partner(const std::vector<protocol::Shard>& shards, ShardIndex index);

/// Lays out a new heap's shards. Needs two servers that take shards.
void place_new_heap(Pool& pool, Heap& heap, std::uint32_t asked_read_width);

/// Where further copies of one heap's shards may go. Valid for one round of decisions.
class Placer {
 public:
  /// With `urgent`, an allocation is waiting for the moves.
  Placer(const Pool& pool, const Heap& heap, bool urgent = false);

  /// The best server to take over from `leaver`, or null. While saving waits, one that has drawn
  /// complaints or has an ousted copy is better than none, and so, last, is one in the same domain.
  /// `only`, unless zero, is the one candidate. With `needs_faster`, its disk must outpace the
  /// leaver's.
  Server* choose(ShardIndex index, const protocol::Shard& shard, ServerId leaver,
                 std::uint64_t bytes, Need need, ServerId only = 0,
                 bool needs_faster = false) const;
  /// Whether `server` could take over from `leaver` with no such compromise, and without putting
  /// the shard on its partner's pair.
  bool suits(const Server& server, ShardIndex index, ServerId leaver, std::uint64_t bytes) const;
  /// Drops the latter condition, for when room cannot be made otherwise.
  void let_partners_meet() { keeps_partners_apart_ = false; }
  /// Zero if a copy there would be no stray, one if it would join other strays, and otherwise two.
  int widening(const Server& server, Role role) const;
  bool uses(const Server& server) const;

  HeapSpread& spread() { return spread_; }
  const HeapSpread& spread() const { return spread_; }
  const PoolFullness& levels() const { return levels_; }

 private:
  enum class Meeting : std::uint8_t { kNone, kUntilPartnerHasMoved, kLasting };

  bool can_take(const Server& server, const protocol::Shard& shard, ServerId leaver,
                std::uint64_t bytes) const;
  Meeting meeting_with_partner(const Server& server, ShardIndex index, const protocol::Shard& shard,
                               ServerId leaver) const;
  /// Whether the server has lately been out of the owner's reach, slow or flapping.
  bool is_doubted(const Server& server) const;
  bool shares_domain(const Server& server, const protocol::Shard& shard, ServerId leaver) const;

  const Pool& pool_;
  const Heap& heap_;
  bool pressed_;  // An allocation, a repair or a drain is waiting for room.
  double nominal_bytes_;
  PoolFullness levels_;
  HeapSpread spread_;
  bool uses_whole_pool_;
  bool keeps_partners_apart_;
};

}  // namespace farheap::coordinator
