// Tells the library's own writes from the program's. If one of them goes to a lost shard, the
// program has lost nothing by it, so no flush reports it.
#pragma once

#include "protocol/write_record.hpp"

namespace farheap::runtime {

using IsOwnWrite = bool (*)(const protocol::WriteRecord&);

/// For the heap's bookkeeping, for a temporary, which no flush covers, and for a container that
/// notes the program's writes in `WrittenShards`.
inline bool is_any_write(const protocol::WriteRecord& /*record*/) { return true; }

}  // namespace farheap::runtime
