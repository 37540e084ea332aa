// Leaves out of a query the row groups that its filters rule out. See
// journal/dataframe-skipping.md.
#pragma once

#include "frame/query/job.hpp"

namespace farheap::frame {

/// Sets `job.only`, if the job filters a frame. Its filters must stay from then on.
void skip_ruled_out_parts(Job& job);

}  // namespace farheap::frame
