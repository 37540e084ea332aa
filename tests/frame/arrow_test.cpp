#include "farheap/arrow.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <cstring>

#include "frame/model.hpp"

namespace farheap::testing {
namespace {

using ::testing::HasSubstr;

/// A column as another library would export it, over buffers that the test owns.
struct Foreign {
  Foreign(const char* format, std::int64_t length, std::vector<const void*> data)
      : buffers(std::move(data)),
        schema{.format = format, .name = "c"},
        array{.length = length,
              .null_count = -1,
              .n_buffers = std::ssize(buffers),
              .buffers = buffers.data()} {}

  /// Imports it as the one child of a struct array, and checks that both were released.
  Table import(std::int64_t struct_offset = 0) {
    ArrowSchema* field = &schema;
    ArrowArray* child = &array;
    const void* no_nulls = nullptr;
    const auto release = [](auto* structure) { structure->release = nullptr; };
    outer_schema = {.format = "+s", .n_children = 1, .children = &field, .release = release};
    outer_array = {.length = array.length - struct_offset,
                   .offset = struct_offset,
                   .n_buffers = 1,
                   .n_children = 1,
                   .buffers = &no_nulls,
                   .children = &child,
                   .release = release};
    return table_of(import_arrow(&outer_schema, &outer_array));
  }
  ~Foreign() {
    EXPECT_EQ(outer_schema.release, nullptr);
    EXPECT_EQ(outer_array.release, nullptr);
  }

