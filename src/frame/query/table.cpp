#include "frame/query/table.hpp"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "agents/logical_types.hpp"
#include "agents/row_group.hpp"
#include "frame/query/frame_state.hpp"

namespace farheap::frame {
namespace {

[[noreturn]] void throw_not_a_frame() {
  throw TypeMismatch("the container does not hold a dataframe of this version");
}

/// Libraries before 0.7 refuse a code above the plain types', so none takes a count for a value.
constexpr int kCodesOfAKind = 32;

std::uint8_t code_of(const Field& field) {
  const auto [kind, scale] = field.logical;
  if (kind == LogicalType::Kind::kPlain) return static_cast<std::uint8_t>(field.type);
  return static_cast<std::uint8_t>(static_cast<int>(kind) * kCodesOfAKind + scale);
}

Field field_with_code(std::string name, std::uint8_t code) {
  if (code < kCodesOfAKind) return {std::move(name), static_cast<ColumnType>(code)};
  const LogicalType logical{static_cast<LogicalType::Kind>(code / kCodesOfAKind),
                            static_cast<std::uint8_t>(code % kCodesOfAKind)};
  return {std::move(name), agents::is_counted(logical) ? ColumnType::kInt64 : ColumnType::kString,
          logical};
}

/// Finds the parts that hold rows, reading each index page once if the rows ascend.
class RowLocator {
 public:
  explicit RowLocator(const Source& source)
      : source_(source), page_(first_index_page(source.dropped)) {
    for (const std::string& group : source.tail) {
      tail_starts_.push_back(agents::RowGroup(group).first_row());
    }
  }

  std::uint64_t part_of(std::uint64_t row) {
    if (source_.layout.shape == agents::Shape::kChunks) return row / source_.layout.chunk_records;
    const std::uint64_t groups = source_.extent.objects;
    if (!tail_starts_.empty() && row >= tail_starts_[0])
      return groups + last_start(tail_starts_, row);
    if (starts_.empty() || row >= page_end_row_) turn_to(row);
    const std::uint64_t group = page_ * kPageGroups + last_start(starts_, row);
    const Dropped& dropped = source_.dropped;
    return group < dropped.groups ? last_start(dropped.copy_starts, row)
                                  : group - dropped.groups + dropped.copy_starts.size();
  }

  /// Starts fetching the pages that these rows are likely to be in.
  void prefetch(std::span<const std::uint64_t> rows) const {
    if (source_.layout.shape == agents::Shape::kChunks || pages() < 2) return;
    std::vector<std::string> keys;
    std::uint64_t next = 0;
    for (const std::uint64_t row : rows) {
      const std::uint64_t likely = likely_page(row);
      for (next = std::max(next, likely); next < std::min(likely + 2, pages()); ++next) {
        if (keys.size() < kMostPrefetchedPages) keys.push_back(index_page_key(next));
      }
    }
    source_.space.prefetch(std::vector<std::string_view>(keys.begin(), keys.end()));
  }

 private:
  static constexpr std::size_t kMostPrefetchedPages = 256;

  static std::uint64_t last_start(const std::vector<std::uint64_t>& starts, std::uint64_t row) {
    return static_cast<std::uint64_t>(std::ranges::upper_bound(starts, row) - starts.begin()) - 1;
  }
  std::uint64_t end_group() const { return source_.extent.first_key + source_.extent.objects; }
  std::uint64_t pages() const { return (end_group() + kPageGroups - 1) / kPageGroups; }
  /// It is right if groups have about equal numbers of rows.
  std::uint64_t likely_page(std::uint64_t row) const {
    const double share =
        static_cast<double>(row - source_.dropped.rows) / static_cast<double>(source_.extent.rows);
    const double group = share * static_cast<double>(source_.extent.objects);
    return std::min((source_.dropped.groups + static_cast<std::uint64_t>(group)) / kPageGroups,
                    pages() - 1);
  }
  std::uint64_t first_row_of(std::uint64_t page) const {
    if (page == pages()) return UINT64_MAX;
    return read_group_starts(source_.space, page, page * kPageGroups + 1).front();
  }

  void turn_to(std::uint64_t row) {
    const auto is_reached = [&](std::uint64_t page) { return first_row_of(page) <= row; };
    const std::uint64_t likely = likely_page(row);
    if (is_reached(likely) && !is_reached(likely + 1)) {
      page_ = likely;
    } else {
      const auto later = std::views::iota(page_ + 1, pages());
      page_ += static_cast<std::uint64_t>(std::ranges::partition_point(later, is_reached) -
                                          later.begin());
    }
    starts_ = read_group_starts(source_.space, page_, end_group());
    page_end_row_ = first_row_of(page_ + 1);
  }

