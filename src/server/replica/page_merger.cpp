#include "server/replica/page_merger.hpp"

#include <algorithm>

namespace farheap::server {

using protocol::DataStatus;

ConnectionId dial_source(Outputs& outputs, protocol::ServerId source, const std::string& address) {
  const ConnectionId connection = outputs.dial(source, address);
  outputs.send(connection,
               protocol::encode(protocol::DataRequest{0, protocol::Hello{.server = source}}));
  return connection;
}

PageMerger::PageMerger(Holdings& holdings, std::size_t worker, Outputs& outputs,
                       UpkeepQueue& upkeep)
    : ledger_(holdings.ledger()),
      counts_(holdings.counts(worker)),
      lane_(holdings.store().lane(worker)),
      outputs_(outputs),
      upkeep_(upkeep),
      run_(lane_, holdings.store().budget(), outputs) {}

DataStatus PageMerger::merge(const std::shared_ptr<HeapCopy>& heap, protocol::ShardIndex shard,
                             std::uint64_t generation, PageDecoder& page) {
  const Ledger::Strain strain = ledger_.strain();
  Room allowed{.growth_bytes = strain.growth_bytes, .undo_bytes = strain.undo_bytes};
  protocol::Version without_undo;
  // Even an empty page carries the watermark.
  for (bool more = true; more; more = page.has_objects()) {
    while (page.has_objects() && !run_.full()) {
      protocol::StoredObject object;
      const bool decoded = page.next(object);
      if (decoded && object.version == protocol::Version{}) {
        without_undo = {};
      } else if (!decoded || !run_.add(*heap, shard, write_of(object))) {
        run_.clear();
        return DataStatus::kBadRequest;
      } else if (object.version > page.saved()) {
        without_undo = std::max(without_undo, object.version);
      }
    }
    const std::span<const ContainerWrite> writes = run_.prepare();
    const Applied applied =
        heap->shard(shard).fill(lane_, generation, page.saved(), writes, run_.room(allowed));
    run_.clear();
    allowed.undo_bytes -= applied.kept_bytes;
    heap->book_change(applied.growth_bytes);
    counts_.repaired_bytes.add(std::max<std::int64_t>(applied.growth_bytes, 0));
    if (applied.status == DataStatus::kBehind) upkeep_.offer(heap, shard);
    if (applied.status != DataStatus::kOk) return applied.status;
    lane_.quiesce();
    outputs_.serve_reads();
  }
  heap->shard(shard).note_pulled_without_undo(without_undo);
  return DataStatus::kOk;
}

}  // namespace farheap::server
