// Writes the records that empty a container, one in each shard's stream.
//
// A drop names the last write before it, so it waits until every stream has its numbers.
// A member keeps what it has dropped until a watermark passes the drop, and a crashed owner sends
// none. So a drop counts as saved only once every member has that watermark.
#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "client/replicator.hpp"

namespace farheap::client {

class Dropper {
 public:
  Dropper(SessionContext& context, Replicator& replicator)
      : context_(context), replicator_(replicator) {}

  void drop(protocol::ContainerId container, Done saved, bool counts_losses);
  void advance();
  void fail_all(const std::exception_ptr& error);

 private:
  struct Waiting {
    protocol::ContainerId container;
    Done saved;
    bool counts_losses;
  };

  struct Written {
    /// The drop's number in each shard.
    std::vector<std::uint64_t> numbers;
    Done saved;
    bool has_sent_watermarks = false;
  };

  void write(Waiting waiting);
  bool is_known(const Written& drop) const;
  void report_known();

  SessionContext& context_;
  Replicator& replicator_;
  std::vector<Waiting> waiting_;
  std::deque<Written> written_;
};

}  // namespace farheap::client
