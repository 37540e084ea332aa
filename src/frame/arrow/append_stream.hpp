// `append_arrow`, for a language in which NaN is not null.
#pragma once

#include <cstdint>

#include "farheap/arrow.hpp"
#include "frame/arrow/import.hpp"

namespace farheap::frame {

std::uint64_t append_stream(DataFrame& frame, ArrowArrayStream* stream, const QueryOptions& options,
                            Nans nans);

}  // namespace farheap::frame
