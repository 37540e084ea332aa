// Makes sure that a server does not stop with the only sound copy of an object, or erase it.
//
// The server that stays, its twin, is asked for a digest of each shard, which also makes it mend
// what it finds corrupt. A shard passes once the twin has nothing corrupt, or has mended what it
// can and is no worse than the leaver.
#pragma once

#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

/// Whether, by the walks that were asked for on `leaver`'s account, `member` has mended all that it
/// can. `leaver` has an ousted copy, or is `member` itself if all such copies are about to go.
bool has_mended(const Roster& roster, const Server& leaver, const Server& member, const Heap& heap,
                ShardIndex index);

/// Requests of one instant are as good as one, so the time names them.
inline protocol::WantDigest want_digest(HeapId heap, ShardIndex index, Instant now) {
  return {heap, index, static_cast<std::uint64_t>(now.time_since_epoch().count())};
}

class TwinChecks {
 public:
  explicit TwinChecks(Pool& pool) : pool_(pool) {}

  /// Takes the shard's check a step further.
  bool has_passed(const Server& leaver, const Server& twin, HeapId heap, ShardIndex index);
  /// Asks for the walks that `has_mended` goes by, and returns its answer.
  bool follow_mend(const Server& leaver, const Server& member, const Heap& heap, ShardIndex index);
  void digest_arrived(const Server& server, const protocol::Digest& digest);
  /// Forgets the checks of servers that are no longer up, or no longer leaving.
  void tick();

 private:
  void ask(PartingWalks& round, const Server& server, HeapId heap, ShardIndex index);

  Pool& pool_;
};

}  // namespace farheap::coordinator
