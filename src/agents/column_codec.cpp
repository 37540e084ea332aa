#include "agents/column_codec.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>

#include "agents/key_table.hpp"
#include "agents/wide_vectors.hpp"
#include "base/per_thread.hpp"
#include "protocol/object.hpp"

namespace farheap::agents {
namespace {

using protocol::WireReader;
using protocol::WireWriter;
using Ints = std::vector<std::int64_t>;

constexpr std::array<double, 7> kPowersOfTen = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6};
/// In place of a count of decimal places: the integers are the doubles' own bits.
constexpr std::uint8_t kRawBits = 0xFF;
/// Finding one text costs about as much as unpacking and checking the ends of this many.
constexpr std::size_t kTextsForEachOfFew = 16;

/// Each holds at most a group's rows. No call here waits, so the tasks of a thread can share them.
struct CodecScratch {
  Ints codes;
  Ints ints;
  std::vector<double> floats;
  std::vector<std::uint32_t> slots;
  std::vector<std::uint32_t> first_rows;
};

/// The first `count` elements, which are whatever was left there.
template <class T>
std::span<T> take_scratch(std::vector<T>& scratch, std::size_t count) {
  if (scratch.size() < count) scratch.resize(count);
  return std::span(scratch).first(count);
}

/// Nulls take a neighbour's value, so that they never widen the codes.
template <class T>
std::span<const T> without_nulls(std::span<const T> values, std::span<const std::uint8_t> valid,
                                 std::vector<T>& scratch) {
  if (valid.empty()) return values;
  const auto first = static_cast<std::size_t>(std::ranges::find(valid, 1) - valid.begin());
  const T filler = first < values.size() ? values[first] : T{};
  const std::span<T> filled = take_scratch(scratch, values.size());
  const auto fill = [filler](T value, std::uint8_t keep) { return keep != 0 ? value : filler; };
  map_wide(filled.data(), filled.size(), fill, values.data(), valid.data());
  return filled;
}

/// Zero if the value is exactly what decoding `whole` with this divisor gives.
inline std::uint64_t decimal_faults(double value, double divisor, std::uint64_t& whole) {
  // Adding this pushes the fraction out of the mantissa, and leaves the integer in its low bits.
  constexpr double kRounder = 0x1.8p52;
  constexpr std::uint64_t kLimit = std::uint64_t{1} << 50;
  constexpr auto kBits = [](double real) { return std::bit_cast<std::uint64_t>(real); };
  const double shifted = value * divisor + kRounder;
  whole = kBits(shifted) - kBits(kRounder);
  return (kBits((shifted - kRounder) / divisor) ^ kBits(value)) | (whole + kLimit) / (2 * kLimit);
}

bool to_decimals(std::span<const double> values, double divisor, std::int64_t* out) {
  return with_wide_vectors([=] {
    std::int64_t* __restrict to = out;
    std::uint64_t faults = 0;
    for (std::size_t i = 0; i < values.size(); ++i) {
      std::uint64_t whole = 0;
      faults |= decimal_faults(values[i], divisor, whole);
      to[i] = static_cast<std::int64_t>(whole);
    }
    return faults == 0;
  });
}

void encode_floats(std::span<const double> values, CodecScratch& scratch, std::string& out) {
  const std::span<std::int64_t> ints = take_scratch(scratch.ints, values.size());
  // A few values rule out most powers. A wide group has so few rows that this is much of the work.
  const auto faults =
      with_wide_vectors([few = values.first(std::min<std::size_t>(values.size(), 3))] {
        static constexpr std::array<double, 8> kDivisors = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1};
        std::array<std::uint64_t, kDivisors.size()> each{};
        for (const double value : few) {
#pragma GCC unroll 1
          for (std::size_t i = 0; i < each.size(); ++i) {
            std::uint64_t whole = 0;
            each[i] |= decimal_faults(value, kDivisors[i], whole);
          }
        }
        return each;
      });
  const auto* power = std::ranges::find_if(kPowersOfTen, [&](const double& divisor) {
    return faults[&divisor - kPowersOfTen.data()] == 0 && to_decimals(values, divisor, ints.data());
  });
  const bool raw = power == kPowersOfTen.end();
  if (raw) std::memcpy(ints.data(), values.data(), values.size_bytes());
  WireWriter(out).put(raw ? kRawBits : static_cast<std::uint8_t>(power - kPowersOfTen.begin()));
  pack_ints(ints, out);
}

