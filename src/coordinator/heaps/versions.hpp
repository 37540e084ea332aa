// The leader's part in published heaps: it numbers versions, lets readers in, and removes the
// versions that nobody needs. protocol/published_heap.hpp has the invariants.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "coordinator/state/pool.hpp"
#include "protocol/published_heap.hpp"

namespace farheap::coordinator {

/// The oldest first, so the last is the current one.
std::vector<Heap*> versions_of(Pool& pool, const std::string& tenant, std::string_view name);
/// The heaps with that name, and the version that it stands for if it is like "rates@7". An
/// ordinary heap, such as the import of a version, may have such a name too.
std::vector<Heap*> heaps_shown_as(Pool& pool, const std::string& tenant, const std::string& name);

/// Each sends its own answer.
void serve_versions(Pool& pool, LinkId link, const std::string& tenant,
                    const protocol::PublishHeap& request);
void serve_versions(Pool& pool, LinkId link, const std::string& tenant,
                    const protocol::OpenPublished& request);
void serve_versions(Pool& pool, LinkId link, const std::string& tenant,
                    const protocol::RenewLease& request);

/// Call it at each tick. True if it removed any.
bool remove_unread_versions(Pool& pool);

}  // namespace farheap::coordinator
