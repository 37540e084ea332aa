// What a frame knows of 1,024 row groups without reading them: where each starts, and the bounds of
// each column in each *zone*, which is a few neighbouring groups.
//
// The invariant: a zone's bounds hold every row that any header has counted in its groups.
// - Groups never change, and whoever stores one rewrites its whole page before a header counts it.
// - Bounds only widen. Those left by an append that never ended are at worst too wide.
// - A library before 0.7 rewrites a page without its bounds, which are then unknown.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "farheap/object_space.hpp"
#include "frame/query/bounds.hpp"

namespace farheap::frame {

inline constexpr std::uint64_t kPageGroups = 1024;

std::string index_page_key(std::uint64_t page);
/// The first rows of a page's groups, among the first `groups` of the frame.
std::vector<std::uint64_t> read_group_starts(const ObjectSpace& space, std::uint64_t page,
                                             std::uint64_t groups);

class IndexPage {
 public:
  explicit IndexPage(std::size_t columns = 1);
  /// With only the first `groups` of the frame.
  static IndexPage read(const ObjectSpace& space, std::uint64_t page, std::uint64_t groups,
                        std::size_t columns);

  /// `bounds` has one for each column.
  void add_group(std::uint64_t first_row, std::span<const Bounds> bounds);
  std::string encode() const;

  const std::vector<std::uint64_t>& starts() const { return starts_; }
  /// It divides `kPageGroups`.
  std::size_t zone_groups() const { return zone_groups_; }
  /// Those of the zone that has this group of the page.
  std::span<const Bounds> bounds_at(std::size_t group) const {
    return std::span(bounds_).subspan(group / zone_groups_ * columns_, columns_);
  }

 private:
  std::size_t columns_;
  std::size_t zone_groups_;
  std::vector<std::uint64_t> starts_;
  /// Zone by zone.
  std::vector<Bounds> bounds_;
};

}  // namespace farheap::frame