/// Numbers the distinct texts in `scratch.codes`, and lists where each first is. Gives up, and
/// returns false, once they are too many to be worth it.
bool find_codes(const Column& column, std::size_t begin, std::size_t rows, CodecScratch& scratch) {
  // A slot has the high bits of a hash, above its text's number plus one.
  constexpr std::uint32_t kNumberMask = 0xFFFF;
  const std::span<std::uint32_t> slots = take_scratch(scratch.slots, std::bit_ceil(rows * 4));
  const std::span<std::int64_t> codes = take_scratch(scratch.codes, rows);
  std::ranges::fill(slots, 0);
  std::vector<std::uint32_t>& firsts = scratch.first_rows;
  firsts.clear();
  const std::uint64_t seed = secret_seed();
  for (std::size_t row = 0; row < rows; ++row) {
    const std::string_view text = column.text(begin + row);
    const std::uint64_t hash = protocol::key_hash(seed, text);
    const std::uint32_t tag = static_cast<std::uint32_t>(hash >> 32) & ~kNumberMask;
    std::size_t at = hash & (slots.size() - 1);
    while (slots[at] != 0 && ((slots[at] & ~kNumberMask) != tag ||
                              column.text(firsts[(slots[at] & kNumberMask) - 1]) != text)) {
      at = (at + 1) & (slots.size() - 1);
    }
    if (slots[at] == 0) {
      firsts.push_back(static_cast<std::uint32_t>(begin + row));
      if (firsts.size() * 4 > rows * 3) return false;
      slots[at] = tag | static_cast<std::uint32_t>(firsts.size());
    }
    codes[row] = (slots[at] & kNumberMask) - 1;
  }
  return true;
}

/// A list of texts, and then a code for each row unless the list is the rows themselves.
void encode_strings(const Column& column, std::size_t begin, std::size_t rows,
                    CodecScratch& scratch, std::string& out) {
  const bool coded =
      rows > 1 && begin + rows <= UINT32_MAX && find_codes(column, begin, rows, scratch);
  const std::span<std::int64_t> ends =
      take_scratch(scratch.ints, coded ? scratch.first_rows.size() : rows);
  const std::int64_t start = begin == 0 ? 0 : column.ints[begin - 1];
  for (std::size_t i = 0; i < ends.size(); ++i) {
    ends[i] = coded ? (i == 0 ? 0 : ends[i - 1]) + std::ssize(column.text(scratch.first_rows[i]))
                    : column.ints[begin + i] - start;
  }
  WireWriter writer(out);
  writer.put(coded);
  writer.put(static_cast<std::uint32_t>(ends.size()));
  pack_ints(ends, out);
  writer.put(static_cast<std::uint32_t>(ends.back()));
  if (!coded) {
    out.append(column.chars, static_cast<std::size_t>(start),
               static_cast<std::size_t>(ends.back()));
    return;
  }
  for (const std::uint32_t row : scratch.first_rows) out += column.text(row);
  pack_ints(std::span(scratch.codes).first(rows), out);
}

