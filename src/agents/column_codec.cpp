#include "agents/column_codec.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>

namespace farheap::agents {
namespace {

using protocol::WireReader;
using protocol::WireWriter;
using Ints = std::vector<std::int64_t>;

constexpr std::array<double, 7> kPowersOfTen = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6};
/// In place of a count of decimal places: the integers are the doubles' own bits.
constexpr std::uint8_t kRawBits = 0xFF;
constexpr std::int64_t kShortTextBytes = 16;

/// Nulls take a neighbour's value, so that they never widen the codes.
template <class T>
std::span<const T> without_nulls(std::span<const T> values, std::span<const std::uint8_t> valid,
                                 std::vector<T>& scratch) {
  if (valid.empty()) return values;
  const auto first = static_cast<std::size_t>(std::ranges::find(valid, 1) - valid.begin());
  const T filler = first < values.size() ? values[first] : T{};
  scratch.resize(values.size());
  for (std::size_t i = 0; i < values.size(); ++i) scratch[i] = valid[i] != 0 ? values[i] : filler;
  return scratch;
}

/// Whether each value is exactly what decoding an integer with this divisor gives.
bool to_decimals(std::span<const double> values, double divisor, Ints& out) {
  constexpr double kLimit = 0x1p50;
  constexpr double kRounder = 0x1.8p52;  // Adding it pushes the fraction out of the mantissa.
  for (std::size_t i = 0; i < values.size(); ++i) {
    const double whole = (values[i] * divisor + kRounder) - kRounder;
    if (!(std::abs(whole) < kLimit) ||
        std::bit_cast<std::uint64_t>(whole / divisor) != std::bit_cast<std::uint64_t>(values[i])) {
      return false;
    }
    out[i] = static_cast<std::int64_t>(whole);
  }
  return true;
}

void encode_floats(std::span<const double> values, std::string& out) {
  Ints ints(values.size());
  std::size_t places = 0;
  while (places < kPowersOfTen.size() && !to_decimals(values, kPowersOfTen[places], ints)) ++places;
  if (places == kPowersOfTen.size()) {
    places = kRawBits;
    std::ranges::transform(values, ints.begin(), std::bit_cast<std::int64_t, double>);
  }
  WireWriter(out).put(static_cast<std::uint8_t>(places));
  pack_ints(ints, out);
}

/// A list of texts, and then a code for each row unless the list is the rows themselves.
void encode_strings(const Column& column, std::size_t begin, std::size_t end, std::string& out) {
  const std::size_t rows = end - begin;
  absl::flat_hash_map<std::string_view, std::int64_t> dictionary;
  Column texts{.type = ColumnType::kString};
  Ints codes;
  codes.reserve(rows);
  for (std::size_t row = begin; row < end && texts.size() * 4 <= rows * 3; ++row) {
    const auto [entry, added] = dictionary.try_emplace(column.text(row), texts.size());
    if (added) texts.push_text(entry->first);
    codes.push_back(entry->second);
  }
  const bool coded = texts.size() * 4 <= rows * 3;
  if (!coded) {
    texts.clear();
    append_range(texts, column, begin, end);
  }
  WireWriter writer(out);
  writer.put(coded);
  writer.put(static_cast<std::uint32_t>(texts.size()));
  pack_ints(texts.ints, out);
  writer.put(texts.chars);
  if (coded) pack_ints(codes, out);
}

bool decode_floats(WireReader& input, std::size_t rows, Selection selection, Column& out) {
  std::uint8_t places = 0;
  PackedInts packed;
  if (!input.get(places) || !packed.parse(input, rows)) return false;
  if (places < kPowersOfTen.size()) {
    packed.unpack(selection, kPowersOfTen[places], out.floats);
    return true;
  }
  packed.unpack(selection, out.ints);
  out.floats.resize(selection.count);
  std::ranges::transform(out.ints, out.floats.begin(), std::bit_cast<double, std::int64_t>);
  out.ints.clear();
  return places == kRawBits;
}

bool decode_strings(WireReader& input, std::size_t rows, Selection selection, Column& out) {
  bool coded = false;
  std::uint32_t count = 0;
  PackedInts packed;
  std::string_view chars;
  if (!input.get(coded) || !input.get(count) || count > rows || !packed.parse(input, count) ||
      !input.get(chars)) {
    return false;
  }
  Ints bounds;
  packed.unpack({count}, bounds);
  bounds.insert(bounds.begin(), 0);
  if (!std::ranges::is_sorted(bounds) || bounds.back() != std::ssize(chars)) return false;

  // `out.ints` holds each row's index among the texts, until its end replaces that.
  if (coded) {
    if (!packed.parse(input, rows)) return false;
    packed.unpack(selection, out.ints);
  } else {
    out.ints.resize(selection.count);
    for (std::size_t i = 0; i < selection.count; ++i) {
      out.ints[i] = static_cast<std::int64_t>(selection[i]);
    }
  }
  std::size_t total = 0;
  for (const std::int64_t index : out.ints) {
    const auto text = static_cast<std::size_t>(index);
    if (text >= count) return false;
    total += static_cast<std::size_t>(bounds[text + 1] - bounds[text]);
  }
  if (total > std::max(kMaxDecodedBytes, chars.size())) return false;
  // A short text is copied as a whole block, which needs no call and no branch on its length.
  out.chars.resize(total + kShortTextBytes);
  const char* const input_end = input.rest().data() + input.rest().size();
  char* const to = out.chars.data();
  std::int64_t end = 0;
  for (std::int64_t& index : out.ints) {
    const auto text = static_cast<std::size_t>(index);
    const std::int64_t length = bounds[text + 1] - bounds[text];
    const char* from = chars.data() + bounds[text];
    if (length <= kShortTextBytes && input_end - from >= kShortTextBytes) {
      std::memcpy(to + end, from, kShortTextBytes);
    } else {
      std::copy_n(from, length, to + end);
    }
    index = end += length;
  }
  out.chars.resize(total);
  return true;
}

}  // namespace

