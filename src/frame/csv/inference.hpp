// Chooses how to read each column of a CSV file, from the tally of all its cells.
//
// A column gets a type only if all its cells fit it. Otherwise it is unchanged text, or an error if
// it has to have another type. Cells that could each have two values are an error too. No column
// has a say in another's reading.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "frame/csv/header.hpp"
#include "frame/csv/tally.hpp"

namespace farheap::frame {

/// A reading for each column, in the file's order.
using CsvFormat = std::vector<Reading>;

/// Throws `InvalidArgument` with a line, the value there, and the option that settles it. Adds to
/// `notes` why each column that starts with numbers or times is text.
CsvFormat infer_format(std::span<const CsvColumn> columns, std::span<const Tally> tallies,
                       const CsvReadOptions& options, char delimiter,
                       std::vector<std::string>& notes);

/// Throws if a string column has a null word that may well mean null, and no option says.
void check_null_words_are_text(const CsvColumn& column, const Tally& tally,
                               const CsvReadOptions& options);

[[noreturn]] void throw_misfit(std::uint64_t line, std::string_view text, const CsvColumn& column,
                               ColumnType type);

}  // namespace farheap::frame
