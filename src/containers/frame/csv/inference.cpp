#include "containers/frame/csv/inference.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "containers/frame/csv/records.hpp"

namespace farheap::frame {
namespace {

/// One cell in this many, or fewer, is a stray. So is a lone one.
constexpr std::uint64_t kStrayOdds = 20;

constexpr std::size_t index(CellKind kind) { return static_cast<std::size_t>(kind); }

/// Numbers are all float64 here.
ColumnType family_of(std::size_t kind) {
  if (kind == index(CellKind::kTimestamp) || kind == index(CellKind::kLocalDate))
    return ColumnType::kTimestamp;
  if (kind == index(CellKind::kBool)) return ColumnType::kBool;
  return kind < index(CellKind::kTimestamp) ? ColumnType::kFloat64 : ColumnType::kString;
}

}  // namespace

void Inference::merge(const Inference& other) {
  for (std::size_t column = 0; column < tallies_.size(); ++column) {
    for (std::size_t kind = 0; Seen & mine : tallies_[column]) {
      const Seen& theirs = other.tallies_[column][kind++];
      const std::uint64_t count = mine.count + theirs.count;
      if (theirs.line < mine.line) mine = theirs;
      mine.count = count;
    }
  }
}

ColumnType Inference::type_of(std::size_t column, std::string_view name) const {
  const Tally& tally = tallies_[column];
  const auto count = [&](CellKind kind) { return tally[index(kind)].count; };
  std::array<std::uint64_t, static_cast<std::size_t>(ColumnType::kLast) + 1> families{};
  std::uint64_t values = 0;
  for (std::size_t kind = index(CellKind::kInteger); kind < tally.size(); ++kind) {
    families[static_cast<std::size_t>(family_of(kind))] += tally[kind].count;
    values += tally[kind].count;
  }
  if (values == 0) return ColumnType::kFloat64;
  const auto* commonest = std::ranges::max_element(families);
  const auto family = static_cast<ColumnType>(commonest - families.begin());
  const std::uint64_t strays = values - *commonest;
  const bool mixed = strays * kStrayOdds > values && (strays > 1 || values < 4);
  if (family == ColumnType::kString || count(CellKind::kCode) > 0 || mixed) {
    return ColumnType::kString;
  }
  if (strays > 0) {
    Seen first;
    for (std::size_t kind = index(CellKind::kInteger); kind < tally.size(); ++kind) {
      if (family_of(kind) != family && tally[kind].line < first.line) first = tally[kind];
    }
    throw_at_line(
        first.line,
        fmt::format("{:?} is not a {}, as {} other cells of the column {:?} are; correct "
                    "it, add it to `null_words`, or make the column a string in `types`",
                    first.text, family == ColumnType::kFloat64 ? "number" : type_name(family),
                    *commonest, name));
  }
  for (const auto& [kind, option] : {std::pair(CellKind::kGrouped, "thousands"),
                                     std::pair(CellKind::kLocalDate, "timestamp_format")}) {
    const Seen& seen = tally[index(kind)];
    if (seen.count == 0) continue;
    throw_at_line(
        seen.line,
        fmt::format(
            "to read {:?}, set the option `{}`, or make the column {:?} a string in `types`",
            seen.text, option, name));
  }
  if (count(CellKind::kInteger) + count(CellKind::kHugeInteger) == values)
    return ColumnType::kInt64;
  return count(CellKind::kHugeInteger) > 0 ? ColumnType::kString : family;
}

char Inference::decimal_mark(const Schema& schema, char delimiter) const {
  const auto first = [&](CellKind kind) {
    Seen earliest;
    for (std::size_t column = 0; column < schema.size(); ++column) {
      const Seen& seen = tallies_[column][index(kind)];
      const bool counts = schema[column].type == ColumnType::kFloat64;
      if (counts && seen.line < earliest.line) earliest = seen;
    }
    return earliest;
  };
  const Seen point = first(CellKind::kPointDecimal);
  const Seen comma = first(CellKind::kCommaDecimal);
  if (point.count > 0 && comma.count > 0) {
    throw_at_line(comma.line, fmt::format("{:?} has a decimal comma, but {:?} on line {} has a "
                                          "point; set the option `decimal`",
                                          comma.text, point.text, point.line));
  }
  // Where the semicolon is the delimiter, a point is as likely to separate thousands.
  const bool is_comma = comma.count > 0;
  const bool is_point = !is_comma && (point.count > 0 || delimiter != ';');
  for (const Seen& doubtful : {is_point ? Seen() : first(CellKind::kPointOrThousands),
                               is_comma ? Seen() : first(CellKind::kCommaOrThousands)}) {
    if (doubtful.count == 0) continue;
    throw_at_line(doubtful.line,
                  fmt::format("the mark in {:?} could start a fraction or separate thousands; set "
                              "the option `decimal` or `thousands`",
                              doubtful.text));
  }
  return is_comma ? ',' : '.';
}

}  // namespace farheap::frame
