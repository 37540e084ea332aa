#include "sim/random/content_watch.hpp"

#include "protocol/sealed_heap.hpp"

namespace farheap::sim {

void ContentWatch::look() {
  if (stopped_) return;
  simulation_.world.after(500ms, [this] { look(); });
  const protocol::HeapRecord& record = simulation_.record();
  if (record.shards.empty() || simulation_.etcd_is_behind() || protocol::is_sealed(record)) return;
  for (const Key key : simulation_.model.keys()) {
    const protocol::Shard& shard = record.shards[simulation_.shard_of(key)];
    if (shard.lost) continue;
    for (const protocol::Member& member : shard.members) check(key, member);
  }
}

void ContentWatch::check(Key key, const protocol::Member& member) {
  const protocol::HeapId heap = simulation_.record().heap;
  ServerNode* server = simulation_.find_server(member.server);
  if (!member.complete() || server == nullptr || first_finding_ ||
      simulation_.model.is_current(key, server->stored(heap, key)) ||
      server->has_corrupt(heap, key) || server->doubts(simulation_.shard_of(key))) {
    return;
  }
  first_finding_ =
      fmt::format("record {} calls {} complete, but it lacks the saved write to key {}",
                  simulation_.record().epoch, server->address(), key);
  simulation_.world.trace("{}", *first_finding_);
}

// Only now, so that a wrong read, which says more, comes first.
void ContentWatch::report() {
  if (first_finding_) simulation_.world.violate(*first_finding_);
}

}  // namespace farheap::sim
