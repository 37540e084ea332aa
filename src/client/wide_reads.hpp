// Which copy of each shard to ask when a heap's reads are spread over its second copies too.
#pragma once

#include <cstddef>

#include "client/read_routes.hpp"

namespace farheap::client {

/// Sets each shard's `wide_copy`. The servers of preferred copies are joined by others, up to
/// `most_servers` in all, and the shards are shared among them as evenly as their copies allow.
ReadRoutes with_wide_copies(ReadRoutes routes, std::size_t most_servers);

}  // namespace farheap::client
