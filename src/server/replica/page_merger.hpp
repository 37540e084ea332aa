// Merges a page that was pulled from another server into this server's copy of the shard.
#pragma once

#include <memory>

#include "server/replica/holdings.hpp"
#include "server/replica/replies.hpp"
#include "server/replica/upkeep_queue.hpp"
#include "server/replica/write_run.hpp"

namespace farheap::server {

/// Starts connecting to another server, and greets it. Pulls may be sent at once.
ConnectionId dial_source(Outputs& outputs, protocol::ServerId source, const std::string& address);

class PageMerger {
 public:
  PageMerger(Holdings& holdings, std::size_t worker, Outputs& outputs, UpkeepQueue& upkeep);

  /// Unless it returns `kOk`, the page must be pulled again. `kBehind` means that the copy is still
  /// applying a drop, and `kStale` that it has left this generation.
  protocol::DataStatus merge(const std::shared_ptr<HeapCopy>& heap, protocol::ShardIndex shard,
                             std::uint64_t generation, PageDecoder& page);

 private:
  Ledger& ledger_;
  WorkerCounts& counts_;
  Lane& lane_;
  Outputs& outputs_;
  UpkeepQueue& upkeep_;
  WriteRun run_;
};

}  // namespace farheap::server
