// How much of an Arrow stream an append holds at once.
#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <functional>

#include "base/pause_point.hpp"
#include "farheap/arrow.hpp"
#include "frame/model.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

/// Batches of a dictionary of two notes, and a count. They all share their buffers.
class AppendStreamTest : public SmallHeapTest {
 protected:
  static constexpr std::int32_t kRows = 4000;
  static constexpr std::int32_t kNoteBytes = 4000;

  std::uint64_t append(DataFrame& frame, int batches) {
    batches_left_ = batches;
    ArrowArrayStream stream{&get_schema, &get_next, nullptr, &release<ArrowArrayStream>, this};
    return append_arrow(frame, &stream, {.threads = 2});
  }

  /// 0 picks the empty note, and 1 the long one.
  std::vector<std::int8_t> picks = std::vector<std::int8_t>(kRows);
  std::vector<std::uint64_t> counts = std::vector<std::uint64_t>(kRows);
  std::function<void()> before_batch = [] {};
  std::atomic<int> held_batches{0};

 private:
  template <class Structure>
  static void release(Structure* structure) {
    structure->release = nullptr;
  }
  template <class Structure>
  static AppendStreamTest& of(Structure* structure) {
    return *static_cast<AppendStreamTest*>(structure->private_data);
  }
  static int get_schema(ArrowArrayStream* stream, ArrowSchema* out) {
    *out = {.format = "+s",
            .n_children = 2,
            .children = of(stream).fields_.data(),
            .release = &release<ArrowSchema>};
    return 0;
  }
  static int get_next(ArrowArrayStream* stream, ArrowArray* out) {
    AppendStreamTest& self = of(stream);
    *out = {};
    if (self.batches_left_-- == 0) return 0;
    self.before_batch();
    ++self.held_batches;
    *out = {.length = kRows,
            .n_children = 2,
            .children = self.columns_.data(),
            .release =
                [](ArrowArray* batch) {
                  --of(batch).held_batches;
                  release(batch);
                },
            .private_data = &self};
    return 0;
  }

  int batches_left_ = 0;
  ArrowSchema entry_field_{.format = "u"};
  ArrowSchema note_field_{.format = "c", .name = "note", .dictionary = &entry_field_};
  ArrowSchema count_field_{.format = "L", .name = "count"};
  std::array<ArrowSchema*, 2> fields_{&note_field_, &count_field_};

  std::string text_ = std::string(kNoteBytes, 'x');
  std::array<std::int32_t, 3> offsets_{0, 0, kNoteBytes};
  std::array<const void*, 3> of_entries_{nullptr, offsets_.data(), text_.data()};
  std::array<const void*, 2> of_notes_{nullptr, picks.data()};
  std::array<const void*, 2> of_counts_{nullptr, counts.data()};
  ArrowArray entries_{.length = 2, .n_buffers = 3, .buffers = of_entries_.data()};
  ArrowArray notes_{
      .length = kRows, .n_buffers = 2, .buffers = of_notes_.data(), .dictionary = &entries_};
  ArrowArray counts_{.length = kRows, .n_buffers = 2, .buffers = of_counts_.data()};
  std::array<ArrowArray*, 2> columns_{&notes_, &counts_};
};

TEST_F(AppendStreamTest, ShortFirstRowsDoNotMakeItDecodeTheWholeBatch) {
  std::fill(picks.begin() + 100, picks.end(), 1);
  counts.back() = UINT64_MAX;  // Decoding this throws.
  std::atomic<int> stored_groups{0};
  const PauseAction storing("frame.storing_group", [&] { ++stored_groups; });
  auto frame = heap().temporary<DataFrame>();
  EXPECT_THROW(append(frame, 1), InvalidArgument);
  EXPECT_GT(stored_groups, 0);
}

TEST_F(AppendStreamTest, ABatchIsReleasedBeforeTheNextIsAskedFor) {
  std::uint64_t number = 0;
  before_batch = [&] {
    EXPECT_EQ(held_batches, 0);
    std::ranges::fill(counts, ++number);
  };
  auto frame = heap().temporary<DataFrame>();
  EXPECT_EQ(append(frame, 10), 10U * kRows);
  EXPECT_EQ(frame.aggregate(col("count").sum()), Cell(std::int64_t{55} * kRows));
}

}  // namespace
}  // namespace farheap::testing
