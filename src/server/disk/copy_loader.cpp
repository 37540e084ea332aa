#include "server/disk/copy_loader.hpp"

#include <algorithm>
#include <utility>

#include "farheap/errors.hpp"
#include "server/replica/flash_pass.hpp"
#include "server/replica/write_run.hpp"
#include "server/store/prefaulter.hpp"

namespace farheap::server {
namespace {

/// A server that is loading has no peers yet.
class NoOutputs final : public Outputs {
  void send(ConnectionId /*connection*/, std::string /*frame*/) override {}
  ConnectionId dial(protocol::ServerId /*server*/, const std::string& /*address*/) override {
    return 0;
  }
  void close(ConnectionId /*connection*/) override {}
  void tell_coordinators(const protocol::ControlMessage& /*message*/) override {}
  void report_soon() override {}
};

template <class Body, class Use>
bool use_body(const disk_format::Entry& entry, const Use& use) {
  const auto body = protocol::decode<Body>(entry.body);
  if (body) use(*body);
  return body.has_value();
}

}  // namespace

bool CopyLoader::load_checkpoint(Lane& lane, EntryReader& reader, disk_format::Position last) {
  disk_format::Position number = 0;
  for (auto entries = reader.next(); !entries.empty(); entries = reader.next()) {
    for (const disk_format::Entry& entry : entries) {
      if (entry.number != ++number || entry.copy != disk_format::CopyName{heap_->id(), shard_} ||
          !apply(lane, entry)) {
        return false;
      }
      count_loaded(entry.body.size());
      spill_if_due(lane);
      tidy(lane);
    }
  }
  spill_rest(lane);
  return end_.last == last;
}

bool CopyLoader::replay(Lane& lane, std::span<const disk_format::Entry> entries) {
  for (const disk_format::Entry& entry : entries) {
    if (!apply(lane, entry)) return false;
    // As when the checkpoint was written, tombstones stay until its end.
    if (entry.number > end_.through && copy().claim_upkeep()) forget_tombstones(lane);
    count_loaded(entry.body.size());
    spill_if_due(lane);
    tidy(lane);
  }
  return true;
}

void CopyLoader::forget_tombstones(Lane& lane) {
  while (copy().keep_up(lane).more) lane.quiesce();
  tidy(lane);
}

bool CopyLoader::apply(Lane& lane, const disk_format::Entry& entry) {
  using disk_format::Kind;
  if (copy().held() == nullptr && entry.kind != Kind::kAdopted &&
      entry.kind != Kind::kCheckpointStart) {
    return false;
  }
  const auto generation = [this] { return copy().progress().generation; };
  switch (entry.kind) {
    case Kind::kMerged:
      return merge(lane, entry.body);
    case Kind::kAdopted:
      return use_body<disk_format::Adopted>(entry,
                                            [&](const auto& adopted) { adopt(lane, adopted); });
    case Kind::kHeld:
      return take_runs(lane, entry.body, [&](auto writes) {
        for (const ContainerWrite& held : writes) copy().fill_held(generation(), held);
      });
    case Kind::kKept:
      return take_runs(lane, entry.body, [&](auto writes) {
        for (const ContainerWrite& older : writes) copy().fill_kept(lane, generation(), older, {});
      });
    case Kind::kStray:
      return add_stray(lane, entry.body);
    case Kind::kRemoved:
      return use_body<disk_format::Removed>(entry, [&](const auto& removed) {
        copy().redo_removal(
            lane, {removed.container, {removed.first_hash, removed.last_hash}, removed.version});
      });
    case Kind::kSeen:
      return use_body<disk_format::Seen>(entry, [&](const auto& seen) {
        copy().note_seen({seen.owner_epoch, seen.shard_epoch}, seen.number);
      });
    case Kind::kPulledWithoutUndo:
      return use_body<protocol::Version>(
          entry, [&](auto through) { copy().note_pulled_without_undo(through); });
    case Kind::kExtent: {
      protocol::WireReader reader(entry.body);
      return disk_format::ExtentChange::apply(reader, extent_);
    }
    case Kind::kCheckpointStart:
      return use_body<disk_format::CheckpointStart>(entry, [&](auto start) {
        extent_ = start.extent;
        start.adopted.previous_epoch = start.adopted.record_epoch;
        adopt(lane, start.adopted);
        copy().restore_marks(start.marks);
      });
    case Kind::kCheckpointEnd:
      return use_body<disk_format::CheckpointEnd>(entry, [&](const auto& end) { end_ = end; });
    default:
      return false;
  }
}

void CopyLoader::adopt(Lane& lane, const disk_format::Adopted& adopted) {
  adopted_ = adopted;
  copy().adopt(lane, adopted.shard,
               {adopted.record_epoch, adopted.previous_epoch, adopted.owner_epoch}, self_);
}

bool CopyLoader::merge(Lane& lane, std::string_view body) {
  protocol::WireReader reader(body);
  disk_format::Merged merged;
  return reader.get(merged) && disk_format::ExtentChange::apply(reader, extent_) &&
         take_runs(lane, reader.rest(),
                   [&](auto writes) { copy().redo_merge(lane, merged, writes); });
}

bool CopyLoader::add_stray(Lane& lane, std::string_view body) {
  protocol::WireReader reader(body);
  std::uint64_t hash = 0;
  if (!reader.get(hash) || !copy().range().contains(hash)) return false;
  ContainerWrite stray;
  body = reader.rest();
  if (!ObjectCoder().take(body, stray.container, stray.write)) return false;
  stray.write.hash = hash;
  copy().fill_stray(lane, copy().progress().generation, stray, {});
  return true;
}

bool CopyLoader::take_runs(Lane& lane, std::string_view objects, TakeRun take) {
  NoOutputs outputs;
  ObjectCoder coder;
  prefetch_bytes(objects.data(), std::min(objects.size(), ObjectCoder::kDecodeAheadBytes));
  WriteRun run(lane, heap_->store().budget(), outputs);
  for (bool more = true; more; more = !objects.empty()) {
    while (!objects.empty() && !run.full()) {
      ContainerWrite change;
      if (!coder.take(objects, change.container, change.write) ||
          !run.add(*heap_, shard_, change)) {
        return false;
      }
    }
    take(run.prepare());
    run.clear();
  }
  return true;
}

void CopyLoader::count_loaded(std::size_t bytes) {
  if (heap_->store().flash() == nullptr) return;
  const ShardCopy::Progress progress = copy().progress();
  latest_bytes_ += bytes;
  if (progress.saved >= awaited_) {
    spillable_bytes_ += std::exchange(awaited_bytes_, std::exchange(latest_bytes_, 0));
    awaited_ = progress.newest;
  }
  if (progress.saved >= progress.newest)
    spillable_bytes_ += std::exchange(awaited_bytes_, 0) + std::exchange(latest_bytes_, 0);
}

// A walk takes as long as the copy is large, so it waits until there is enough to gain.
void CopyLoader::spill_if_due(Lane& lane) {
  constexpr std::uint64_t kLeastSpillBytes = std::uint64_t{16} << 10;
  if (lane.flash() == nullptr) return;
  const std::uint64_t memory_bytes = lane.flash()->space.options().memory_bytes;
  if (spillable_bytes_ >=
      std::max(kLeastSpillBytes, std::min(copy().bytes() / 32, memory_bytes / 16)))
    spill_rest(lane);
}

// Nobody knows yet how much is to come, or which copies will be preferred. So nearly all spills,
// and the workers promote what there is room for.
void CopyLoader::spill_rest(Lane& lane) {
  if (lane.flash() == nullptr || spillable_bytes_ + awaited_bytes_ + latest_bytes_ == 0 ||
      heap_->store().budget().held_bytes() < lane.flash()->space.options().memory_bytes / 16) {
    return;
  }
  spillable_bytes_ = 0;
  FlashPass pass(lane);
  pass.begin(heap_, shard_);
  pass.run_to_end({.spills_from_bytes = 1, .spills_small = heap_->store().must_spill_small()});
  tidy(lane);
  if ((pass.take_totals().has_failed_writes || lane.flash()->space.is_failing()) &&
      heap_->store().budget().room_to_hold() < 0)
    throw Error("data_dir does not fit in memory, and the drive of flash_file is failing");
}

void CopyLoader::tidy(Lane& lane) {
  lane.quiesce();
  while (lane.tidy()) lane.quiesce();
  for (Prefaulter prefaulter(heap_->store().pages()); prefaulter.step(false);) {
  }
}

}  // namespace farheap::server
