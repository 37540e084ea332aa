// `append_arrow`, for a language in which NaN is not null, or whose batches come from a thread of
// their own.
#pragma once

#include <cstddef>
#include <cstdint>
#include <variant>

#include "farheap/arrow.hpp"
#include "frame/arrow/arrow_owner.hpp"
#include "frame/arrow/import.hpp"

namespace farheap::frame {

/// A batch that its producer has copied, and so need not wait for.
struct CopiedBatch {
  Batch rows;
  /// By `imported_bytes`.
  std::size_t bytes = 0;
};

/// Where an append gets its rows. Only the appending thread calls these.
class BatchSource {
 public:
  /// An array that is not live is the end.
  using Next = std::variant<ArrowOwner<ArrowArray>, CopiedBatch>;

  virtual ~BatchSource() = default;

  virtual const ArrowSchema& schema() = 0;
  /// The last array has been released. The copies that a source holds must together fit within
  /// `slice_bytes`.
  virtual Next next(std::size_t slice_bytes) = 0;
};

std::uint64_t append_batches(DataFrame& frame, BatchSource& source, const QueryOptions& options,
                             Nans nans);
std::uint64_t append_stream(DataFrame& frame, ArrowArrayStream* stream, const QueryOptions& options,
                            Nans nans);

}  // namespace farheap::frame
