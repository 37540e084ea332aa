#include "coordinator/takeovers.hpp"

#include <utility>

namespace farheap::coordinator {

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
    const auto found = granted_.find(heap.id());
    if (found != granted_.end() && found->second.token == token) found->second.links.insert(link);
  } else if (record.owner_token != 0) {
    granted_[heap.id()] = {
        token, {link}, record.owner_epoch, record.owner_token, record.owner_label};
  }
}

void Takeovers::link_closed(LinkId link) {
  awaiting_store_.erase(link);
  for (auto& [id, takeover] : granted_) {
    takeover.links.erase(link);
    if (takeover.links.empty()) take_back(id, takeover);
  }
  std::erase_if(granted_, [](const auto& entry) { return entry.second.links.empty(); });
}

void Takeovers::take_back(HeapId id, const Takeover& takeover) {
  Heap* heap = pool_.catalog.find(id);
  if (heap == nullptr || !pool_.catalog_checked || heap->record.owner_token != takeover.token ||
      !heap->published || heap->published->owner_epoch != takeover.owner_epoch ||
      heap->seen_through > heap->published->epoch) {
    return;
  }
  HeapRecord& record = pool_.catalog.retract(*heap);
  record.owner_epoch = takeover.owner_epoch;
  record.owner_token = takeover.owner_token;
  record.owner_label = takeover.owner_label;
  std::erase(heap->deposed_tokens, takeover.owner_token);
}

}  // namespace farheap::coordinator
