#include "client/write_batch.hpp"

#include <utility>

#include "protocol/checksum.hpp"

namespace farheap::client {

WriteBatch::WriteBatch(std::vector<RecordRun> runs) : runs_(std::move(runs)) {
  for (const RecordRun& run : runs_) bytes_ += run.bytes;
}

void WriteBatch::put(protocol::ShardIndex shard, protocol::ContainerId container,
                     std::string_view key, std::string_view value, std::uint64_t charged_bytes) {
  const std::uint32_t checksum = protocol::object_checksum(heap_, container, key, value);
  add(shard, {.container = container, .checksum = checksum, .key = key, .value = value},
      charged_bytes);
}

void WriteBatch::erase(protocol::ShardIndex shard, protocol::ContainerId container,
                       std::string_view key) {
  add(shard, {.container = container, .erased = true, .key = key}, 0);
}

void WriteBatch::add(protocol::ShardIndex shard, const protocol::WriteRecord& record,
                     std::uint64_t charged_bytes) {
  writers_.resize(shard_count_);
  RunWriter& writer = writers_.at(shard);
  if (!writer.has_room_for(record.encoded_bytes())) runs_.push_back(writer.finish(shard));
  writer.add(record, charged_bytes);
  bytes_ += record.encoded_bytes();
}

std::vector<RecordRun> WriteBatch::take_runs() {
  for (protocol::ShardIndex shard = 0; shard < writers_.size(); ++shard) {
    if (!writers_[shard].is_empty()) runs_.push_back(writers_[shard].finish(shard));
  }
  writers_.clear();
  bytes_ = 0;
  return std::exchange(runs_, {});
}

}  // namespace farheap::client
