// Merges a page that was pulled from another server into this server's copy of the shard.
#pragma once

#include <deque>
#include <memory>

#include "server/replica/holdings.hpp"
#include "server/replica/page_decoder.hpp"
#include "server/replica/upkeep_queue.hpp"
#include "server/replica/write_run.hpp"

namespace farheap::server {

/// Starts connecting to another server, and greets it. Pulls may be sent at once.
ConnectionId dial_source(Outputs& outputs, protocol::ServerId source, const std::string& address);

/// What a page has left wanting.
struct Shortfall {
  std::deque<Damage> damage;       // It had to be kept corrupt.
  protocol::Version without_undo;  // The newest unsaved write, unless what they replaced came too.
};

class PageMerger {
 public:
  PageMerger(Holdings& holdings, std::size_t worker, Outputs& outputs, UpkeepQueue& upkeep);

  /// Unless it returns `kOk`, the page must be pulled again. `kBehind` means that the copy is still
  /// applying a drop, and `kStale` that it has left this generation.
  protocol::DataStatus merge(const std::shared_ptr<HeapCopy>& heap, protocol::ShardIndex shard,
                             std::uint64_t generation, PageDecoder& page,
                             Shortfall* shortfall = nullptr) {
    return merge_within(allowed(), heap, shard, generation, page, shortfall);
  }
  /// The same, but it merges nothing corrupt: only the fill can have that mended, and may have
  /// taken it back already. `kNotServed` means that the copy needs such an object.
  protocol::DataStatus merge_for_read(const std::shared_ptr<HeapCopy>& heap,
                                      protocol::ShardIndex shard, std::uint64_t generation,
                                      PageDecoder& page) {
    return merge_within(allowed(), heap, shard, generation, page, nullptr, OnDamage::kLeaveOut);
  }
  /// The same for the tail of the shard's only other member.
  protocol::DataStatus merge_twins_tail(const std::shared_ptr<HeapCopy>& heap,
                                        protocol::ShardIndex shard, std::uint64_t generation,
                                        PageDecoder& page);
  /// For a copy that has every write up to there.
  void raise_watermark(const std::shared_ptr<HeapCopy>& heap, protocol::ShardIndex shard,
                       std::uint64_t generation, protocol::Version saved);
  /// Replaces that version of the object, if it is held corrupt. Returns whether it did.
  bool replace_corrupt(const std::shared_ptr<HeapCopy>& heap, protocol::ShardIndex shard,
                       const ContainerWrite& sound);
  /// As `merge`, but it leaves out everything else in the page.
  protocol::DataStatus merge_saved_tombstones(const Fill& fill, PageDecoder& page);
  /// The same for a page of `kKeptForUndo`. It sets `has_all` if the source vouches for it.
  protocol::DataStatus merge_kept(const Fill& fill, PageDecoder& page, bool& has_all);
  /// Lets the copy forget the tombstones that only that page, or an earlier one, could need.
  void end_page(const Fill& fill, protocol::Version saved);
  /// Takes back the unsaved writes among these. All that they replaced must have been merged.
  void take_back(const std::shared_ptr<HeapCopy>& heap, protocol::ShardIndex shard,
                 std::uint64_t generation, std::span<const Damage> corrupt);
  /// The same as `merge` for a page of `kHeldWrites`.
  protocol::DataStatus merge_held(const Fill& fill, PageDecoder& page);
  /// Takes what mends the fill's first damage from a twin's page of those hashes. If they go on
  /// beyond the page, it sets `next_hash`.
  protocol::DataStatus mend(Fill& fill, PageDecoder page, std::optional<std::uint64_t>& next_hash);
  /// Takes back the fill's first damage, if this copy and the twins that have answered show between
  /// them that it was never saved.
  void take_back_if_unsaved(Fill& fill);
  std::deque<Damage> list_tail(const Fill& fill) {
    return fill.heap->shard(fill.shard).list_tail(lane_);
  }
  /// Compares the first write that a recalled copy has listed with a twin's page of its hash.
  /// Unless it returns `kOk`, that page does not show whether the write can stay.
  protocol::DataStatus level_write(const Fill& fill, PageDecoder& page);

 private:
  enum class OnDamage : std::uint8_t { kKeep, kLeaveOut };

  protocol::DataStatus give_up_if_unsaved(Fill& fill,
                                          const std::optional<protocol::StoredObject>& theirs);
  Room allowed() const;
  protocol::DataStatus merge_within(Room room, const std::shared_ptr<HeapCopy>& heap,
                                    protocol::ShardIndex shard, std::uint64_t generation,
                                    PageDecoder& page, Shortfall* shortfall,
                                    OnDamage on_damage = OnDamage::kKeep);
  protocol::DataStatus apply_run(const std::shared_ptr<HeapCopy>& heap, protocol::ShardIndex shard,
                                 std::uint64_t generation, protocol::Version saved, Room& allowed);
  protocol::DataStatus book(const std::shared_ptr<HeapCopy>& heap, protocol::ShardIndex shard,
                            const Applied& applied);

  Ledger& ledger_;
  WorkerCounts& counts_;
  Lane& lane_;
  Outputs& outputs_;
  UpkeepQueue& upkeep_;
  WriteRun run_;
};

}  // namespace farheap::server
