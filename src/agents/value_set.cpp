#include "agents/value_set.hpp"

#include <bit>

#include "agents/key_table.hpp"
#include "farheap/errors.hpp"
#include "protocol/object.hpp"
#include "protocol/wire.hpp"

namespace farheap::agents {
namespace {

template <class Number>
std::string_view bytes_of_word(const Number& number) {
  return {reinterpret_cast<const char*>(&number), sizeof number};
}

std::string_view take_value(ColumnType type, protocol::WireReader& input) {
  std::string_view value;
  if (type == ColumnType::kString ? input.get(value)
                                  : input.get_bytes(sizeof(std::int64_t), value)) {
    return value;
  }
  throw InvalidArgument("the query's list of values is malformed");
}

}  // namespace

std::string encode_value_set(const Column& values) {
  std::string text;
  protocol::WireWriter writer(text);
  for (std::size_t row = 0; row < values.size(); ++row) {
    if (values.type == ColumnType::kString) {
      writer.put(values.text(row));
    } else {
      writer.put(values.type == ColumnType::kFloat64
                     ? std::bit_cast<std::int64_t>(values.floats[row])
                     : values.ints[row]);
    }
  }
  return text;
}

Column decode_value_set(ColumnType type, std::string_view text) {
  Column values{.type = type};
  for (protocol::WireReader input(text); !input.rest().empty();) {
    const std::string_view value = take_value(type, input);
    if (type == ColumnType::kString) {
      values.push_text(value);
    } else if (const auto word = protocol::load<std::int64_t>(value.data());
               type == ColumnType::kFloat64) {
      values.floats.push_back(std::bit_cast<double>(word));
    } else {
      values.push_int(word);
    }
  }
  return values;
}

ValueSet::ValueSet(ColumnType type, std::string_view text)
    : type_(type), text_(text), seed_(secret_seed()) {
  if (text.size() >= kEmpty) throw InvalidArgument("the query's list of values is over 4 GiB");
  std::size_t count = 0;
  for (std::size_t at = 0; at < text.size(); at = offset_after(at)) ++count;
  offsets_.assign(std::bit_ceil(2 * count), kEmpty);
  for (std::size_t at = 0; at < text.size(); at = offset_after(at))
    offsets_[locate(value_at(at))] = static_cast<std::uint32_t>(at);
}

std::string_view ValueSet::value_at(std::size_t offset) const {
  protocol::WireReader input(text_.substr(offset));
  return take_value(type_, input);
}

std::size_t ValueSet::offset_after(std::size_t offset) const {
  const std::string_view value = value_at(offset);
  return static_cast<std::size_t>(value.data() - text_.data()) + value.size();
}

std::size_t ValueSet::locate(std::string_view value) const {
  const std::size_t mask = offsets_.size() - 1;
  std::size_t slot = protocol::key_hash(seed_, value) & mask;
  while (offsets_[slot] != kEmpty && value_at(offsets_[slot]) != value) slot = (slot + 1) & mask;
  return slot;
}

bool ValueSet::contains(const Column& cells, std::size_t row) const {
  if (type_ == ColumnType::kString) return contains(cells.text(row));
  if (type_ != ColumnType::kFloat64) return contains(bytes_of_word(cells.ints[row]));
  const double cell = cells.floats[row];
  return contains(bytes_of_word(cell)) || (cell == 0 && contains(bytes_of_word(-cell)));
}

void ValueSet::test(const Column& cells, Column& out) const {
  out.valid = cells.valid;
  out.ints.resize(cells.size());
  for (std::size_t row = 0; row < out.ints.size(); ++row)
    out.ints[row] = !cells.is_null(row) && contains(cells, row) ? 1 : 0;
}

}  // namespace farheap::agents
