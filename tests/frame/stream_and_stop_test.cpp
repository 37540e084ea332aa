// Arrow streams, and queries that are stopped.
#include <gmock/gmock.h>

#include <stop_token>

#include "base/pause_point.hpp"
#include "farheap/arrow.hpp"
#include "frame/arrow/arrow_owner.hpp"
#include "frame/model.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using ::testing::HasSubstr;

class StreamAndStopTest : public SmallHeapTest {
 protected:
  DataFrame load() {
    auto frame = heap().root<DataFrame>("rows");
    frame.append(batch_of(sample_schema(), rows));
    return frame;
  }
  static FrameView with_bytes(const FrameView& sample) {
    return sample.with_column("note", col("note").to_binary());
  }
  static frame::ArrowOwner<ArrowArrayStream> stream_of(const FrameView& view) {
    frame::ArrowOwner<ArrowArrayStream> stream;
    export_arrow(view, stream.get());
    return stream;
  }

  Table rows = sample_table(5, 0, 60'000);
  std::stop_source stop;
  QueryOptions stoppable{.stop = {.token = stop.get_token()}};
};

TEST_F(StreamAndStopTest, AStreamHasTheRowsThatItBeganWith) {
  DataFrame source = load();
  auto stream = stream_of(with_bytes(source));
  source.append_row(rows.front());
  auto copy = heap().temporary<DataFrame>();
  EXPECT_EQ(append_arrow(copy, stream.get()), rows.size());
  EXPECT_FALSE(stream.is_live());
  EXPECT_TRUE(same_rows(table_of(copy), rows));
}

TEST_F(StreamAndStopTest, AStreamMayBeReleasedAtAnyPoint) {
  const DataFrame source = load();
  for (int batches = 0; batches < 3; ++batches) {
    auto stream = stream_of(with_bytes(source));
    for (int i = 0; i < batches; ++i) {
      frame::ArrowOwner<ArrowArray> batch;
      ASSERT_EQ(stream.get()->get_next(stream.get(), batch.get()), 0);
      EXPECT_TRUE(batch.is_live());
    }
  }
}

TEST_F(StreamAndStopTest, AStreamGivesBytesOnlyAsBinary) {
  auto bytes = heap().temporary<DataFrame>(Schema{{"raw", ColumnType::kString}});
  bytes.append_row({"\xFF"});
  auto copy = heap().temporary<DataFrame>();
  EXPECT_THAT(refusal([&] { append_arrow(copy, stream_of(bytes).get()); }), HasSubstr("\"raw\""));
  append_arrow(copy, stream_of(bytes.with_column("raw", col("raw").to_binary())).get());
  EXPECT_EQ(type_name(copy.schema().front()), "binary");
  EXPECT_TRUE(same_rows(table_of(copy), {{"\xFF"}}));
}

TEST_F(StreamAndStopTest, AScanStopsBetweenBatches) {
  stoppable.threads = 1;
  std::size_t seen = 0;
  EXPECT_THROW(load().with_options(stoppable).for_each_batch([&](const Batch& batch) {
    seen += batch.size();
    stop.request_stop();
  }),
               Cancelled);
  EXPECT_LT(seen, rows.size());
}

TEST_F(StreamAndStopTest, AStoppedAppendOrJoinChangesNothing) {
  DataFrame source = load();
  const DataFrame pairs = source.join(source.select({"id"}), {"id"});
  {
    const PauseAction in_the_middle("frame.storing_group", [&] { stop.request_stop(); });
    EXPECT_THROW(pairs.with_options(stoppable).to_batch(), Cancelled);
    stop = {};
    stoppable.stop.token = stop.get_token();
    EXPECT_THROW(source.append(source.with_options(stoppable)), Cancelled);
  }
  EXPECT_TRUE(same_rows(table_of(source), rows));
  EXPECT_TRUE(same_rows_in_any_order(table_of(pairs), rows));
}

TEST_F(StreamAndStopTest, ADeadlineEndsAQuery) {
  const FrameView late =
      load().with_options({.stop = {.deadline = std::chrono::steady_clock::now()}});
  EXPECT_THROW(late.aggregate(col("price").sum()), DeadlinePassed);
  EXPECT_THROW(late.sort({"price"}), DeadlinePassed);
  EXPECT_EQ(late.with_options({}).aggregate(count_rows()), Cell(std::ssize(rows)));
}

}  // namespace
}  // namespace farheap::testing
