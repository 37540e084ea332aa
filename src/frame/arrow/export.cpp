// Each exported structure owns its own memory, because a receiver may move a child out of its
// parent and release the two separately.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <memory>
#include <utility>

#include "agents/columns.hpp"
#include "farheap/arrow.hpp"
#include "farheap/errors.hpp"
#include "frame/csv/text_input.hpp"
#include "frame/query/check_batch.hpp"

namespace farheap {
namespace {

constexpr std::array<const char*, 5> kFormats = {"l", "g", "U", "tsu:", "b"};
constexpr const char* kLargeBinary = "Z";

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

ArrowSchema make_schema(std::unique_ptr<SchemaMemory> memory, const char* format,
                        std::size_t children) {
  return {.format = format,
          .name = memory->name.c_str(),
          .flags = *format == '+' ? 0 : ARROW_FLAG_NULLABLE,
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

ArrowArray export_column(Column from) {
  auto memory = std::make_unique<ArrayMemory>(0);
  Column& column = memory->column = std::move(from);
  agents::null_nans(column);
  const std::size_t rows = column.size();
  const bool is_text = column.type == ColumnType::kString;
  if (!column.valid.empty()) memory->buffers[0] = (memory->validity = to_bits(column.valid)).data();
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

}  // namespace

void export_arrow(Batch batch, ArrowSchema* schema, ArrowArray* array) {
  if (schema == nullptr || array == nullptr) {
    throw InvalidArgument("export_arrow needs a schema and an array to fill");
  }
  frame::check_batch(batch);
  for (const auto& [name, type] : batch.schema) {
    if (name.find('\0') == std::string::npos && frame::sound_text_bytes(name) == name.size())
      continue;
    throw InvalidArgument(
        fmt::format("Arrow needs names in UTF-8 with no NUL; rename the column {:?}", name));
  }
  const std::size_t rows = batch.size();
  const std::size_t columns = batch.columns.size();
  auto fields = std::make_unique<SchemaMemory>(columns);
  auto arrays = std::make_unique<ArrayMemory>(columns);
  for (std::size_t i = 0; i < columns; ++i) {
    auto field = std::make_unique<SchemaMemory>(0);
    field->name = batch.schema[i].name;
    const char* format = kFormats[static_cast<std::size_t>(batch.schema[i].type)];
    if (!has_only_utf8(batch.columns[i])) format = kLargeBinary;
    *fields->children.data()[i] = make_schema(std::move(field), format, 0);
    *arrays->children.data()[i] = export_column(std::move(batch.columns[i]));
  }
  *schema = make_schema(std::move(fields), "+s", columns);
  *array = make_array(std::move(arrays), rows, 1, columns);
}

}  // namespace farheap
