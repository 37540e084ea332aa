// Refuses a first line that may be a row, since to take it for the names would lose that row.
#pragma once

#include <span>

#include "frame/csv/header.hpp"
#include "frame/csv/inference.hpp"

namespace farheap::frame {

/// Throws `InvalidArgument` with the options that settle it.
void check_header_is_no_row(const CsvHeader& header, const CellParser& cells,
                            const CsvFormat& format, std::span<const Tally> tallies);

}  // namespace farheap::frame
