// A batch's buffers are open to the caller, so they are checked before anything reads them.
#pragma once

#include "farheap/batch.hpp"

namespace farheap::frame {

/// Throws `InvalidArgument`, naming the column, unless the batch keeps the rules in batch.hpp.
void check_batch(const Batch& batch);

}  // namespace farheap::frame
