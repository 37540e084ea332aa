#include "frame/query/index_page.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <string_view>

#include "base/check.hpp"
#include "frame/query/source.hpp"

namespace farheap::frame {
namespace {

constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
/// A page with bounds ends in this plus their size, which is no row's number.
constexpr std::uint64_t kBoundsMark = std::uint64_t{1} << 63;

struct PageParts {
  std::string_view starts;
  std::string_view bounds;
};

std::uint64_t groups_in(std::uint64_t page, std::uint64_t groups) {
  return std::min(groups - page * kPageGroups, kPageGroups);
}

PageParts split_page(const ReadPin& pin, std::uint64_t groups) {
  if (!pin || pin.bytes().size() < kWordBytes) throw_missing_object();
  PageParts parts{.starts = pin.bytes()};
  const std::size_t rest = parts.starts.size() - kWordBytes;
  if (const auto last = protocol::load<std::uint64_t>(parts.starts.data() + rest);
      last >= kBoundsMark) {
    const std::size_t bytes = last - kBoundsMark;
    if (bytes > rest) throw_missing_object();
    parts = {parts.starts.substr(0, rest - bytes), parts.starts.substr(rest - bytes, bytes)};
  }
  if (parts.starts.size() < groups * kWordBytes) throw_missing_object();
  return parts;
}

template <class T>
std::vector<T> first_of(std::string_view bytes, std::size_t count) {
  std::vector<T> values(count);
  std::memcpy(values.data(), bytes.data(), count * sizeof(T));
  return values;
}

template <class T>
std::string_view bytes_in(const std::vector<T>& values) {
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)};
}

}  // namespace

std::string index_page_key(std::uint64_t page) { return "i" + protocol::encode(page); }

std::vector<std::uint64_t> read_group_starts(const ObjectSpace& space, std::uint64_t page,
                                             std::uint64_t groups) {
  const std::uint64_t count = groups_in(page, groups);
  if (count == 0) return {};
  const ReadPin pin = space.read(index_page_key(page));
  return first_of<std::uint64_t>(split_page(pin, count).starts, count);
}

// So bounds take up to 16 KiB of a page, or 32 KiB with over 1,024 columns.
IndexPage::IndexPage(std::size_t columns)
    : columns_(columns), zone_groups_(std::min<std::size_t>(std::bit_ceil(columns), kPageGroups)) {}

IndexPage IndexPage::read(const ObjectSpace& space, std::uint64_t page, std::uint64_t groups,
                          std::size_t columns) {
  IndexPage index(columns);
  const std::uint64_t count = groups_in(page, groups);
  if (count == 0) return index;
  const ReadPin pin = space.read(index_page_key(page));
  const PageParts parts = split_page(pin, count);
  index.starts_ = first_of<std::uint64_t>(parts.starts, count);
  const std::size_t entries = ((count - 1) / index.zone_groups_ + 1) * columns;
  index.bounds_ = parts.bounds.size() < entries * sizeof(Bounds)
                      ? std::vector(entries, Bounds::unknown())
                      : first_of<Bounds>(parts.bounds, entries);
  return index;
}

void IndexPage::add_group(std::uint64_t first_row, std::span<const Bounds> bounds) {
  FARHEAP_CHECK(bounds.size() == columns_ && starts_.size() < kPageGroups);
  if (starts_.size() % zone_groups_ == 0) bounds_.resize(bounds_.size() + columns_);
  starts_.push_back(first_row);
  const std::span<Bounds> zone = std::span(bounds_).last(columns_);
  for (std::size_t column = 0; column < columns_; ++column) zone[column].widen(bounds[column]);
}

std::string IndexPage::encode() const {
  std::string bytes(bytes_in(starts_));
  bytes += bytes_in(bounds_);
  return bytes + protocol::encode(kBoundsMark + bytes_in(bounds_).size());
}

}  // namespace farheap::frame
