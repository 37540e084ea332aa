// Each exported structure owns its own memory, because a receiver may move a child out of its
// parent and release the two separately.
#include "frame/arrow/export.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <memory>
#include <utility>

#include "agents/columns.hpp"
#include "farheap/errors.hpp"
#include "frame/csv/text_input.hpp"
#include "frame/query/check_batch.hpp"

namespace farheap {
namespace {

constexpr std::array<const char*, 5> kFormats = {"l", "g", "U", "tsu:", "b"};

std::string format_of(const Field& field) {
  constexpr std::string_view kUnits = "smun";
  switch (field.logical.kind) {
    case LogicalType::Kind::kBinary:
      return "Z";
    case LogicalType::Kind::kDecimal:
      return fmt::format("d:38,{}", field.logical.scale);
    case LogicalType::Kind::kDuration:
      return fmt::format("tD{}", kUnits.at(field.logical.scale / 3));
    case LogicalType::Kind::kTime:
      return "tsn:";
    default:
      return kFormats.at(static_cast<std::size_t>(field.type));
  }
}

/// Owns child structures, and releases those that the receiver has not taken.
template <class Structure>
class Children {
 public:
  explicit Children(std::size_t count) : structures_(count) {
    for (Structure& child : structures_) pointers_.push_back(&child);
  }
  Children(const Children&) = delete;
  Children& operator=(const Children&) = delete;
  ~Children() {
    for (Structure& child : structures_) {
      if (child.release != nullptr) child.release(&child);
    }
  }

  Structure** data() { return pointers_.data(); }

 private:
  std::vector<Structure> structures_;
  std::vector<Structure*> pointers_;
};

struct SchemaMemory {
  explicit SchemaMemory(std::size_t child_count) : children(child_count) {}

  Children<ArrowSchema> children;
  std::string name;
  std::string format;
};

struct ArrayMemory {
  explicit ArrayMemory(std::size_t child_count) : children(child_count) {}

