// Rows by position. Only the objects that hold them are read, and servers send only those rows.
#include <fmt/format.h>

#include <algorithm>

#include "containers/frame/operators.hpp"
#include "containers/frame/row_scan.hpp"
#include "containers/frame/table.hpp"

namespace farheap::frame {
namespace {

/// Every request of a call carries all of the call's row numbers.
constexpr std::size_t kRowsACall = 2048;

}  // namespace

Batch gather(Job job, std::span<const std::uint64_t> rows) {
  if (job.source.is_map() || !job.plan.filters.empty()) {
    throw UsageError(
        "the rows of a map or a filtered view have no positions; collect() them first");
  }
  std::vector<std::uint64_t> wanted(rows.begin(), rows.end());
  std::ranges::sort(wanted);
  wanted.erase(std::ranges::unique(wanted).begin(), wanted.end());
  if (!wanted.empty() && wanted.back() >= job.source.extent.rows) {
    throw InvalidArgument(
        fmt::format("there is no row {} among {} rows", wanted.back(), job.source.extent.rows));
  }

  Batch found(job.schema);
  for (std::size_t begin = 0; begin < wanted.size(); begin += kRowsACall) {
    const auto some = std::span(wanted).subspan(begin, std::min(kRowsACall, wanted.size() - begin));
    job.plan.rows.emplace(some.begin(), some.end());
    job.only = parts_holding(job.source, some);
    visit_rows(job, [&](const agents::Columns& batch) {
      agents::append_all(found.columns, agents::borrow(batch));
    });
  }
  if (found.size() != wanted.size()) throw UsageError("the vector shrank during gather()");

  std::vector<std::uint32_t> order(rows.size());
  std::ranges::transform(rows, order.begin(), [&](std::uint64_t row) {
    return static_cast<std::uint32_t>(std::ranges::lower_bound(wanted, row) - wanted.begin());
  });
  Batch result(job.schema);
  agents::append_picked(result.columns, agents::borrow(found.columns), order);
  return result;
}

}  // namespace farheap::frame
