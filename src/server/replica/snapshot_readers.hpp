// Serves one worker's connections that read snapshots. protocol/snapshot.hpp has the rules.
//
// A snapshot lasts no longer than its connection, and only borrows its memory: the largest ends
// when the server needs that for anything else.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <variant>

#include "server/replica/holdings.hpp"
#include "server/replica/jobs.hpp"
#include "transport/credentials.hpp"

namespace farheap::server {

class SnapshotReaders {
 public:
  SnapshotReaders(Holdings& holdings, std::size_t worker, std::size_t page_bytes)
      : holdings_(holdings),
        lane_(holdings.store().lane(worker)),
        page_bytes_(page_bytes),
        last_id_(worker) {}

  protocol::DataStatus greet(ConnectionId connection, const transport::Identity& identity,
                             protocol::HeapId heap);
  bool has(ConnectionId connection) const { return readers_.contains(connection); }
  /// Gives the reply, or the job that will.
  using Answer = std::variant<std::string, std::unique_ptr<Job>>;
  Answer serve(ConnectionId connection, const protocol::DataRequest& request);
  void drop(ConnectionId connection);

  void tick(Instant now);
  bool wants_ticks() const { return !readers_.empty(); }

 private:
  struct Reader {
    std::shared_ptr<HeapCopy> heap;
    SnapshotId snapshot = 0;
    std::optional<Instant> frozen_at;
    Instant heard_at;
    bool lacked_room = false;
  };

  protocol::Frozen freeze(Reader& reader);
  static bool thaw(Reader& reader);
  void end(Reader& reader);

  Holdings& holdings_;
  Lane& lane_;
  const std::size_t page_bytes_;
  SnapshotId last_id_;
  std::map<ConnectionId, Reader> readers_;
  Instant now_;
  Instant next_look_;
};

}  // namespace farheap::server
