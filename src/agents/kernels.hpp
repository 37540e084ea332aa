// The operations of a program, each as a loop over whole columns.
//
// A null operand gives a null result, except where the operation is about nulls, and in `&&` and
// `||`, which follow SQL. Integers wrap, unless checked. A result that is undefined, such as 0/0,
// is null. No input traps, including whatever lies under a null.
#pragma once

#include <array>

#include "agents/program.hpp"
#include "farheap/batch.hpp"

namespace farheap::agents {

using Operands = std::array<const Column*, 3>;

/// Replaces `out`, which has the result's type and is not an operand. `op` takes operands,
/// and gives no text. One of two text operands may have a single row, which stands for all.
void run_kernel(Op op, const Operands& operands, Column& out);
/// After `run_kernel`. Throws `InvalidArgument` if an integer that is not null has wrapped,
/// or been rounded by `kToFloat`.
void check_overflow(Op op, const Operands& operands, const Column& out);

}  // namespace farheap::agents
