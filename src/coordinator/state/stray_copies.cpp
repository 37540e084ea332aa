#include "coordinator/state/stray_copies.hpp"

#include <algorithm>
#include <tuple>
#include <vector>

namespace farheap::coordinator {
namespace {

/// Every transaction sends the list to each witness.
constexpr std::size_t kMostStrayCopies = 10'000;

struct ListedHolder {
  protocol::ServerAddress server;
  std::map<HeapId, bool> removed_by_heap;

  FARHEAP_FIELDS(server, removed_by_heap)
};

struct ListedHolders {
  std::vector<ListedHolder> holders;

  FARHEAP_FIELDS(holders)
};

}  // namespace

void StrayCopies::learn_from(const protocol::Roll& roll, Instant now) {
  const auto listed = protocol::decode<ListedHolders>(roll.attached(protocol::Roll::kStrayCopies));
  if (!listed) return;
  for (const auto& [server, removed_by_heap] : listed->holders) {
    Holder& holder = holders_[server.server];
    holder.address = server.address;
    for (const auto& [heap, removed] : removed_by_heap) {
      holder.copies.try_emplace(heap, Copy{now}).first->second.removed |= removed;
    }
  }
}

void StrayCopies::attach_to(protocol::Roll& roll) const {
  if (holders_.empty()) return;
  ListedHolders listed;
  for (const auto& [id, holder] : holders_) {
    ListedHolder& entry = listed.holders.emplace_back(ListedHolder{{id, holder.address}});
    for (const auto& [heap, copy] : holder.copies) entry.removed_by_heap[heap] = copy.removed;
  }
  roll.attach(protocol::Roll::kStrayCopies, protocol::encode(listed));
}

bool StrayCopies::was_removed(HeapId heap) const {
  return std::ranges::any_of(holders_, [&](const auto& entry) {
    const auto copy = entry.second.copies.find(heap);
    return copy != entry.second.copies.end() && copy->second.removed;
  });
}

void StrayCopies::add(const Server& server, HeapId heap, Instant now) {
  Holder& holder = holders_[server.id()];
  holder.address = server.about.address;
  holder.copies.try_emplace(heap, Copy{now});
}

void StrayCopies::update(Roster& roster, Catalog& catalog, Instant now) {
  const std::vector<const Heap*> removals = catalog.unpublished_removals();
  for (const auto& [id, server] : roster.servers()) {
    if (server.dead()) continue;
    // One that is heard now may yet fall silent before it hears of the removal.
    for (const Heap* heap : removals) {
      const bool was_named = heap->published && heap->published->address_of(id) != nullptr;
      if (was_named || server.report_on(heap->id()) != nullptr) add(server, heap->id(), now);
    }
    if (server.audible) continue;
    for (const auto& [heap, report] : server.heaps) add(server, heap, now);
    for (const auto& [heap, copies] : server.assigned.copies_by_heap) add(server, heap, now);
  }
  drop_settled(roster, catalog);
  trim();
}

void StrayCopies::drop_settled(Roster& roster, Catalog& catalog) {
  for (auto& [id, holder] : holders_) {
    const Server* server = roster.find(id);
    if (server != nullptr ? server->dead()
                          : !protocol::has_disk(id) && roster.hears_at(holder.address))
      holder.copies.clear();
    for (auto at = holder.copies.begin(); at != holder.copies.end();) {
      const Heap* heap = catalog.find(at->first);
      Copy& copy = at->second;
      if (heap != nullptr && !heap->queued) copy.removed = heap->record.removed;
      const bool is_named =
          heap != nullptr && !heap->record.removed && heap->record.address_of(id) != nullptr;
      const bool is_settled = server != nullptr && server->steadily_heard_since(copy.listed_at) &&
                              (is_named || server->report_on(at->first) == nullptr);
      at = is_settled ? holder.copies.erase(at) : std::next(at);
    }
  }
  std::erase_if(holders_, [](const auto& entry) { return entry.second.copies.empty(); });
}

// Heaps that still exist go first, and then the oldest.
void StrayCopies::trim() {
  std::vector<std::tuple<bool, Instant, ServerId, HeapId>> ranked;
  for (const auto& [id, holder] : holders_) {
    for (const auto& [heap, copy] : holder.copies) {
      ranked.emplace_back(copy.removed, copy.listed_at, id, heap);
    }
  }
  if (ranked.size() <= kMostStrayCopies) return;
  std::ranges::sort(ranked);
  ranked.resize(ranked.size() - kMostStrayCopies);
  for (const auto& [removed, listed_at, id, heap] : ranked) holders_.at(id).copies.erase(heap);
}

}  // namespace farheap::coordinator
