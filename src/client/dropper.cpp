#include "client/dropper.hpp"

#include <utility>

#include "protocol/container_drop.hpp"

namespace farheap::client {

void Dropper::drop(protocol::ContainerId container, Done saved, bool counts_losses) {
  waiting_.push_back({container, std::move(saved), counts_losses});
  advance();
}

void Dropper::advance() {
  report_known();
  if (waiting_.empty()) return;
  for (protocol::ShardIndex shard = 0; shard < context_.shard_count(); ++shard) {
    if (!replicator_.stream(shard).started()) return;
  }
  for (Waiting& each : std::exchange(waiting_, {})) write(std::move(each));
}

void Dropper::write(Waiting waiting) {
  const protocol::HeapRecord& record = context_.record;
  const std::uint32_t shards = context_.shard_count();
  WriteBatch batch(record.heap, shards);
  batch.is_meant_for_lost_shards = !waiting.counts_losses;
  Written written{.saved = std::move(waiting.saved)};
  for (protocol::ShardIndex shard = 0; shard < shards; ++shard) {
    const std::uint64_t number = replicator_.stream(shard).next_number();
    protocol::ContainerDrop drop{waiting.container, {record.owner_epoch, number - 1}};
    batch.erase(shard, protocol::kDropsContainer, drop.key_in(record.heap, shard, shards));
    written.numbers.push_back(number);
  }
  replicator_.write(std::move(batch),
                    [this, written = std::move(written)](const std::exception_ptr& error) mutable {
                      error ? written.saved(error) : written_.push_back(std::move(written));
                    });
}

bool Dropper::is_known(const Written& drop) const {
  for (protocol::ShardIndex shard = 0; shard < drop.numbers.size(); ++shard) {
    if (!replicator_.stream(shard).members_know_saved(drop.numbers[shard])) return false;
  }
  return true;
}

void Dropper::report_known() {
  if (!written_.empty() && !std::exchange(written_.back().has_sent_watermarks, true)) {
    replicator_.send_watermarks();
  }
  while (!written_.empty() && is_known(written_.front())) {
    const Done saved = std::move(written_.front().saved);
    written_.pop_front();
    saved(nullptr);
  }
}

void Dropper::fail_all(const std::exception_ptr& error) {
  for (const Written& each : std::exchange(written_, {})) each.saved(error);
  for (const Waiting& each : std::exchange(waiting_, {})) each.saved(error);
}

}  // namespace farheap::client
