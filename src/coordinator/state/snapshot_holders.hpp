// Which servers have the snapshots that are being read of one heap.
//
// A copy that moves loses its snapshots. So a move that can wait leaves each reader one copy of
// each shard, and none begins between a reader's freeze and its word on which servers answered.
#pragma once

#include <map>
#include <vector>

#include "base/clock.hpp"
#include "coordinator/state/actions.hpp"
#include "protocol/client_control.hpp"
#include "protocol/heap_record.hpp"

namespace farheap::coordinator {

class SnapshotHolders {
 public:
  using Holders = std::vector<std::vector<protocol::ServerId>>;  // For each shard.

  /// A reader that has not spoken for so long has gone. A new leader waits as long to hear them
  /// all.
  static constexpr Duration kHeardWithin = 3 * protocol::StillReading::kInterval;

  /// The reader on that link is taking a snapshot.
  void note_taking(LinkId reader, Instant now);
  /// It is reading one. With no `named`, it is taken to be on every complete member.
  void note_reading(LinkId reader, const Holders& named, const protocol::HeapRecord& record,
                    Instant now);
  /// The server gets a new copy, which has no snapshot whatever a reader believes.
  void note_new_copy(protocol::ShardIndex index, protocol::ServerId server);

  bool any(Instant now) const;
  /// Whether some reader may have no other copy of the shard.
  bool need(const protocol::Shard& shard, protocol::ShardIndex index, protocol::ServerId server,
            Instant now) const;

 private:
  struct Reader {
    Instant until;
    Holders holders;  // Empty while it is taking its snapshot.
  };

  Reader& renew(LinkId reader, Instant now);

  std::map<LinkId, Reader> readers_;
};

}  // namespace farheap::coordinator
