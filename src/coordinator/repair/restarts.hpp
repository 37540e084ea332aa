// Brings servers back that have restarted with their disks. protocol/restart.hpp has the rules.
#pragma once

#include <map>

#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

class Restarts {
 public:
  explicit Restarts(Pool& pool) : pool_(pool) {}

  /// Briefs each server that is restarting, as soon as its heaps' records may change.
  void tick();

 private:
  void brief(Server& server);
  void send_briefing(const Server& server);

  struct Briefed {
    LinkId link = 0;  // No other process can have it.
    Instant repeat_at = Instant::max();
  };

  Pool& pool_;
  std::map<ServerId, Briefed> briefed_;
};

/// Whether a silent server probably lost power with the others, which are only now coming back.
/// Replacing it would copy all that it is about to load.
bool is_probably_loading(const Pool& pool, const Server& absent);

/// Whether the server's copy did not load, and nobody has given it up. It may be sound, so it goes
/// only if other copies suffice.
bool awaits_load(const Server& server, const Heap& heap, ShardIndex index);

/// On an operator's word: gives up those copies in each shard that is lost without them.
void abandon_unloaded_copies(Pool& pool, Heap& heap);

/// Whether the shard would have every saved write at hand, if only its copies could be compared.
bool awaits_check(Pool& pool, const Heap& heap, ShardIndex index);

/// For such a shard: gives up the copies that cannot be heard, so that the others pass without
/// them. Call it until they have. If they are on old disks or seem behind, that seals the heap.
void waive_check(Pool& pool, Heap& heap, ShardIndex index);

}  // namespace farheap::coordinator
