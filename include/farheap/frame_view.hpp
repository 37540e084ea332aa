// Rows to query: those of a dataframe, a vector or a map, after any filters and computed columns.
//
// A view is immutable, cheap to copy and thread-safe. The calls that give another view only
// describe work. The others do it, over the rows that are there when they start, on all of the
// process's cores or on the servers, and within a bounded amount of local memory. A wrong name or
// type throws `InvalidArgument`, and object_space.hpp lists what else a call may throw.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <stop_token>
#include <string>
#include <utility>
#include <vector>

#include "farheap/batch.hpp"
#include "farheap/detail/handle.hpp"
#include "farheap/expr.hpp"
#include "farheap/function_ref.hpp"

namespace farheap {

namespace frame {
class DeferredJoin;
struct View;
}  // namespace frame

class DataFrame;

/// Where the rows that are not resident are processed. The answer is the same.
enum class Placement : std::uint8_t {
  /// On the servers, for as long as that moves much less than fetching would.
  kAuto,
  kLocal,
  kServers,
};

/// Ends a query early, between two blocks of rows. It then has changed nothing. A wait for a pool
/// that does not answer still lasts for the heap's timeout.
struct QueryStop {
  /// The query throws `Cancelled` once this has been asked to stop.
  std::stop_token token{};
  /// It throws `DeadlinePassed` from then on.
  std::chrono::steady_clock::time_point deadline = std::chrono::steady_clock::time_point::max();

  /// Throws if it is time to.
  void check() const;
};

struct QueryOptions {
  Placement placement = Placement::kAuto;
  /// Zero means one for each core that the process may use.
  unsigned threads = 0;
  /// Working memory for one call. It comes out of the runtime's budget. Zero means a quarter of
  /// that, or less while other queries run.
  std::size_t memory_bytes = 0;
  QueryStop stop{};
  /// A query throws `PoolFull` rather than store more than this, counting its spills and both
  /// copies. Zero stops only a join of frames or vectors that has passed 256 MiB, and has 8 times
  /// as many rows as its sides together.
  std::uint64_t pool_bytes = 0;
};

/// Nulls come last in either direction, and strings compare by their bytes.
struct SortKey {
  // NOLINTBEGIN(google-explicit-constructor): a name alone means ascending.
  SortKey(const char* name) : column(name) {}
  SortKey(std::string name) : column(std::move(name)) {}
  // NOLINTEND(google-explicit-constructor)

  std::string column;
  bool descending = false;
};

inline SortKey descending(std::string name) {
  SortKey key(std::move(name));
  key.descending = true;
  return key;
}

enum class JoinKind : std::uint8_t {
  kInner,
  /// Also keeps each left row that has no match, with nulls on the right.
  kLeft,
};

class FrameView {
 public:
  /// An empty handle, to assign to. Its calls throw `UsageError`.
  FrameView() = default;

  Schema schema() const;
  /// Runs a query if there is a filter.
  std::uint64_t size() const;

  /// Keeps the rows for which `condition` is true, and not those for which it is null.
  FrameView filter(const Expr& condition) const;
  /// Adds a column, or replaces the one of that name.
  FrameView with_column(const std::string& name, const Expr& value) const;
  FrameView select(const std::vector<std::string>& names) const;
  FrameView rename(const std::string& from, const std::string& to) const;
  /// The options pass to whatever is derived from the view.
  FrameView with_options(const QueryOptions& options) const;

  Cell aggregate(const Aggregate& aggregate) const;
  /// One row, from one pass.
  Batch aggregate(const std::vector<NamedAggregate>& aggregates) const;

  /// These give a temporary frame, which may be larger than RAM and is freed with its last handle.
  /// To keep one, append it to a root.
  DataFrame collect() const;
  /// A row for each distinct key, in no order. Null is a key like any other.
  DataFrame group_by(const std::vector<std::string>& keys,
                     const std::vector<NamedAggregate>& aggregates) const;
  DataFrame distinct() const;
  /// Equal rows keep their order.
  DataFrame sort(const std::vector<SortKey>& keys) const;
  /// The first `k` rows that `sort` would give.
  DataFrame top_k(std::uint64_t k, const std::vector<SortKey>& keys) const;
  /// Pairs rows whose `keys` columns are equal and not null, in no order. The result has this
  /// view's columns and then the others of `right`, with "_right" added to a name that both have.
  /// A left join is fastest when `right` is the smaller. It joins the rows that are there now, but
  /// the work waits for the first query of the result, and may skip the columns that it ignores.
  DataFrame join(const FrameView& right, const std::vector<std::string>& keys,
                 JoinKind kind = JoinKind::kInner) const;

  /// Visits the rows in order, on the calling thread, with no guard held.
  void for_each_batch(FunctionRef<void(const Batch&)> visit) const;
  /// These copy rows into ordinary memory. For a few rows of a join, only a part of that is run.
  Batch head(std::uint64_t rows) const;
  Batch to_batch() const { return head(UINT64_MAX); }
  /// The rows with these `row_number()`s, which may repeat. Not for a map or a filtered view.
  Batch gather(std::span<const std::uint64_t> rows) const;

  /// For the library's own use.
  explicit FrameView(std::shared_ptr<const frame::View> view) : view_(std::move(view)) {}

 private:
  friend const frame::View& unwrap(const FrameView& rows);
  friend class DataFrame;

  detail::Handle<const frame::View> view_;
};

}  // namespace farheap
