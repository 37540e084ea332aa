#include "coordinator/imports.hpp"

#include <algorithm>
#include <string_view>
#include <vector>

#include "coordinator/ownership.hpp"

namespace farheap::coordinator {
namespace {

// No other name has a control character.
constexpr std::string_view kUnfinishedPrefix = "importing\t";
constexpr std::size_t kUnfinishedNameBytes = kUnfinishedPrefix.size() + 16;

// An old store may have the unfinished name of a heap that has been finished since, and only the
// heap's servers can tell.
bool is_vouched_for(Pool& pool, const Heap& heap) {
  return pool.confirmed(heap) && std::ranges::any_of(heap.record.servers, [&](const auto& named) {
           const Server* server = pool.roster.find(named.server);
           return server != nullptr && server->up() && server->report_on(heap.id()) != nullptr;
         });
}

}  // namespace

std::string new_unfinished_name(Pool& pool) {
  return std::string(kUnfinishedPrefix) + hex_id(pool.random());
}

bool is_unfinished_name(const std::string& name) {
  return name.size() == kUnfinishedNameBytes && name.starts_with(kUnfinishedPrefix);
}

bool remove_abandoned_imports(Pool& pool) {
  std::vector<Heap*> abandoned;
  for (const auto& [name, id] : pool.catalog.names()) {
    if (!is_unfinished_name(name.second)) continue;
    Heap& heap = *pool.catalog.find(id);
    if (is_vouched_for(pool, heap) && contest_owner(pool, heap) == OwnerState::kAbsent) {
      abandoned.push_back(&heap);
    }
  }
  for (Heap* heap : abandoned) pool.catalog.remove(*heap);
  return !abandoned.empty();
}

}  // namespace farheap::coordinator