  Children<ArrowArray> children;
  Column column;
  std::vector<std::uint8_t> validity;
  std::vector<std::uint8_t> truths;
  std::array<const void*, 3> buffers{};
};

template <class Memory, class Structure>
void release(Structure* structure) {
  const std::unique_ptr<Memory> memory(static_cast<Memory*>(structure->private_data));
  structure->release = nullptr;
}

template <class T>
std::vector<std::uint8_t> to_bits(const std::vector<T>& flags) {
  std::vector<std::uint8_t> bits(flags.size() / 8 + 1);
  for (std::size_t i = 0; i < flags.size(); ++i) bits[i / 8] |= (flags[i] != 0 ? 1 : 0) << (i % 8);
  return bits;
}

ArrowSchema make_schema(std::unique_ptr<SchemaMemory> memory, std::size_t children) {
  return {.format = memory->format.c_str(),
          .name = memory->name.c_str(),
          .flags = memory->format == "+s" ? 0 : ARROW_FLAG_NULLABLE,
          .n_children = static_cast<std::int64_t>(children),
          .children = memory->children.data(),
          .release = release<SchemaMemory>,
          .private_data = memory.release()};
}

ArrowArray make_array(std::unique_ptr<ArrayMemory> memory, std::size_t rows, int buffers,
                      std::size_t children) {
  return {.length = static_cast<std::int64_t>(rows),
          .null_count = std::ranges::count(memory->column.valid, 0),
          .n_buffers = buffers,
          .n_children = static_cast<std::int64_t>(children),
          .buffers = memory->buffers.data(),
          .children = memory->children.data(),
          .release = release<ArrayMemory>,
          .private_data = memory.release()};
}

/// Arrow's decimal has 128 bits.
std::vector<std::int64_t> widened(const std::vector<std::int64_t>& counts) {
  std::vector<std::int64_t> words(2 * counts.size());
  for (std::size_t i = 0; i < counts.size(); ++i) {
    words[2 * i] = counts[i];
    words[2 * i + 1] = counts[i] < 0 ? -1 : 0;
  }
  return words;
}

// A receiver may rely on a large_utf8 column being that, without looking. Each string must be whole
// by itself.
bool has_only_utf8(const Column& column) {
  const std::string_view chars(column.chars.data(), column.chars.size());
  if (column.type != ColumnType::kString || frame::is_ascii(chars)) return true;
  std::size_t begin = 0;
  for (std::size_t row = 0; row < column.size(); ++row) {
    const auto end = static_cast<std::size_t>(column.ints[row]);
    const std::string_view text = chars.substr(begin, end - begin);
    begin = end;
    const bool is_null = !column.valid.empty() && column.valid[row] == 0;
    if (!is_null && frame::sound_text_bytes(text) != text.size()) return false;
  }
  return true;
}

ArrowArray export_column(Column from, LogicalType logical) {
  auto memory = std::make_unique<ArrayMemory>(0);
  Column& column = memory->column = std::move(from);
  agents::null_nans(column);
  const std::size_t rows = column.size();
  const bool is_text = column.type == ColumnType::kString;
  if (!column.valid.empty()) memory->buffers[0] = (memory->validity = to_bits(column.valid)).data();
  if (logical.kind == LogicalType::Kind::kDecimal) column.ints = widened(column.ints);
  if (is_text) {
    column.ints.insert(column.ints.begin(), 0);
    memory->buffers[2] = column.chars.data();
  }
  if (column.type == ColumnType::kBool) {
    memory->buffers[1] = (memory->truths = to_bits(column.ints)).data();
  } else if (column.type == ColumnType::kFloat64) {
    memory->buffers[1] = column.floats.data();
  } else {
    memory->buffers[1] = column.ints.data();
  }
  return make_array(std::move(memory), rows, is_text ? 3 : 2, 0);
}

ArrowArray export_columns(const Schema& schema, agents::Columns columns) {
  const std::size_t rows = columns.empty() ? 0 : agents::row_count(columns);
  auto arrays = std::make_unique<ArrayMemory>(columns.size());
  for (std::size_t i = 0; i < columns.size(); ++i) {
    *arrays->children.data()[i] = export_column(std::move(columns[i]), schema[i].logical);
  }
  return make_array(std::move(arrays), rows, 1, columns.size());
}

}  // namespace

bool frame::is_bad_text(const Field& field, const Column& column) {
  return field.logical != LogicalType::binary() && !has_only_utf8(column);
}

frame::ArrowOwner<ArrowSchema> frame::export_schema(const Schema& schema) {
  auto fields = std::make_unique<SchemaMemory>(schema.size());
  for (std::size_t i = 0; i < schema.size(); ++i) {
    const std::string& name = schema[i].name;
    if (name.find('\0') != std::string::npos || sound_text_bytes(name) != name.size()) {
      throw InvalidArgument(
          fmt::format("Arrow needs names in UTF-8 with no NUL; rename the column {:?}", name));
    }
    auto field = std::make_unique<SchemaMemory>(0);
    field->name = name;
    field->format = format_of(schema[i]);
    *fields->children.data()[i] = make_schema(std::move(field), 0);
  }
  fields->format = "+s";
  return ArrowOwner(make_schema(std::move(fields), schema.size()));
}

frame::ArrowOwner<ArrowArray> frame::export_rows(const Schema& schema, agents::Columns columns) {
  for (std::size_t i = 0; i < columns.size(); ++i) {
    if (!is_bad_text(schema[i], columns[i])) continue;
    throw InvalidArgument(fmt::format(
        "the column {:?} has a string that is not UTF-8; replace it with its to_binary()",
        schema[i].name));
  }
  return ArrowOwner(export_columns(schema, std::move(columns)));
}

void export_arrow(Batch batch, ArrowSchema* schema, ArrowArray* array) {
  if (schema == nullptr || array == nullptr) {
    throw InvalidArgument("export_arrow needs a schema and an array to fill");
  }
  frame::check_batch(batch);
  for (std::size_t i = 0; i < batch.columns.size(); ++i) {
    Field& field = batch.schema[i];
    if (frame::is_bad_text(field, batch.columns[i])) field.logical = LogicalType::binary();
  }
  frame::ArrowOwner<ArrowSchema> fields = frame::export_schema(batch.schema);
  *array = export_columns(batch.schema, std::move(batch.columns));
  *schema = fields.take();
}

}  // namespace farheap
