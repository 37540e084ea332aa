// The objects that one query reads, fixed when it starts: a frame's row groups, a partition of an
// operator's own, a vector's chunks or a map's entries.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "agents/evaluator.hpp"
#include "agents/plan.hpp"
#include "farheap/function_ref.hpp"
#include "farheap/object_space.hpp"

namespace farheap::runtime {
class WholeRead;
}

namespace farheap::frame {

/// Rows in objects whose keys are consecutive numbers.
struct Extent {
  std::uint64_t first_key = 0;
  std::uint64_t objects = 0;
  std::uint64_t rows = 0;
  std::uint64_t decoded_bytes = 0;
  FARHEAP_FIELDS(first_key, objects, rows, decoded_bytes)
  /// Rows that outgrew a group. A header stores this apart.
  struct LongRows {
    /// The longest when decoded, or zero if there are none.
    std::uint32_t bytes = 0;
    /// A bit for each column, modulo 32, that is a large part of one.
    std::uint32_t columns = 0;
    FARHEAP_FIELDS(bytes, columns)

    static std::uint32_t bit_of(std::size_t column) { return std::uint32_t{1} << (column % 32); }
  } long_rows;
  /// This many of the first objects have other keys. A header does not store these two.
  std::uint64_t copies = 0;
  std::uint64_t first_copy_key = 0;

  bool may_be_long(std::size_t column) const {
    return long_rows.columns == 0 || (long_rows.columns & LongRows::bit_of(column)) != 0;
  }
  std::string key(std::uint64_t object) const {
    return protocol::encode((object < copies ? first_copy_key : first_key) + object);
  }
  /// Not below `objects` if the key is no object's.
  std::uint64_t object_of(std::string_view key) const {
    const std::uint64_t number = protocol::decode<std::uint64_t>(key).value_or(first_key + objects);
    return number - (number - first_copy_key < copies ? first_copy_key : first_key);
  }
};

/// What has gone from a frame's front. The rest of the last group that has gone is in *copies*.
struct Dropped {
  static constexpr std::uint64_t kLeastCopyKey = std::uint64_t{1} << 63;

  std::uint64_t rows = 0;
  std::uint64_t groups = 0;
  /// The first row of each copy.
  std::vector<std::uint64_t> copy_starts;
  FARHEAP_FIELDS(rows, groups, copy_starts)

  std::uint64_t first_copy_key() const { return kLeastCopyKey + (rows << 13); }
};

using VisitObject = FunctionRef<void(std::string_view key, std::string_view value)>;

struct Source {
  ObjectSpace space;
  Schema schema;
  agents::Layout layout;
  /// Empty for a map. Its rows and bytes include the tail's.
  Extent extent;
  /// A frame's newest rows, as row groups that are numbered after its objects.
  std::vector<std::string> tail;
  /// The extent leaves these out, and row numbers count them.
  Dropped dropped;
  /// Keeps a frame's objects in the pool, whatever is dropped later.
  std::shared_ptr<const void> row_hold;
  /// Set for a vector: whether chunks may since have lost elements that the extent counts.
  std::function<bool()> has_shrunk;
  /// Set while a map is being joined to a map.
  std::weak_ptr<const runtime::WholeRead> read_of_join;

  bool is_map() const { return layout.shape == agents::Shape::kEntries; }
  std::uint64_t parts() const { return extent.objects + tail.size(); }
  /// What to allow for one row in memory: the longest if that is known, and else the average.
  std::uint64_t row_bytes() const {
    return std::max<std::uint64_t>(extent.long_rows.bytes,
                                   extent.decoded_bytes / std::max<std::uint64_t>(extent.rows, 1));
  }
  /// Throws `UsageError` if the rows have gone. Call it after reading, before using what was read.
  void check_intact() const;
  /// Visits these objects or tail groups in order, non-temporally, fetching ahead. If the
  /// visits feed an `evaluator`, that gets to prefetch from each object during the visit before.
  /// `after_each` runs between visits, with no object pinned.
  void read(std::span<const std::uint64_t> parts, VisitObject visit,
            agents::Evaluator* evaluator = nullptr,
            const std::function<void()>& after_each = {}) const;
  /// If the call runs out of budget and the rows are long, the error names their size.
  void explain_budget_errors(FunctionRef<void()> call) const;
};

[[noreturn]] void throw_rows_too_long(std::size_t row_bytes, std::size_t budget_bytes);
[[noreturn]] void throw_missing_object();

}  // namespace farheap::frame
