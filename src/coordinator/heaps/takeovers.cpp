#include "coordinator/heaps/takeovers.hpp"

#include <algorithm>
#include <utility>
#include <vector>

namespace farheap::coordinator {
namespace {

struct ListedTakeovers {
  std::vector<Takeover> takeovers;
  FARHEAP_FIELDS(takeovers)
};

bool is_unpublished(const Heap& heap, const Takeover& takeover) {
  return heap.record.owner_token == takeover.token && heap.published &&
         heap.published->owner_epoch == takeover.owner_epoch &&
         heap.seen_through <= heap.published->epoch;
}

bool some_server_has_record(Pool& pool, const Heap& heap) {
  return std::ranges::any_of(pool.roster.servers(), [&](const auto& entry) {
    const protocol::HeapReport* report = entry.second.report_on(heap.id());
    return report != nullptr && report->epoch >= heap.record.epoch;
  });
}

void take_back(Pool& pool, Heap& heap, const Takeover& takeover) {
  HeapRecord& record = pool.catalog.retract(heap);
  record.owner_epoch = takeover.owner_epoch;
  record.owner_token = takeover.owner_token;
  record.owner_label = takeover.owner_label;
  std::erase(heap.deposed_tokens, takeover.owner_token);
}

}  // namespace

void Takeovers::when_store_works(LinkId link, std::function<void()> go_on) {
  ++awaiting_store_[link];
  pool_.catalog.when_still_leading([this, link, go_on = std::move(go_on)] {
    const auto waiting = awaiting_store_.find(link);
    if (waiting == awaiting_store_.end()) return;
    if (--waiting->second == 0) awaiting_store_.erase(waiting);
    go_on();
  });
}

void Takeovers::note_request(const Heap& heap, std::uint64_t token, LinkId link) {
  const HeapRecord& record = heap.record;
  if (record.owner_token == token) {
    const auto found = pool_.takeovers.find(heap.id());
    if (found != pool_.takeovers.end() && found->second.token == token)
      askers_[heap.id()].insert(link);
  } else if (record.owner_token != 0) {
    pool_.takeovers[heap.id()] = {heap.id(), token, record.owner_epoch, record.owner_token,
                                  record.owner_label};
    askers_[heap.id()] = {link};
  }
}

void Takeovers::link_closed(LinkId link) {
  awaiting_store_.erase(link);
  for (auto& [id, links] : askers_) {
    links.erase(link);
    if (!links.empty()) continue;
    const Takeover& takeover = pool_.takeovers.at(id);
    Heap* heap = pool_.catalog.find(id);
    if (heap != nullptr && pool_.catalog_checked && !pool_.frozen.contains(id) &&
        is_unpublished(*heap, takeover))
      take_back(pool_, *heap, takeover);
    pool_.takeovers.erase(id);
  }
  std::erase_if(askers_, [](const auto& entry) { return entry.second.empty(); });
}

void attach_unpublished_takeovers(Pool& pool, protocol::Roll& roll) {
  ListedTakeovers listed;
  for (const auto& [id, takeover] : pool.takeovers) {
    const Heap* heap = pool.catalog.find(id);
    if (heap != nullptr && is_unpublished(*heap, takeover)) listed.takeovers.push_back(takeover);
  }
  if (!listed.takeovers.empty()) roll.attach(protocol::Roll::kTakeovers, protocol::encode(listed));
}

void take_back_takeovers(Pool& pool, const protocol::Roll& roll) {
  const auto listed = protocol::decode<ListedTakeovers>(roll.attached(protocol::Roll::kTakeovers));
  if (!listed) return;
  for (const Takeover& takeover : listed->takeovers) {
    Heap* heap = pool.catalog.find(takeover.heap);
    // A leader that has published before is the one that granted it, and may yet answer its asker.
    if (heap != nullptr && !heap->published && !pool.frozen.contains(takeover.heap) &&
        heap->record.owner_token == takeover.token && !some_server_has_record(pool, *heap)) {
      take_back(pool, *heap, takeover);
    }
  }
}

}  // namespace farheap::coordinator
