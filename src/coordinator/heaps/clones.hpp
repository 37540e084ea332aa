// The leader's part in snapshots and clones. It keeps nothing that the next leader would miss.
#pragma once

#include <string>

#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

/// Each sends its own answer.
void serve_reader(Pool& pool, LinkId link, const std::string& tenant,
                  const protocol::FindHeap& request);
void serve_reader(Pool& pool, LinkId link, const std::string& tenant,
                  const protocol::NameHeap& request);
void serve_reader(Pool& pool, LinkId link, const std::string& tenant,
                  const protocol::StillReading& request);

}  // namespace farheap::coordinator
