// Made-up tables of different shapes, whose counts of keys and matches are known by construction.
#pragma once

#include <cstdint>

#include "farheap/batch.hpp"

namespace farheap::bench {

inline constexpr std::uint64_t kFewKeys = 10;
inline constexpr std::uint64_t kWordKeys = 1000;
/// Rows for each value of the columns `many` and `name`.
inline constexpr std::uint64_t kRowsAKey = 4;
/// The wide table and the table of long strings have this many times fewer rows.
inline constexpr std::uint64_t kRowsDivisor = 50;

/// Ten columns, in random order. `id` is unique, `sparse` is `many` or as often null, and `skewed`
/// is an `id` of which one value has half the rows.
Batch make_mixed_table(std::uint64_t rows);
/// `id`, `few`, and 498 columns of numbers.
Batch make_wide_table(std::uint64_t rows);
/// `id`, and a `text` of about 1 KiB, the first 200 bytes of which are the same in every row.
Batch make_long_table(std::uint64_t rows);

}  // namespace farheap::bench
