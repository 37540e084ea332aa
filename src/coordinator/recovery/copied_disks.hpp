// Finds a process whose place has been taken by another, with a copy of its disk.
//
// Both have one ID, so the records credit each with all that the other has saved. A briefing puts
// the process's address into every record that names it. So one that has been briefed, and that a
// record names at another address, has been followed. So has one that is not the last to have been
// briefed, which shows even if they have one address. It may not serve again without a restart.
#pragma once

#include <optional>
#include <string>

#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

/// The address of the process that has followed this one, which is not restarting, if any has.
/// Until the catalog has been checked, only published records count.
std::optional<std::string> successor_of(Pool& pool, const protocol::ServerAddress& process,
                                        std::uint64_t run, bool is_catalog_checked);

}  // namespace farheap::coordinator
