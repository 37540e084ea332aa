// The two halves of a record batch, for a stream. Both throw `InvalidArgument` for bad text.
#pragma once

#include "agents/columns.hpp"
#include "farheap/arrow.hpp"
#include "frame/arrow/arrow_owner.hpp"

namespace farheap::frame {

ArrowOwner<ArrowSchema> export_schema(const Schema& schema);
ArrowOwner<ArrowArray> export_rows(const Schema& schema, agents::Columns columns);
/// Whether the field is of text, and the column has a string that is not UTF-8.
bool is_bad_text(const Field& field, const Column& column);

}  // namespace farheap::frame
