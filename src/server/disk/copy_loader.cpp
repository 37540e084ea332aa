#include "server/disk/copy_loader.hpp"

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
      spill(lane, entry.body.size());
      tidy(lane);
    }
  }
  return end_.last == last;
}

bool CopyLoader::replay(Lane& lane, std::span<const disk_format::Entry> entries) {
  for (const disk_format::Entry& entry : entries) {
    if (!apply(lane, entry)) return false;
    // As when the checkpoint was written, tombstones stay until its end.
    for (bool more = entry.number > end_.through && copy().claim_upkeep(); more;) {
      more = copy().keep_up(lane).more;
    }
    spill(lane, entry.body.size());
    tidy(lane);
  }
  return true;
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

// Nobody knows yet how much is to come, or which copies will be preferred. So nearly all spills,
// and the workers promote what there is room for.
void CopyLoader::spill(Lane& lane, std::size_t loaded_bytes) {
  constexpr std::uint64_t kLeastSpillBytes = std::uint64_t{16} << 10;
  if (lane.flash() == nullptr) return;
  unspilled_bytes_ += loaded_bytes;
  if (unspilled_bytes_ < std::max(kLeastSpillBytes, copy().bytes() / 32) ||
      heap_->store().budget().held_bytes() < lane.flash()->space.options().memory_bytes / 16) {
    return;
  }
  unspilled_bytes_ = 0;
  FlashPass pass(lane);
  pass.begin(heap_, shard_);
  pass.run_to_end({.spills_from_bytes = 1});
}

void CopyLoader::tidy(Lane& lane) {
  lane.quiesce();
  while (lane.tidy()) lane.quiesce();
  for (Prefaulter prefaulter(heap_->store().pages()); prefaulter.step(false);) {
  }
}

}  // namespace farheap::server
