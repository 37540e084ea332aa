// The journal that makes one batch of grouped copies atomic. docs/heap-format.md gives its layout.
//
// It is written before any of the copies is sent, and erased before any later batch is. So if a
// restart finds all of it, nothing in the pool is newer, and writing the copies again is right. If
// it finds only a part, either none of the copies was sent or all were saved.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "client/write_batch.hpp"
#include "farheap/function_ref.hpp"
#include "protocol/object.hpp"

namespace farheap::runtime {

class GroupJournal {
 public:
  static constexpr protocol::ContainerId kContainer = 5;

  /// No earlier owner may have used serial numbers near `first_serial`.
  GroupJournal(protocol::HeapId heap, std::uint32_t shard_count, std::uint64_t first_serial)
      : heap_(heap), shard_count_(shard_count), next_serial_(first_serial) {}

  /// The writes that store a journal of these runs.
  client::WriteBatch write(std::span<const client::RecordRun> runs);
  /// Those that erase the last one.
  client::WriteBatch erase() const;

  /// Without this piece, the others mean nothing.
  static std::string first_key();
  /// Gives a piece's bytes, or nothing if it does not exist.
  using ReadPiece = FunctionRef<std::optional<std::string>(std::string_view key)>;
  /// The writes that the stored journal holds. Empty unless all of it is there.
  client::WriteBatch redo(ReadPiece read_piece) const;

 private:
  protocol::ShardIndex shard_of(protocol::ContainerId container, std::string_view key) const;

  protocol::HeapId heap_;
  std::uint32_t shard_count_;
  std::uint64_t next_serial_;
  std::uint64_t pieces_ = 0;
};

}  // namespace farheap::runtime
