#include "client/upload_watch.hpp"

#include <chrono>

namespace farheap::client {
namespace {

constexpr Duration kBetweenUploadLooks = std::chrono::milliseconds(20);

}  // namespace

void UploadWatch::advance() {
  if (replicator_.idle() || context_.now < next_look_) return;
  next_look_ = context_.now + kBetweenUploadLooks;
  bool has_unsaved = false;
  for (protocol::ShardIndex shard = 0; shard < context_.shard_count(); ++shard) {
    const ShardStream& stream = replicator_.stream(shard);
    if (!stream.has_unsaved()) continue;
    if (!is_moving(stream)) return;
    has_unsaved = true;
  }
  if (has_unsaved) ++progress_;
}

// A server that takes the bytes of a long request counts as reachable.
bool UploadWatch::is_moving(const ShardStream& stream) const {
  return stream.awaits_only([this](protocol::ServerId server) {
    return links_.ready(server) && !links_.unreachable(server) &&
           links_.unanswered_requests(server) != 0 && !links_.withholds_answer(server);
  });
}

}  // namespace farheap::client
