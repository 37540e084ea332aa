// Puts and erases that are saved together, each encoded once for all of its copies.
//
// One thread at a time may use a batch. Its buffers come from a small process-wide pool and go back
// there, so a steady writer allocates nothing and touches no fresh memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "protocol/object.hpp"
#include "protocol/write_record.hpp"

namespace farheap::client {

class WriteBatch {
 public:
  /// A batch that is written once it reaches this size stays within one pooled buffer.
  static constexpr std::size_t kUsualBytes = std::size_t{256} << 10;

  /// One shard's share of the batch.
  struct Part {
    std::uint64_t charged_bytes = 0;
    std::size_t encoded_bytes = 0;
    std::uint32_t record_count = 0;
    std::uint32_t first = 0;  // Indices into the batch's chain of records.
    std::uint32_t last = 0;
  };

  WriteBatch(protocol::HeapId heap, std::uint32_t shard_count);
  WriteBatch(WriteBatch&& other) noexcept;
  WriteBatch& operator=(WriteBatch&& other) noexcept;
  ~WriteBatch();

  /// `charged_bytes` is the credit that was spent on this object since it was last put in a batch.
  /// The key and the value must be within the limits in object.hpp.
  void put(protocol::ShardIndex shard, protocol::ContainerId container, std::string_view key,
           std::string_view value, std::uint64_t charged_bytes);
  /// The same, for a caller that has the `object_checksum`.
  void put(protocol::ShardIndex shard, protocol::ContainerId container, std::string_view key,
           std::string_view value, std::uint32_t checksum, std::uint64_t charged_bytes);
  void erase(protocol::ShardIndex shard, protocol::ContainerId container, std::string_view key);

  /// A hint that about this much is about to be added.
  void expect(std::size_t records, std::size_t bytes) const;

  /// Both are also valid after a move, which leaves an empty batch that can be filled again.
  std::size_t bytes() const;
  bool empty() const { return bytes() == 0; }

  /// Indexed by shard. Empty in an empty batch.
  const std::vector<Part>& parts() const;

  /// This many bytes of one shard's records, from the one at `index`, if they lie end to end.
  std::optional<std::string_view> in_one_piece(std::uint32_t index, std::size_t bytes) const;
  /// The encoded record at `index`, which it moves on to the same shard's next record. Call
  /// `parts` first.
  std::string_view next_record(std::uint32_t& index) const;

 private:
  struct Storage;

  void add(protocol::ShardIndex shard, const protocol::WriteRecord& record,
           std::uint64_t charged_bytes);

  protocol::HeapId heap_;
  std::uint32_t shard_count_;
  std::unique_ptr<Storage> storage_;  // Null until the first record.
};

}  // namespace farheap::client
