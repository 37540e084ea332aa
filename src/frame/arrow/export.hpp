// The two halves of a record batch, for a stream. Both throw `InvalidArgument` for bad text.
#pragma once

#include "agents/columns.hpp"
#include "farheap/arrow.hpp"
#include "frame/arrow/arrow_owner.hpp"

namespace farheap::frame {

ArrowOwner<ArrowSchema> export_schema(const Schema& schema);
ArrowOwner<ArrowArray> export_rows(const Schema& schema, agents::Columns columns);

}  // namespace farheap::frame
