#include "coordinator/recovery/copied_disks.hpp"

namespace farheap::coordinator {

std::optional<std::string> successor_of(Pool& pool, const protocol::ServerAddress& process,
                                        std::uint64_t run, bool is_catalog_checked) {
  const Server* server = pool.roster.find(process.server);
  if (server == nullptr || !server->has_disk()) return std::nullopt;
  for (const auto& [id, copies] : server->assigned.copies_by_heap) {
    const Heap& heap = *pool.catalog.find(id);
    if (!is_catalog_checked && !heap.published) continue;
    const std::string* address = heap.record.address_of(process.server);
    if (address != nullptr && *address != process.address) return *address;
  }
  if (is_catalog_checked && pool.briefed_runs.has_successor(process.server, run))
    return server->about.address;
  return std::nullopt;
}

}  // namespace farheap::coordinator
