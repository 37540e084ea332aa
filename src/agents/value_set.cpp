#include "agents/value_set.hpp"

#include <algorithm>
#include <array>
#include <bit>

#include "farheap/errors.hpp"
#include "protocol/wire.hpp"

namespace farheap::agents {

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

ValueSet::ValueSet(ColumnType type, std::string_view text) : table_({type}) {
  Column values{.type = type};
  for (protocol::WireReader input(text); !input.rest().empty();) {
    std::string_view chars;
    std::int64_t word = 0;
    if (type == ColumnType::kString ? !input.get(chars) : !input.get(word)) {
      throw InvalidArgument("the query's list of values is malformed");
    }
    if (type == ColumnType::kString) {
      values.push_text(chars);
    } else {
      type == ColumnType::kFloat64 ? values.push_float(std::bit_cast<double>(word))
                                   : values.push_int(word);
    }
  }
  table_.insert(std::array{&std::as_const(values)}, ids_);
}

void ValueSet::test(const Column& cells, Column& out) {
  table_.find(std::array{&cells}, ids_);
  out.valid = cells.valid;
  out.ints.resize(ids_.size());
  std::ranges::transform(ids_, out.ints.begin(),
                         [](std::uint32_t id) { return id != KeyTable::kAbsent ? 1 : 0; });
}

}  // namespace farheap::agents
