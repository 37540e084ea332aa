// The keys that an imported heap lacks because a heap that it comes from had lost their shards.
//
// They lie in all of this heap's shards, and nobody knows which existed. So a key that is absent,
// and that lay in such a shard, is lost. docs/internals/heap-format.md gives the layout.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/object.hpp"
#include "protocol/wire.hpp"

namespace farheap::runtime {

struct InheritedLoss {
  /// The key under which an export has its own heap's loss, among the spare copies.
  static constexpr std::string_view kExportedKey = "exported-loss";

  bool is_in_lost_shard(protocol::ContainerId container, std::string_view key) const;

  protocol::HeapId heap = 0;
  std::uint32_t shard_count = 0;
  /// Both lists are sorted.
  std::vector<protocol::ShardIndex> shards;
  /// The containers with a mirrored record that their mirrors could not give.
  std::vector<protocol::ContainerId> lacking_records;
  /// Objects and containers from this ID on came later. The import sets it.
  std::uint64_t end_of_ids = 0;
  FARHEAP_FIELDS(heap, shard_count, shards, lacking_records, end_of_ids)
};

class InheritedLosses {
 public:
  /// The name of their spare copies.
  static constexpr std::string_view kName = "losses";
  /// Earlier libraries would take the keys for absent.
  static constexpr int kHeapFormat = 6;
  /// The same, for a heap that would otherwise have format 7.
  static constexpr int kLaterHeapFormat = 8;

  /// These two throw `InvalidArgument` for a record that is malformed.
  static InheritedLosses decode(std::string_view record);
  void add(std::string_view exported, std::uint64_t end_of_ids);
  std::string encode() const { return protocol::encode(losses_); }

  bool empty() const { return losses_.empty(); }
  /// Whether it may lack any key, so that it cannot be counted or read whole.
  bool affect(protocol::ContainerId container) const;
  /// Whether the key is lost if it is absent.
  bool affect(protocol::ContainerId container, std::string_view key, bool is_mirrored) const;

 private:
  std::vector<InheritedLoss> losses_;
};

}  // namespace farheap::runtime
