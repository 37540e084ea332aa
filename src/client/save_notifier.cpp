#include "client/save_notifier.hpp"

namespace farheap::client {

using protocol::ShardIndex;

void SaveNotifier::follow_record() {
  std::vector<std::uint64_t>& saved_below = context_.save_notice.saved_below_epoch;
  saved_below.resize(context_.shard_count());
  for (ShardIndex index = 0; index < saved_below.size(); ++index) {
    const protocol::Shard& shard = context_.record.shards[index];
    if (!shard.ousted.empty() && saved_below[index] < shard.epoch) uncovered_.insert(index);
  }
}

void SaveNotifier::advance() {
  const auto covered = std::erase_if(uncovered_, [this](ShardIndex shard) {
    const ShardStream& stream = replicator_.stream(shard);
    if (stream.earlier_epochs_saved())
      context_.save_notice.saved_below_epoch[shard] = stream.epoch();
    return stream.earlier_epochs_saved();
  });
  if (covered > 0) publish();
}

void SaveNotifier::close() {
  for (ShardIndex shard = 0; shard < context_.shard_count(); ++shard) {
    if (!replicator_.stream(shard).all_saved()) return;
  }
  context_.save_notice.closed_by = context_.record.owner_epoch;
  publish();
}

void SaveNotifier::publish() {
  for (const protocol::ServerAddress& named : context_.record.servers) {
    if (!links_.ready(named.server)) continue;
    links_.request(named.server, context_.save_notice, [](const auto*) {});
  }
}

}  // namespace farheap::client
