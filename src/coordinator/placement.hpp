// Chooses servers for a heap's copies.
//
// A heap's preferred copies sit on a few servers, so that its misses share packets, and its second
// copies on a few others. Within that, servers fill in proportion to their capacity.
#pragma once

#include <array>
#include <cstdint>
#include <set>

#include "coordinator/pool.hpp"

namespace farheap::coordinator {

/// Above this share of its capacity, a server matters more than the width of the heaps on it.
inline constexpr double kCrowded = 0.7;

/// Keeps an owner that reaches few servers from sending its shards to and fro without a pause.
inline constexpr Duration kComplaintsFreshFor = std::chrono::seconds(3);

enum class Role : std::uint8_t { kPreferred, kSecond };

/// Why a copy is leaving its server: by choice, because the heap's owner cannot reach the server,
/// or because nobody can. In the last two cases saving waits until it has.
enum class Need : std::uint8_t { kPlanned, kCutOff, kDown };

Role role_of(const protocol::Shard& shard, ServerId server);

/// Lays out a new heap's shards. Needs two servers that take shards.
void place_new_heap(Pool& pool, Heap& heap);

/// Where further copies of one heap's shards may go. Valid for one round of decisions.
class Placer {
 public:
  /// With `urgent`, an allocation is waiting for the moves.
  Placer(Pool& pool, const Heap& heap, bool urgent = false);

  /// The best server to take over from `leaver`, or null. While saving waits, a server in the same
  /// domain, one that has drawn complaints or one with an ousted copy is better than none.
  Server* choose(const protocol::Shard& shard, ServerId leaver, std::uint64_t bytes,
                 Need need) const;
  /// Whether `server` could take over from `leaver` with no such compromise.
  bool suits(const Server& server, const protocol::Shard& shard, ServerId leaver,
             std::uint64_t bytes) const;
  /// Whether a copy there keeps the role on at most `width` servers, or on no more than now.
  bool keeps_width(const Server& server, Role role, std::size_t width) const;
  bool uses(const Server& server) const;
  /// Notes a choice, so that the next one sees it.
  void book(Server& server, Role role, std::uint64_t bytes);

 private:
  bool shares_domain(const Server& server, const protocol::Shard& shard, ServerId leaver) const;

  Pool& pool_;
  const Heap& heap_;
  Duration shun_for_;  // How long a complaint keeps planned moves away from a server.
  double nominal_bytes_;
  std::array<std::set<ServerId>, 2> servers_by_role_;
  bool uses_whole_pool_;
};

}  // namespace farheap::coordinator
