// Tells whether a session's writes are getting through, though none has been saved lately.
//
// Over a slow link, one batch or one value can take longer than the timeout. A waiter must not give
// up on that. It must on a shard that is stuck, however well the others do.
#pragma once

#include <atomic>
#include <cstdint>

#include "client/replicator.hpp"

namespace farheap::client {

class UploadWatch {
 public:
  UploadWatch(const SessionContext& context, const ServerLinks& links, const Replicator& replicator)
      : context_(context), links_(links), replicator_(replicator) {}

  void advance();
  /// It rises while every shard with unsaved writes waits only for servers that are taking writes.
  /// For any thread.
  std::uint64_t progress() const { return progress_.load(std::memory_order_relaxed); }

 private:
  bool is_moving(const ShardStream& stream) const;

  const SessionContext& context_;
  const ServerLinks& links_;
  const Replicator& replicator_;
  Instant next_look_;
  std::atomic<std::uint64_t> progress_{0};
};

}  // namespace farheap::client
