// Rebuilds one copy of a shard from its checkpoint and its entries in the log.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "server/disk/entry_reader.hpp"
#include "server/replica/heap_copy.hpp"

namespace farheap::server {

class CopyLoader {
 public:
  CopyLoader(std::shared_ptr<HeapCopy> heap, protocol::ShardIndex shard, protocol::ServerId self)
      : heap_(std::move(heap)), shard_(shard), self_(self) {}

  ShardCopy& copy() const { return heap_->shard(shard_); }
  // Both are false if there is damage. The copy must then be erased.
  [[nodiscard]] bool load_checkpoint(Lane& lane, EntryReader& reader, disk_format::Position last);
  [[nodiscard]] bool replay(Lane& lane, std::span<const disk_format::Entry> entries);
  /// Forgets the checkpoint's tombstones, once the log has been replayed to `shown_through()`.
  void forget_tombstones(Lane& lane);
  /// Spills all that is saved, however little. Throws `Error` if that fails and memory is full.
  void spill_rest(Lane& lane);

  /// The copy is not whole unless the log has been replayed this far.
  disk_format::Position shown_through() const { return end_.through; }
  const disk_format::Adopted& adopted() const { return adopted_; }
  void resume_logging() const { copy().resume_logging(adopted_, extent_); }

 private:
  bool apply(Lane& lane, const disk_format::Entry& entry);
  void adopt(Lane& lane, const disk_format::Adopted& adopted);
  bool merge(Lane& lane, std::string_view body);
  bool add_stray(Lane& lane, std::string_view body);
  using TakeRun = absl::FunctionRef<void(std::span<const ContainerWrite>)>;
  bool take_runs(Lane& lane, std::string_view objects, TakeRun take);
  void count_loaded(std::size_t bytes);
  void spill_if_due(Lane& lane);
  void tidy(Lane& lane);

  std::shared_ptr<HeapCopy> heap_;
  protocol::ShardIndex shard_;
  protocol::ServerId self_;
  disk_format::Adopted adopted_;
  protocol::Extent extent_;
  disk_format::CheckpointEnd end_;
  // Only what is saved can spill. So what is loaded waits until the watermark has passed it.
  std::uint64_t latest_bytes_ = 0;
  std::uint64_t awaited_bytes_ = 0;  // Those up to `awaited_`.
  protocol::Version awaited_;
  std::uint64_t spillable_bytes_ = 0;
};

}  // namespace farheap::server