void encode_column(const Column& column, std::size_t begin, std::size_t end, std::string& out) {
  const std::size_t rows = end - begin;
  std::span<const std::uint8_t> valid;
  if (!column.valid.empty() && std::memchr(column.valid.data() + begin, 0, rows) != nullptr) {
    valid = std::span(column.valid).subspan(begin, rows);
  }
  WireWriter writer(out);
  writer.put(column.type);
  writer.put(!valid.empty());
  for (std::size_t first = 0; first < valid.size(); first += 8) {
    unsigned bits = 0;
    for (std::size_t i = first; i < std::min(first + 8, rows); ++i) bits |= valid[i] << (i - first);
    writer.put(static_cast<std::uint8_t>(bits));
  }
  if (column.type == ColumnType::kString) {
    encode_strings(column, begin, end, out);
  } else if (column.type == ColumnType::kFloat64) {
    std::vector<double> scratch;
    encode_floats(without_nulls(std::span(column.floats).subspan(begin, rows), valid, scratch),
                  out);
  } else {
    Ints scratch;
    pack_ints(without_nulls(std::span(column.ints).subspan(begin, rows), valid, scratch), out);
  }
}

bool decode_column(std::string_view bytes, std::size_t rows, Selection selection, Column& out) {
  WireReader input(bytes);
  ColumnType type{};
  bool has_nulls = false;
  std::string_view bits;
  if (!input.get(type) || type != out.type || !input.get(has_nulls) ||
      !input.get_bytes(has_nulls ? (rows + 7) / 8 : 0, bits)) {
    return false;
  }
  out.valid.resize(has_nulls ? selection.count : 0);
  for (std::size_t i = 0; std::uint8_t& valid : out.valid) {
    const std::size_t row = selection[i++];
    valid = (static_cast<std::uint8_t>(bits[row / 8]) >> (row % 8)) & 1;
  }
  if (type == ColumnType::kString) return decode_strings(input, rows, selection, out);
  if (type == ColumnType::kFloat64) return decode_floats(input, rows, selection, out);
  PackedInts packed;
  if (!packed.parse(input, rows)) return false;
  packed.unpack(selection, out.ints);
  return true;
}

}  // namespace farheap::agents
