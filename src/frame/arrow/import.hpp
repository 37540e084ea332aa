// Parts of a record batch, for a stream. These release nothing, and throw as `import_arrow` does.
#pragma once

#include <cstdint>

#include "farheap/arrow.hpp"

namespace farheap::frame {

Schema import_schema(const ArrowSchema& schema);
Batch import_rows(const ArrowSchema& schema, const ArrowArray& array, std::int64_t first,
                  std::int64_t rows);

}  // namespace farheap::frame
