#include "coordinator/model_server.hpp"

#include <algorithm>

#include "protocol/released_copy.hpp"

namespace farheap::coordinator {

using namespace protocol;

std::optional<ControlMessage> ModelServer::obey(const ControlMessage& message) {
  if (const auto* allowed = std::get_if<Allowance>(&message)) allowance = *allowed;
  if (const auto* roll = std::get_if<Roll>(&message)) {
    rolls.offer(*roll);
    return rolls.held();
  }
  if (const auto* want = std::get_if<WantRecord>(&message); want && records.contains(want->heap)) {
    return RecordUpdate{records.at(want->heap)};
  }
  if (const auto* want = std::get_if<WantDigest>(&message)) {
    const std::uint64_t walk = want->walk - (gives_earlier_digests ? 1 : 0);
    return Digest{.heap = want->heap, .shard = want->shard, .steady = true, .walk = walk};
  }
  if (const auto* update = std::get_if<RecordUpdate>(&message); update && gets_records) {
    const auto held = records.find(update->record.heap);
    const Lineage lineage =
        held == records.end() ? Lineage::kDescendant : lineage_of(update->record, held->second);
    if (lineage == Lineage::kDescendant) {
      adopt(update->record);
    } else if (lineage != Lineage::kSame) {
      return RecordUpdate{held->second};
    }
  }
  return std::nullopt;
}

void ModelServer::adopt(const HeapRecord& record) {
  records[record.heap] = record;
  Holding& holding = holdings_[record.heap] = {};
  for (ShardIndex index = 0; index < record.shards.size(); ++index) {
    const OustedCopy* ousted = record.shards[index].find_ousted(about.server);
    if (ousted != nullptr && may_be_erased(*ousted)) continue;
    if (record.shards[index].holds(about.server)) holding.shards.push_back(index);
    const Member* member = record.shards[index].find_member(about.server);
    if (member != nullptr && !member->complete() && member->source != 0) {
      holding.fills.push_back({record.heap, index, member->since, member->source});
    }
  }
}

std::uint64_t ModelServer::used_bytes(const ShardSizes& sizes) const {
  std::uint64_t bytes = 0;
  for (const auto& [heap, holding] : holdings_) {
    const std::size_t empty =
        fills == FillState::kDone || fills_take_space ? 0 : holding.fills.size();
    if (sizes.contains(heap)) bytes += sizes.at(heap) * (holding.shards.size() - empty);
  }
  return bytes;
}

std::vector<FillReport> ModelServer::fills_held() const {
  std::vector<FillReport> all;
  for (const auto& [heap, holding] : holdings_)
    all.insert(all.end(), holding.fills.begin(), holding.fills.end());
  return all;
}

Heartbeat ModelServer::heartbeat(const ShardSizes& sizes,
                                 std::map<HeapId, HeapReport>& told) const {
  Heartbeat beat{.used_bytes = used_bytes(sizes) + overhead_bytes,
                 .credit_bytes = credit_bytes,
                 .busy_percent = busy_percent,
                 .unreached = unreached,
                 .is_short_of_tombstone_room = !has_room_for_tombstones,
                 .flash = flash};
  for (const auto& [heap, holding] : holdings_) {
    const HeapRecord& record = records.at(heap);
    HeapReport report{heap, record.epoch, record.id, 0, {}, sees_owners, hears_owners, ended_owner};
    report.credit_bytes = heap_credit_bytes;
    const std::uint64_t bytes = sizes.contains(heap) ? sizes.at(heap) : 0;
    for (const ShardIndex shard : holding.shards) report.shards.push_back({shard, bytes});
    for (FillReport fill : holding.fills) {
      if (fills != FillState::kDone && !fills_take_space) {
        std::ranges::find(report.shards, fill.shard, &ShardUsage::shard)->bytes = 0;
      }
      fill.state = fills;
      beat.fills.push_back(fill);
    }
    for (const ShardIndex shard : holding.shards) {
      if (has_room_for_tombstones || !record.shards[shard].lost) continue;
      beat.copies[{heap, shard}].is_out_of_room = true;
    }
    if (told[heap] != report) beat.heaps.push_back(told[heap] = report);
  }
  return beat;
}

}  // namespace farheap::coordinator
