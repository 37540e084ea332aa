// Parts of a record batch, for a stream. These release nothing, and throw as `import_arrow` does.
#pragma once

#include <cstddef>
#include <cstdint>

#include "farheap/arrow.hpp"

namespace farheap::frame {

/// A frame holds no NaN.
enum class Nans : std::uint8_t { kAsNull, kRefused };

Schema import_schema(const ArrowSchema& schema);
Batch import_rows(const ArrowSchema& schema, const ArrowArray& array, std::int64_t first,
                  std::int64_t rows, Nans nans = Nans::kAsNull);
/// The most that those rows would take, without copying them.
std::size_t imported_bytes(const ArrowSchema& schema, const ArrowArray& array, std::int64_t first,
                           std::int64_t rows);

}  // namespace farheap::frame
