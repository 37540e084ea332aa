#include "frame/query/skipping.hpp"

#include <algorithm>
#include <optional>

#include "agents/row_group.hpp"
#include "farheap/errors.hpp"
#include "frame/query/index_page.hpp"
#include "frame/query/zone_filter.hpp"
#include "runtime/interface/errors_unheard.hpp"

namespace farheap::frame {
namespace {

constexpr std::uint64_t kMostPagesAhead = 64;
/// Pages that are fetched ahead take at most this part of the budget.
constexpr std::size_t kPagesBudgetShare = 16;

void prefetch_pages(const ObjectSpace& space, std::uint64_t begin, std::uint64_t end) {
  std::vector<std::string> keys;
  for (std::uint64_t page = begin; page < end; ++page) keys.push_back(index_page_key(page));
  space.prefetch(std::vector<std::string_view>(keys.begin(), keys.end()));
}

/// The groups of a page that was lost can still be read.
std::optional<IndexPage> page_unless_lost(const Source& source, std::uint64_t page) try {
  const runtime::ErrorsUnheard by_the_caller;
  return IndexPage::read(source.space, page, source.extent.first_key + source.extent.objects,
                         source.schema.size());
} catch (const DataLost&) {
  return std::nullopt;
}

/// Calls `keep(begin, end)` for the page's groups that may have a row that passes.
void filter_page(const IndexPage& page, ZoneFilter& filter, auto keep) {
  const std::vector<std::uint64_t>& starts = page.starts();
  for (std::size_t begin = 0; begin < starts.size(); begin += page.zone_groups()) {
    const std::size_t end = std::min(starts.size(), begin + page.zone_groups());
    const std::uint64_t end_row =
        end < starts.size() ? starts[end] : starts.back() + agents::kMaxGroupRows;
    const Bounds rows{static_cast<std::int64_t>(starts[begin]),
                      static_cast<std::int64_t>(end_row - 1)};
    if (filter.may_pass(page.bounds_at(begin), rows)) keep(begin, end);
  }
}

}  // namespace

void skip_ruled_out_parts(Job& job) {
  const Source& source = job.source;
  const Extent& extent = source.extent;
  if (source.layout.shape != agents::Shape::kRowGroups || job.plan.filters.empty() ||
      extent.objects == extent.copies) {
    return;
  }
  ZoneFilter filter(job.plan);
  // Filters that a zone with no values may pass will rule out no other.
  if (filter.may_pass(std::vector<Bounds>(source.schema.size()), {})) return;

  // The copies and the tail have no bounds.
  PartList parts;
  parts.add(0, extent.copies);
  const std::uint64_t first_group = extent.first_key + extent.copies;
  const std::uint64_t end_group = extent.first_key + extent.objects;
  const std::uint64_t end_page = (end_group - 1) / kPageGroups + 1;
  const std::uint64_t ahead = std::clamp<std::uint64_t>(
      source.space.local_budget_bytes() / kPagesBudgetShare / kMaxChunkBytes, 1, kMostPagesAhead);
  for (std::uint64_t number = first_group / kPageGroups, asked = number + 1; number < end_page;
       ++number) {
    job.resources.stop.check();
    if (asked < end_page && asked <= number + 1 + ahead / 2) {
      const std::uint64_t end = std::min(end_page, number + 1 + ahead);
      prefetch_pages(source.space, asked, end);
      asked = end;
    }
    const auto part_at = [&](std::uint64_t group) {
      return std::clamp(number * kPageGroups + group, first_group, end_group) - extent.first_key;
    };
    const auto keep = [&](std::uint64_t begin, std::uint64_t end) {
      parts.add(part_at(begin), part_at(end));
    };
    const std::optional<IndexPage> page = page_unless_lost(source, number);
    page ? filter_page(*page, filter, keep) : keep(0, kPageGroups);
  }
  parts.add(extent.objects, source.parts());
  job.only = std::move(parts);
}

}  // namespace farheap::frame
