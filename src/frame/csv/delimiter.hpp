// What a text's first lines show before they are split into cells.
#pragma once

#include <cstdint>
#include <string_view>

#include "farheap/csv.hpp"

namespace farheap::frame {

/// The one that the first line has, and most of the next lines have as often. Throws
/// `InvalidArgument` if there are two. `line` is where the text starts.
char detect_delimiter(std::string_view text, CsvQuotes quotes, std::uint64_t line);

/// Whether it starts as a JSON object or array does, and not as a name such as `[id]`.
bool looks_like_json(std::string_view text);

}  // namespace farheap::frame