  const Source& source_;
  std::vector<std::uint64_t> tail_starts_;
  std::uint64_t page_ = 0;
  std::vector<std::uint64_t> starts_;
  std::uint64_t page_end_row_ = 0;
};

}  // namespace

Schema Header::schema() const {
  Schema schema;
  schema.reserve(names.size());
  for (std::size_t i = 0; i < names.size(); ++i)
    schema.push_back(field_with_code(names[i], type_codes[i]));
  return schema;
}

void Header::set_schema(const Schema& schema) {
  for (const Field& field : schema) {
    names.push_back(field.name);
    type_codes.push_back(code_of(field));
  }
}

Header parse_header(protocol::WireReader& input) {
  Header header;
  const auto is_known = [](auto code) { return agents::has_valid_type(field_with_code("", code)); };
  if (!input.get(header) || header.names.size() != header.type_codes.size() ||
      !std::ranges::all_of(header.type_codes, is_known)) {
    throw_not_a_frame();
  }
  return header;
}

std::string encode_header(const Header& header) {
  std::string bytes = protocol::encode(header);
  const Extent::LongRows& long_rows = header.stored.long_rows;
  if (long_rows.bytes != 0) bytes += protocol::encode(protocol::encode(long_rows));
  if (header.dropped.rows != 0)
    bytes += protocol::encode(std::string()) + protocol::encode(header.dropped);
  return bytes;
}

Schema read_schema(const ObjectSpace& space) {
  const ReadPin pin = space.read(kHeaderKey);
  if (!pin) return {};
  protocol::WireReader input(pin.bytes());
  return parse_header(input).schema();
}

Source snapshot_table(const ObjectSpace& space, Header* header) {
  std::shared_ptr<const void> row_hold = FrameState::for_reader(space)->keep_rows();
  const ReadPin pin = space.read(kHeaderKey);
  if (!pin) return {.space = space};
  protocol::WireReader input(pin.bytes());
  Header parsed = parse_header(input);
  Source source{.space = space,
                .schema = parsed.schema(),
                .extent = parsed.stored,
                .row_hold = std::move(row_hold)};
  source.extent.rows += parsed.tail_rows;
  source.extent.decoded_bytes += parsed.tail_decoded_bytes;
  while (!input.rest().empty()) {
    std::string entry;
    if (!input.get(entry)) throw_not_a_frame();
    if (const auto long_rows = entry.size() == sizeof(Extent::LongRows)
                                   ? protocol::decode<Extent::LongRows>(entry)
                                   : std::nullopt) {
      source.extent.long_rows = parsed.stored.long_rows = *long_rows;
    } else if (!entry.empty()) {
      source.tail.push_back(std::move(entry));
    } else if (!input.get(parsed.dropped)) {
      throw_not_a_frame();
    }
  }
  const Dropped& dropped = source.dropped = parsed.dropped;
  source.extent.copies = dropped.copy_starts.size();
  source.extent.first_copy_key = dropped.first_copy_key();
  source.extent.first_key = dropped.groups - source.extent.copies;
  source.extent.objects -= source.extent.first_key;
  source.extent.rows -= dropped.rows;
  if (header != nullptr) *header = std::move(parsed);
  return source;
}

// A copy's rows are found through the group that they came from.
std::uint64_t first_index_page(const Dropped& dropped) {
  return dropped.groups == 0 ? 0 : (dropped.groups - 1) / kPageGroups;
}

std::vector<std::uint64_t> parts_holding(const Source& source,
                                         std::span<const std::uint64_t> rows) {
  RowLocator locator(source);
  locator.prefetch(rows);
  std::vector<std::uint64_t> parts;
  for (const std::uint64_t row : rows) {
    const std::uint64_t part = locator.part_of(row);
    if (parts.empty() || parts.back() != part) parts.push_back(part);
  }
  return parts;
}

void check_schema(const Schema& schema) {
  if (schema.empty() || schema.size() > kMaxColumns) {
    throw InvalidArgument(
        fmt::format("a frame needs from 1 to {} columns, not {}", kMaxColumns, schema.size()));
  }
  absl::flat_hash_set<std::string_view> names;
  for (const Field& field : schema) {
    if (!agents::has_valid_type(field)) {
      throw InvalidArgument(fmt::format("the column {:?} has no valid type", field.name));
    }
    if (!names.insert(field.name).second) {
      throw InvalidArgument(fmt::format("two columns are named {:?}; rename one", field.name));
    }
  }
}

std::string describe(const Schema& schema) {
  std::string text;
  for (const Field& field : schema) {
    text += fmt::format("{}{:?} {}", text.empty() ? "" : ", ", field.name, type_name(field));
  }
  return "(" + text + ")";
}

}  // namespace farheap::frame
