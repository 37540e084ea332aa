// The stored form of one column of one row group. docs/internals/dataframe-format.md describes it.
//
// Every value comes back bit for bit. Decoding checks all that it reads, because a server decodes
// whatever a tenant has stored.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "agents/packed_ints.hpp"
#include "farheap/batch.hpp"

namespace farheap::agents {

/// Unless it has only one row, a row group decodes to no more than this.
inline constexpr std::size_t kMaxDecodedBytes = std::size_t{512} << 10;

/// Appends rows [begin, end) to `out`. There must be some, and no more than a group can have.
void encode_column(const Column& column, std::size_t begin, std::size_t end, std::string& out);

/// Appends the first `kept` of an encoded column's `rows` rows, for the cost of copying them. False
/// if they cannot be cut off like that.
[[nodiscard]] bool cut_column(std::string_view bytes, std::size_t rows, std::size_t kept,
                              std::string& out);

/// Replaces all but the first `kept` rows of `out` with the selected ones of the `rows` rows. False
/// if the bytes are malformed, or are not of the type that `out` has.
[[nodiscard]] bool decode_column(std::string_view bytes, std::size_t rows, Selection selection,
                                 Column& out, std::size_t kept);

}  // namespace farheap::agents
