// Where a record's mirrors lie, and what they hold. docs/internals/heap-format.md gives the layout.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "client/write_batch.hpp"
#include "protocol/object.hpp"

namespace farheap::runtime {

class MirrorFormat {
 public:
  static constexpr protocol::ContainerId kContainer = 9;
  static constexpr std::uint32_t kMostMirrors = 4;

  struct Record {
    protocol::ContainerId container = 0;
    std::string_view key;
    /// Nothing if the record is absent.
    std::optional<std::string_view> value;
  };
  /// The mirror of a record whose value is left out.
  static constexpr std::string_view kBlank{""};

  /// Each of `shards` has a mirror of every record.
  MirrorFormat(protocol::HeapId heap, std::uint32_t shard_count,
               std::vector<protocol::ShardIndex> shards = {})
      : heap_(heap), shard_count_(shard_count), shards_(std::move(shards)) {}

  const std::vector<protocol::ShardIndex>& shards() const { return shards_; }
  std::size_t count() const { return shards_.size(); }
  std::vector<std::string> keys_of(const Record& record) const;
  /// Nothing for an absent record, which has no mirrors.
  static std::optional<std::string> encode(const Record& record);
  /// Nothing for a blank. The result refers to `mirror`.
  static std::optional<Record> decode(std::string_view mirror);

  client::WriteBatch new_batch() const { return {heap_, shard_count_}; }
  protocol::ShardIndex own_shard(const Record& record) const;
  void write_own(client::WriteBatch& batch, const Record& record,
                 std::uint64_t charged_bytes) const;
  /// They spend no credit.
  void write_mirrors(client::WriteBatch& batch, const Record& record, bool blank) const;
  /// Both of those, for a record that is paid for.
  void write_all(client::WriteBatch& batch, const Record& record) const {
    write_own(batch, record, 0);
    write_mirrors(batch, record, false);
  }

 private:
  protocol::HeapId heap_;
  std::uint32_t shard_count_;
  std::vector<protocol::ShardIndex> shards_;
};

}  // namespace farheap::runtime
