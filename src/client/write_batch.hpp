// Writes that are handed to a session together. One thread at a time may use a batch.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "client/record_run.hpp"
#include "protocol/object.hpp"
#include "protocol/write_record.hpp"

namespace farheap::client {

class WriteBatch {
 public:
  /// Enough that the cost of each send is small beside that of its bytes.
  static constexpr std::size_t kUsualBytes = std::size_t{256} << 10;

  WriteBatch(protocol::HeapId heap, std::uint32_t shard_count)
      : heap_(heap), shard_count_(shard_count) {}
  /// A batch of runs that are already made.
  explicit WriteBatch(std::vector<RecordRun> runs);

  /// `charged_bytes` is the credit that was spent on this object since it was last put in a batch.
  /// The key and the value must be within the limits in object.hpp.
  void put(protocol::ShardIndex shard, protocol::ContainerId container, std::string_view key,
           std::string_view value, std::uint64_t charged_bytes);
  void erase(protocol::ShardIndex shard, protocol::ContainerId container, std::string_view key);
  void add(protocol::ShardIndex shard, const protocol::WriteRecord& record,
           std::uint64_t charged_bytes);

  std::size_t bytes() const { return bytes_; }
  bool empty() const { return bytes_ == 0; }
  /// Empties the batch. Each shard's runs are in the order of their records.
  std::vector<RecordRun> take_runs();

  /// If set, the session calls it as each run is saved, which for one shard is in order.
  std::function<void(protocol::ShardIndex)> on_run_saved;
  /// Nobody is to read these writes back, so they do not count as `runs_to_lost_shards`.
  bool is_meant_for_lost_shards = false;

 private:
  protocol::HeapId heap_ = 0;
  std::uint32_t shard_count_ = 0;
  std::size_t bytes_ = 0;
  std::vector<RunWriter> writers_;  // By shard, from the first record on.
  std::vector<RecordRun> runs_;
};

}  // namespace farheap::client
