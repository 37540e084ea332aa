#include "client/dropper.hpp"

#include <utility>

#include "protocol/container_drop.hpp"

namespace farheap::client {

void Dropper::drop(protocol::ContainerId container, Done saved) {
  waiting_.push_back({container, std::move(saved)});
  advance();
}

void Dropper::advance() {
  if (waiting_.empty()) return;
  const protocol::HeapRecord& record = context_.record;
  const std::uint32_t shards = context_.shard_count();
  for (protocol::ShardIndex shard = 0; shard < shards; ++shard) {
    if (!replicator_.stream(shard).started()) return;
  }
  for (auto& [container, saved] : std::exchange(waiting_, {})) {
    WriteBatch batch(record.heap, shards);
    for (protocol::ShardIndex shard = 0; shard < shards; ++shard) {
      protocol::ContainerDrop drop{
          container, {record.owner_epoch, replicator_.stream(shard).next_number() - 1}};
      batch.erase(shard, protocol::kDropsContainer, drop.key_in(record.heap, shard, shards));
    }
    replicator_.write(std::move(batch), std::move(saved));
  }
}

void Dropper::fail_all(const std::exception_ptr& error) {
  for (const Waiting& each : std::exchange(waiting_, {})) each.saved(error);
}

}  // namespace farheap::client
