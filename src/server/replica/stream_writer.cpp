#include "server/replica/stream_writer.hpp"

#include <algorithm>
#include <utility>

#include "protocol/seen_note.hpp"
#include "protocol/write_record.hpp"

namespace farheap::server {
namespace {

using protocol::DataStatus;

// A long frame has left the nearest caches by the time that it is whole, and only a record's header
// says where the next one starts. A fixed amount for each record needs no branch.
constexpr std::size_t kAheadBytes = 2048;
constexpr std::size_t kUsualRecordBytes = 6 * kCacheLineBytes;
/// Freeing less is not worth a round trip.
constexpr std::size_t kLeastKeptBytes = 4096;

}  // namespace

StreamWriter::StreamWriter(Holdings& holdings, std::size_t worker, Outputs& outputs)
    : ledger_(holdings.ledger()),
      fills_(holdings.fills()),
      lane_(holdings.store().lane(worker)),
      counts_(holdings.counts(worker)),
      outputs_(outputs),
      run_(lane_, holdings.store().budget(), outputs) {}

protocol::Written StreamWriter::apply(const Owner& owner, const protocol::Write& write) {
  written_.sections.assign(write.sections.size(), DataStatus::kOk);
  const Ledger::Strain strain = ledger_.strain(fills_.any());
  allowed_ = {.growth_bytes = strain.growth_bytes,
              .for_long_logs = !strain.crowded,
              .undo_bytes = strain.undo_bytes,
              .for_tombstones = strain.has_room_for_tombstones};
  growth_bytes_ = price_bytes_ = 0;
  erasures_ = 0;
  freed_bytes_.assign(write.sections.size(), 0);
  for (std::size_t section = 0; section < write.sections.size(); ++section) {
    const DataStatus status = gather(owner, write, section);
    if (status != DataStatus::kOk) written_.sections[section] = status;
  }
  apply_run(owner, write);
  for (std::size_t section = 0; section < write.sections.size(); ++section) {
    const std::size_t least = std::max(write.sections[section].records.size(), kLeastKeptBytes);
    DataStatus& status = written_.sections[section];
    if (status == DataStatus::kOk && std::cmp_greater(freed_bytes_[section], least))
      status = DataStatus::kKept;
  }
  written_.balance = owner.heap->book_writes(owner.epoch, growth_bytes_, price_bytes_);
  return std::move(written_);
}

DataStatus StreamWriter::gather(const Owner& owner, const protocol::Write& write,
                                std::size_t section) {
  const protocol::WriteSection& part = write.sections[section];
  if (part.shard >= owner.heap->shard_count() || part.saved.owner_epoch > owner.epoch ||
      part.saved.number > Object::kMaxNumber) {
    return DataStatus::kBadRequest;
  }
  if (stretches_.size() == kMaxStretches) end_slice(owner, write);
  owner.heap->shard(part.shard).prefetch_for_writing();
  if (const auto seen = protocol::seen_through(part)) {
    ShardCopy& copy = owner.heap->shard(part.shard);
    copy.note_seen({owner.epoch, part.shard_epoch}, *seen);
    const auto* run = section + 1 < write.sections.size() ? &write.sections[section + 1] : nullptr;
    if (run != nullptr && run->shard == part.shard && !run->records.empty() &&
        run->first_number <= Object::kMaxNumber) {
      copy.note_start({owner.epoch, run->shard_epoch}, run->first_number);
    }
  }
  stretches_.push_back({section, run_.size()});
  std::uint64_t number = part.first_number;
  for (std::string_view rest = part.records; !rest.empty(); ++number) {
    if (run_.full()) {
      end_slice(owner, write);
      const DataStatus status = written_.sections[section];
      if (status != DataStatus::kOk && status != DataStatus::kHeld) break;
      stretches_.push_back({section, 0});
    }
    protocol::WriteRecord record;
    if (!record.decode_from(rest)) return DataStatus::kBadRequest;
    prefetch_bytes(rest.data() + kAheadBytes, kUsualRecordBytes);
    erasures_ += record.erased ? 1 : 0;
    const Write change{.key = record.key,
                       .value = record.value,
                       .version = {owner.epoch, number},
                       .checksum = record.checksum,
                       .erased = record.erased};
    if (!run_.add(*owner.heap, part.shard, {record.container, change})) {
      return DataStatus::kBadRequest;
    }
  }
  return DataStatus::kOk;
}

void StreamWriter::end_slice(const Owner& owner, const protocol::Write& write) {
  apply_run(owner, write);
  lane_.quiesce();
  outputs_.serve_reads();
}

void StreamWriter::apply_run(const Owner& owner, const protocol::Write& write) {
  const std::span<const ContainerWrite> writes = run_.prepare();
  // While values keep their sizes, there are none.
  if (growth_bytes_ != 0) run_.fetch_longer_objects();
  Room room = run_.room(allowed_);
  for (std::size_t i = 0; i < stretches_.size(); ++i) {
    const auto [section, first] = stretches_[i];
    const std::size_t end = i + 1 < stretches_.size() ? stretches_[i + 1].first : writes.size();
    const protocol::WriteSection& part = write.sections[section];
    ShardCopy& shard = owner.heap->shard(part.shard);
    if (i != 0) outputs_.serve_reads();
    const Applied applied = shard.write(lane_, {owner.epoch, part.shard_epoch}, part.saved,
                                        writes.subspan(first, end - first), room, part.first_number,
                                        written_.sections[section] == DataStatus::kHeld);
    freed_bytes_[section] -= applied.growth_bytes;
    growth_bytes_ += applied.growth_bytes;
    room.undo_bytes -= applied.kept_bytes;
    allowed_.undo_bytes -= applied.kept_bytes;
    if (applied.status == DataStatus::kNoSpace) owner.heap->note_change();
    if (applied.status != DataStatus::kOk) written_.sections[section] = applied.status;
    for (bool more = applied.has_tail_to_trim; more; more = shard.trim_tail(lane_)) {
      outputs_.serve_reads();
    }
  }
  if (lane_.flash() != nullptr) {
    for (const ContainerWrite& each : writes)
      price_bytes_ += static_cast<std::int64_t>(each.write.footprint());
  }
  counts_.objects_written.add(writes.size());
  owner.heap->count_writes(writes.size());
  stretches_.clear();
  run_.clear();
}

}  // namespace farheap::server
