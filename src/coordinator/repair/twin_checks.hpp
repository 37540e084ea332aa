// Makes sure that a server does not stop with the only sound copy of an object, or erase it.
//
// The server that stays, its twin, is asked for a digest of each shard, which also makes it mend
// what it finds corrupt. A shard passes once the twin has nothing corrupt, or has mended what it
// can and is no worse than the leaver.
#pragma once

#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

class TwinChecks {
 public:
  explicit TwinChecks(Pool& pool) : pool_(pool) {}

  /// Takes the shard's check a step further.
  bool has_passed(const Server& leaver, const Server& twin, HeapId heap, ShardIndex index);
  /// The same, for a member that is about to lose the shard's ousted copies.
  bool has_mended(const Server& member, HeapId heap, ShardIndex index);
  void digest_arrived(const Server& server, const protocol::Digest& digest);
  /// Forgets the checks of servers that are no longer up, or no longer leaving.
  void tick();

 private:
  bool has_mended(PartingWalks& round, const Server& member, HeapId heap, ShardIndex index);
  void ask(PartingWalks& round, const Server& server, HeapId heap, ShardIndex index);

  Pool& pool_;
};

}  // namespace farheap::coordinator