void encode_nulls(std::span<const std::uint8_t> valid, std::string& out) {
  for (; !valid.empty(); valid = valid.subspan(std::min<std::size_t>(valid.size(), 8))) {
    std::uint64_t flags = 0;
    valid.size() >= 8 ? std::memcpy(&flags, valid.data(), 8)
                      : std::memcpy(&flags, valid.data(), valid.size());
    // The product gathers the lowest bit of each byte in its highest byte.
    out += static_cast<char>(flags * 0x0102'0408'1020'4080ULL >> 56);
  }
}

void decode_nulls(std::string_view bits, Selection selection, std::uint8_t* valid) {
  std::size_t i = 0;
  for (; selection.picked == nullptr && i + 8 <= selection.count; i += 8) {
    // Each byte keeps its own bit of a copy, and the sum carries that to its top.
    const std::uint64_t spread = static_cast<std::uint8_t>(bits[i / 8]) * 0x0101'0101'0101'0101ULL &
                                 0x8040'2010'0804'0201ULL;
    const std::uint64_t flags = (spread + 0x7F7F'7F7F'7F7F'7F7FULL) >> 7 & 0x0101'0101'0101'0101ULL;
    std::memcpy(valid + i, &flags, sizeof flags);
  }
  for (; i < selection.count; ++i) {
    valid[i] = (static_cast<std::uint8_t>(bits[selection[i] / 8]) >> (selection[i] % 8)) & 1;
  }
}

bool decode_floats(WireReader& input, std::size_t rows, Selection selection, double* out) {
  std::uint8_t places = 0;
  PackedInts packed;
  if (!input.get(places) || !packed.parse(input, rows)) return false;
  if (places < kPowersOfTen.size()) {
    packed.unpack(selection, kPowersOfTen[places], out);
    return true;
  }
  packed.unpack_bits(selection, out);
  return places == kRawBits;
}

/// What a column starts with.
struct ColumnHead {
  bool parse(WireReader& input, std::size_t rows) {
    return input.get(type) && input.get(has_nulls) &&
           input.get_bytes(has_nulls ? (rows + 7) / 8 : 0, bits);
  }

  ColumnType type{};
  bool has_nulls = false;
  std::string_view bits;
};

struct TextList {
  bool parse(WireReader& input, std::size_t rows) {
    return input.get(coded) && input.get(count) && (coded ? count <= rows : count == rows) &&
           ends.parse(input, count) && input.get(chars);
  }

  bool coded = false;
  std::uint32_t count = 0;
  PackedInts ends;
  std::string_view chars;
};

/// Appends the selected rows to `out`, touching only their own parts of the list.
bool decode_few_strings(WireReader& input, std::size_t rows, const TextList& list,
                        Selection selection, Column& out) {
  PackedInts codes;
  if (list.coded && !codes.parse(input, rows)) return false;
  const std::size_t most_chars = out.chars.size() + std::max(kMaxDecodedBytes, list.chars.size());
  for (std::size_t i = 0; i < selection.count; ++i) {
    const std::uint64_t text = list.coded ? codes[selection[i]] : selection[i];
    if (text >= list.count) return false;
    const std::uint64_t begin = text == 0 ? 0 : list.ends[text - 1];
    const std::uint64_t end = list.ends[text];
    if (begin > end || end > list.chars.size()) return false;
    out.chars += list.chars.substr(begin, end - begin);
    out.ints.push_back(std::ssize(out.chars));
    if (out.chars.size() > most_chars) return false;
  }
  return true;
}

/// Appends to `out`.
bool decode_strings(WireReader& input, std::size_t rows, Selection selection, Column& out) {
  TextList list;
  if (!list.parse(input, rows)) return false;
  if (selection.count * kTextsForEachOfFew < list.count) {
    return decode_few_strings(input, rows, list, selection, out);
  }
  const bool coded = list.coded;
  const std::uint32_t count = list.count;
  PackedInts packed = list.ends;
  const std::string_view chars = list.chars;
  auto& scratch = per_thread<CodecScratch>();
  const std::span<std::int64_t> bounds = take_scratch(scratch.ints, count + 1);
  bounds[0] = 0;
  packed.unpack({count}, bounds.data() + 1);
  if (!std::ranges::is_sorted(bounds) || bounds.back() != std::ssize(chars)) return false;
  const auto text = [chars, bounds](std::size_t i) {
    return std::string_view(chars.data() + bounds[i], chars.data() + bounds[i + 1]);
  };
  const char* const input_end = input.rest().data() + input.rest().size();

  if (!coded && selection.picked == nullptr) {
    const std::int64_t start = std::ssize(out.chars);
    out.chars.append(chars, 0, static_cast<std::size_t>(bounds[selection.count]));
    out.ints.resize(out.ints.size() + selection.count);
    std::ranges::transform(bounds.subspan(1, selection.count),
                           std::span(out.ints).last(selection.count).begin(),
                           [start](std::int64_t end) { return start + end; });
    return true;
  }
  if (!coded) {
    append_texts(out, selection.count, input_end,
                 [=](std::size_t i) { return text(selection.picked[i]); });
    return true;
  }
  if (!packed.parse(input, rows)) return false;
  const std::span<std::int64_t> codes = take_scratch(scratch.codes, selection.count);
  packed.unpack(selection, codes.data());
  std::size_t total = 0;
  for (const std::int64_t code : codes) {
    if (static_cast<std::uint64_t>(code) >= count) return false;
    total += text(static_cast<std::size_t>(code)).size();
  }
  if (total > std::max(kMaxDecodedBytes, chars.size())) return false;
  append_texts(out, codes.size(), input_end,
               [=](std::size_t i) { return text(static_cast<std::size_t>(codes[i])); });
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
  encode_nulls(valid, out);
  auto& scratch = per_thread<CodecScratch>();
  if (column.type == ColumnType::kString) {
    encode_strings(column, begin, rows, scratch, out);
  } else if (column.type == ColumnType::kFloat64) {
    const auto values = std::span(column.floats).subspan(begin, rows);
    encode_floats(without_nulls(values, valid, scratch.floats), scratch, out);
  } else {
    pack_ints(without_nulls(std::span(column.ints).subspan(begin, rows), valid, scratch.ints), out);
  }
}

bool cut_column(std::string_view bytes, std::size_t rows, std::size_t kept, std::string& out) {
  WireReader input(bytes);
  WireWriter writer(out);
  ColumnHead head;
  if (!head.parse(input, rows)) return false;
  writer.put(head.type);
  writer.put(head.has_nulls);
  out += head.bits.substr(0, (kept + 7) / 8);
  if (std::uint8_t places = 0; head.type == ColumnType::kFloat64) {
    if (!input.get(places)) return false;
    writer.put(places);
  } else if (TextList list; head.type == ColumnType::kString) {
    // A list of distinct texts stays whole.
    if (!list.parse(input, rows) || (list.coded && list.count > kept)) return false;
    const auto count = static_cast<std::uint32_t>(list.coded ? list.count : kept);
    writer.put(list.coded);
    writer.put(count);
    list.ends.append_first(count, out);
    writer.put(list.chars.substr(0, list.ends[count - 1]));
    if (!list.coded) return true;
  }
  PackedInts packed;
  if (!packed.parse(input, rows)) return false;
  packed.append_first(kept, out);
  return true;
}

bool decode_column(std::string_view bytes, std::size_t rows, Selection selection, Column& out,
                   std::size_t kept) {
  WireReader input(bytes);
  ColumnHead head;
  if (!head.parse(input, rows) || head.type != out.type) return false;
  const auto [type, has_nulls, bits] = head;
  const std::size_t size = kept + selection.count;
  out.valid.resize(std::min(kept, out.valid.size()));
  if (has_nulls || !out.valid.empty()) out.valid.resize(size, 1);
  if (has_nulls) decode_nulls(bits, selection, out.valid.data() + kept);

  if (type == ColumnType::kString) {
    out.ints.resize(kept);
    out.chars.resize(kept == 0 ? 0 : static_cast<std::size_t>(out.ints.back()));
    return decode_strings(input, rows, selection, out);
  }
  if (type == ColumnType::kFloat64) {
    out.floats.resize(size);
    return decode_floats(input, rows, selection, out.floats.data() + kept);
  }
  PackedInts packed;
  if (!packed.parse(input, rows)) return false;
  out.ints.resize(size);
  packed.unpack(selection, out.ints.data() + kept);
  return true;
}

}  // namespace farheap::agents
