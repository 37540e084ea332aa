#include "server/replica/holdings.hpp"
#include "protocol/disk_id.hpp"
#include "protocol/restart.hpp"
#include "server/disk/stored_allowance.hpp"

#include <algorithm>
#include <utility>

namespace farheap::server {
namespace {

constexpr std::size_t kRememberedHeaps = 1000;
constexpr std::size_t kMaxShards = 65536;

bool is_usable(const protocol::HeapRecord& record, const HeapCopy* held) {
  if (record.epoch == 0) return false;
  if (record.removed) return true;
  if (held != nullptr) return record.shards.size() == held->shard_count();
  return !record.shards.empty() && record.shards.size() <= kMaxShards;
}

}  // namespace

Holdings::Holdings(protocol::ServerId self, const StoreOptions& options, std::uint64_t run)
    : self_(self),
      run_(protocol::has_disk(self) ? run : 0),
      capacity_bytes_(options.capacity_bytes),
      store_(options),
      ledger_(store_, options.capacity_bytes),
      reader_places_(options.memory_bytes()),
      counts_(options.lanes) {}

std::uint64_t Holdings::total(WorkerCounts::Count WorkerCounts::* count) const {
  std::uint64_t sum = 0;
  for (const WorkerCounts& worker : counts_) sum += (worker.*count).get();
  return sum;
}

std::optional<protocol::FlashReport> Holdings::flash_report() {
  const FlashSpace* space = store_.flash();
  if (space == nullptr) return std::nullopt;
  protocol::FlashReport report{.memory_bytes = space->options().memory_bytes,
                               .memory_used_bytes = store_.budget().held_bytes(),
                               .spilled_bytes = store_.total(&LaneFlash::spilled_bytes),
                               .preferred_objects = store_.total(&LaneFlash::preferred_stubs),
                               .has_failed = space->has_failed()};
  for (std::size_t worker = 0; worker < worker_count(); ++worker) {
    const LaneFlash& flash = *store_.lane(worker).flash();
    report.reads += flash.reader.reads();
    report.written_bytes += flash.writer.written_bytes();
  }
  return report;
}

std::shared_ptr<HeapCopy> Holdings::offer(Lane& lane, const protocol::HeapRecord& record) {
  std::shared_ptr<HeapCopy> heap = find(record.heap);
  if (!is_usable(record, heap.get())) return heap;
  if (heap && lineage_of(record, *heap->record()) != protocol::Lineage::kDescendant) return heap;
  if (!heap && !store_.budget().has_room(HeapCopy::bare_bytes(record.shards.size()) +
                                         kSmallBuffersBytes / 2))
    return nullptr;
  const bool held_before = !heap || heap->answers_for_any();
  if (!heap) {
    heap = std::make_shared<HeapCopy>(store_, ledger_, record);
    if (archive_ != nullptr) heap->log_to(archive_->log());
  }
  heap->adopt(lane, record, self_, disk_doubt());
  if (heap->has_deposed_owner()) ++depositions_;

  const std::lock_guard hold(mutex_);
  if (heaps_.emplace(record.heap, heap).second) listed_ = nullptr;
  if (record.removed && heap->shard_count() != 0) {
    // Only the record is remembered. The shards go with the last connection that is bound to them.
    protocol::HeapRecord mark = record;
    mark.shards.clear();
    heaps_[record.heap] = std::make_shared<HeapCopy>(store_, ledger_, mark);
    heaps_[record.heap]->adopt(lane, record, self_);
    listed_ = nullptr;
  }
  if (held_before && !heap->answers_for_any()) dropped_.push_back(record.heap);
  forget_old_heaps();
  return heap;
}

void Holdings::add_restored(Lane& lane, const std::shared_ptr<HeapCopy>& heap,
                            const protocol::HeapRecord& record) {
  heap->restore(lane, record, self_);
  const std::lock_guard hold(mutex_);
  heaps_[record.heap] = heap;
  listed_ = nullptr;
  if (!heap->answers_for_any()) dropped_.push_back(record.heap);
  forget_old_heaps();
}

bool Holdings::is_restarting() const {
  const std::lock_guard hold(mutex_);
  return archive_ != nullptr && !doubts_;
}

DiskDoubt Holdings::disk_doubt() const {
  if (!is_restarting()) return DiskDoubt::kNone;
  return archive_->may_lack_records() ? DiskDoubt::kMayLackRecords : DiskDoubt::kMayBeOld;
}

bool Holdings::list_doubts(protocol::CopyReports doubts) {
  if (archive_ != nullptr) archive_->note_briefed();
  const std::lock_guard hold(mutex_);
  const bool changed = doubts_ != doubts;
  doubts_ = std::move(doubts);
  return changed;
}

std::optional<protocol::CopyReports> Holdings::doubts() const {
  if (archive_ == nullptr) return protocol::CopyReports{};
  const std::lock_guard hold(mutex_);
  return doubts_;
}

void Holdings::allow(const protocol::Allowance& allowance) {
  if (archive_ != nullptr)
    archive_->log().keep(Log::Kind::kAllowance, 0, encode_stored_allowance(allowance));
  ledger_.allow(allowance);
  for (const auto& [id, owner_epoch] : allowance.ended_owners) {
    if (const auto heap = find(id)) heap->note_owners_end();
  }
}

void Holdings::erase_released(Lane& lane, HeapCopy& heap, protocol::ShardIndex shard) {
  heap.erase(lane, shard);
  if (heap.answers_for_any()) return;
  const std::lock_guard hold(mutex_);
  dropped_.push_back(heap.id());
  forget_old_heaps();
}

void Holdings::forget_old_heaps() {
  if (dropped_.size() <= kRememberedHeaps) return;
  const auto oldest = heaps_.find(dropped_.front());
  dropped_.pop_front();
  if (oldest == heaps_.end() || oldest->second->answers_for_any()) return;
  // A connected owner may yet be told to use this server again, and must find the same object.
  if (oldest->second->report().owner_connected) {
    dropped_.push_back(oldest->first);
  } else {
    if (archive_ != nullptr) archive_->log().forget(oldest->first);
    heaps_.erase(oldest);
    listed_ = nullptr;
  }
}

std::shared_ptr<HeapCopy> Holdings::find(protocol::HeapId heap) const {
  const std::lock_guard hold(mutex_);
  const auto found = heaps_.find(heap);
  return found == heaps_.end() ? nullptr : found->second;
}

std::shared_ptr<const Holdings::HeapList> Holdings::heaps() const {
  const std::lock_guard hold(mutex_);
  if (listed_) return listed_;
  HeapList all;
  all.reserve(heaps_.size());
  for (const auto& [id, heap] : heaps_) all.push_back(heap);
  return listed_ = std::make_shared<const HeapList>(std::move(all));
}

}  // namespace farheap::server
