// The freeing of what has lost its last owner. farheap/detail/claims.hpp has the other calls.
#pragma once

#include <functional>

#include "runtime/catalog/pending_frees.hpp"

namespace farheap::runtime {
class OpenHeap;
}

namespace farheap::containers {

/// Has the heap's background call `await`, and end the claims that it returns.
void end_claims_after(runtime::OpenHeap& heap, runtime::PendingFrees::AwaitClaims await);
/// The same once `is_due`, which another heap's pool may put off for any time.
void postpone_claims(runtime::OpenHeap& heap, std::function<bool()> is_due,
                     runtime::PendingFrees::AwaitClaims await);

}  // namespace farheap::containers