  std::vector<const void*> buffers;
  ArrowSchema schema;
  ArrowArray array;
  ArrowSchema outer_schema{};
  ArrowArray outer_array{};
};

TEST(ArrowTest, ExportsStringsThatAreNotUtf8AsBinary) {
  const auto format_of = [](const std::string& first, const std::string& second) {
    ArrowSchema schema{};
    ArrowArray array{};
    const Table rows{{Cell(first)}, {Cell(second)}};
    export_arrow(batch_of({{"text", ColumnType::kString}}, rows), &schema, &array);
    std::string format = schema.children[0]->format;
    EXPECT_TRUE(same_rows(table_of(import_arrow(&schema, &array)), rows));
    return format;
  };
  EXPECT_EQ(format_of("a", "\xFF"), "Z");
  EXPECT_EQ(format_of("\xC3", "\xA9"), "Z");
  EXPECT_EQ(format_of("\xC3\xA9", std::string(1, '\0')), "U");
}

TEST(ArrowTest, ExportsTheStandardLayoutAndImportsItAgain) {
  for (const std::int64_t count : {0, 1, 1000}) {
    const Table rows = sample_table(9, 0, count);
    ArrowSchema schema{};
    ArrowArray array{};
    export_arrow(batch_of(sample_schema(), rows), &schema, &array);
    const Batch back = import_arrow(&schema, &array);
    EXPECT_EQ(back.schema, sample_schema());
    EXPECT_TRUE(same_rows(table_of(back), rows));
    EXPECT_THAT(refusal([&] { import_arrow(&schema, &array); }), HasSubstr("released"));
  }
}

TEST(ArrowTest, AChildThatIsMovedOutOutlivesItsParent) {
  ArrowSchema schema{};
  ArrowArray array{};
  export_arrow(batch_of({{"s", ColumnType::kString}}, {{"ab"}, {Cell{}}, {"c"}}), &schema, &array);
  EXPECT_STREQ(schema.children[0]->format, "U");
  ArrowArray child = *array.children[0];
  array.children[0]->release = nullptr;
  array.release(&array);
  schema.release(&schema);

  EXPECT_EQ(child.null_count, 1);
  EXPECT_EQ(*static_cast<const std::uint8_t*>(child.buffers[0]), 0b101);
  EXPECT_THAT(std::span(static_cast<const std::int64_t*>(child.buffers[1]), 4),
              ::testing::ElementsAre(0, 2, 2, 3));
  EXPECT_EQ(std::memcmp(child.buffers[2], "abc", 3), 0);
  child.release(&child);
}

TEST(ArrowTest, ImportsOtherWidthsOffsetsAndDictionaries) {
  const std::array<std::int16_t, 5> shorts = {9, 9, 1, 9, 0};
  const std::uint8_t validity = 0b10111;
  Foreign indices("s", 4, {&validity, shorts.data()});
  indices.array.offset = 1;
  EXPECT_TRUE(same_rows(indices.import(1), {{1}, {Cell{}}, {0}}));

  const std::array<std::int32_t, 3> offsets = {0, 2, 5};
  Foreign words("u", 2, {nullptr, offsets.data(), "noyes"});
  indices.schema.dictionary = &words.schema;
  indices.array.dictionary = &words.array;
  EXPECT_TRUE(same_rows(indices.import(1), {{"yes"}, {Cell{}}, {"no"}}));
  EXPECT_THAT(refusal([&] { indices.import(); }), HasSubstr("outside its dictionary"));

  const std::int64_t big = -2000;
  EXPECT_EQ(Foreign("tsn:UTC", 1, {nullptr, &big}).import()[0][0],
            Cell(Quantity{-2000, LogicalType::nanosecond_time()}));
  EXPECT_THAT(refusal([&] { Foreign("L", 1, {nullptr, &big}).import(); }), HasSubstr("too large"));
  EXPECT_THAT(refusal([&] { Foreign("+l", 1, {}).import(); }), HasSubstr("\"c\" has the format"));
}

TEST(ArrowTest, RefusesANameThatItCannotExportWhole) {
  for (const std::string& name : {std::string("a\0b", 3), std::string("caf\xE9")}) {
    ArrowSchema schema;
    ArrowArray array;
    EXPECT_THAT(refusal([&] { export_arrow(Batch(Schema{{name}}), &schema, &array); }),
                HasSubstr("rename"));
  }
}

TEST(ArrowTest, RefusesAViewOutsideItsBuffers) {
  const std::int64_t size = 14;
  const auto import_view = [&](std::int32_t length, std::int32_t buffer, std::int32_t offset) {
    const std::array<std::int32_t, 4> view = {length, 0, buffer, offset};
    return Foreign("vu", 1, {nullptr, view.data(), "-thirteen long", &size}).import();
  };
  EXPECT_TRUE(same_rows(import_view(13, 0, 1), {{"thirteen long"}}));
  EXPECT_THAT(refusal([&] { import_view(14, 0, 1); }), HasSubstr("outside its buffers"));
  EXPECT_THAT(refusal([&] { import_view(13, 1, 0); }), HasSubstr("outside its buffers"));
  EXPECT_THAT(refusal([&] { import_view(-1, 0, 0); }), HasSubstr("negative"));
}

TEST(ArrowTest, ImportsHalfFloats) {
  const std::array<std::uint16_t, 6> halves = {0x3E00, 0xFBFF, 0x0001, 0x0400, 0xFC00, 0x7E00};
  EXPECT_TRUE(same_rows(Foreign("e", 6, {nullptr, halves.data()}).import(),
                        {{1.5}, {-65504.0}, {0x1p-24}, {0x1p-14}, {-HUGE_VAL}, {Cell{}}}));
}

TEST(ArrowTest, IgnoresADictionarysUnusedEntries) {
  const std::array<std::uint64_t, 2> values = {UINT64_MAX, 7};
  const std::array<std::int8_t, 2> places = {0, 1};
  Foreign entries("L", 2, {nullptr, values.data()});
  Foreign indices("c", 2, {nullptr, places.data()});
  indices.schema.dictionary = &entries.schema;
  indices.array.dictionary = &entries.array;
  EXPECT_TRUE(same_rows(indices.import(1), {{7}}));
  EXPECT_THAT(refusal([&] { indices.import(); }), HasSubstr("too large"));
}

}  // namespace
}  // namespace farheap::testing
