// How CSV shows that a cell is text. The reader and the writer both go by this file.
//
// Many programs quote everything, so quotes alone say nothing. They make a column text if its name
// has none, all its cells have them, and one does not need them. Where that cannot be, and before a
// formula, the writer may put a *guard*: an apostrophe, inside quotes. Text that already looks
// guarded gets one more, so removing one restores it. Other programs cannot tell a guard from text,
// so none is added or removed unless the option `guard_formulas` says so.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "farheap/csv.hpp"

namespace farheap::frame {

/// Whether a column's name has quotes, and whether `write_csv` would have given it them.
enum class NameQuotes : std::uint8_t { kNoHeader, kNone, kNeeded, kNeedless };

/// Whether the writer quotes this text wherever it stands.
bool needs_quotes(std::string_view text);
bool name_needs_quotes(std::string_view name);
/// Whether the text could stand bare in any file.
bool quotes_are_optional(std::string_view text);
/// Whether programs that quote sparingly would leave this text bare. Some quote any with a space.
bool quotes_are_needless(std::string_view text);
/// Whether it could load as a number, a time or a bool, with no options.
bool passes_for_value(std::string_view text);
/// Whether it is null among such values.
bool passes_for_null(std::string_view text);

/// Whether a spreadsheet would compute something from it, unlike from "-" or "-5".
bool would_run(std::string_view text);

// These say which text a guard may stand before. Each ignores leading apostrophes.
bool looks_like_formula(std::string_view text);
bool may_guard_cell(std::string_view text, NameQuotes name);
bool may_guard_name(std::string_view name);

std::string with_guard(std::string_view text);
/// `cell` must start with an apostrophe.
std::string_view without_guard(std::string_view cell, bool quoted);
/// For a cell that looks guarded. Throws `InvalidArgument` if it has quotes and no option says.
bool removes_guard(std::string_view cell, bool quoted, std::uint64_t line,
                   const CsvReadOptions& options);

}  // namespace farheap::frame
