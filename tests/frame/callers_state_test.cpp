// Queries beside what their caller has set or does: floating-point modes, and forks.
#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cfenv>
#include <limits>
#include <sstream>

#include "farheap/csv.hpp"
#include "frame/model.hpp"
#include "frame/query/parallel.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using CallersStateTest = SmallHeapTest;

TEST_F(CallersStateTest, ARoundingModeChangesNoAnswer) {
  const absl::Cleanup reset = [] { std::fesetround(FE_TONEAREST); };
  Batch rows(Schema{{"time", ColumnType::kTimestamp}, {"price", ColumnType::kFloat64}});
  for (int i = 0; i < 1000; ++i) {
    rows.push_back({Timestamp(std::chrono::seconds(1'700'000'000 + i)), 0.3});
  }
  auto written_before = heap().temporary<DataFrame>();
  written_before.append(rows);
  for (const int mode : {FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO}) {
    std::fesetround(mode);
    auto written_now = heap().temporary<DataFrame>();
    written_now.append(rows);
    for (const DataFrame* frame : {&written_before, &written_now}) {
      const FrameView view = frame->with_column("time", col("time").hour());
      EXPECT_EQ(view.head(1).row(0), (Row{22, 0.3}));
      EXPECT_EQ(view.distinct().sort({"price"}).to_batch().row(0), (Row{22, 0.3}));
      EXPECT_EQ(view.filter(col("price") == 0.3).size(), 1000U);
      view.for_each_batch([&](const Batch& batch) {
        EXPECT_EQ(batch.row(0), (Row{22, 0.3}));
        EXPECT_EQ(std::fegetround(), mode);
      });
      std::ostringstream text;
      write_csv(view, text);
      EXPECT_THAT(text.str(), ::testing::HasSubstr("22,0.3\n"));
    }
    EXPECT_EQ(std::fegetround(), mode);
  }
}

// A flag that is raised is a trap in a program that has enabled it.
TEST_F(CallersStateTest, NoFloatingPointExceptionReachesTheCaller) {
  auto frame = heap().temporary<DataFrame>(Schema{{"x", ColumnType::kFloat64}});
  std::feclearexcept(FE_ALL_EXCEPT);
  frame.append_row({std::numeric_limits<double>::max()});
  frame.with_column("x", col("x") * col("x") / 0.0).to_batch();
  EXPECT_EQ(std::fetestexcept(FE_OVERFLOW | FE_INVALID | FE_DIVBYZERO), 0);
}

TEST_F(CallersStateTest, AChildThatReturnsFromACallbackIsThrownForked) {
  pid_t child = -1;
  int status = -1;
  try {
    frame::run_ordered(100, 3, [&](unsigned /*thread*/, std::uint64_t item) -> frame::Delivery {
      if (item != 0) return nullptr;
      return [&] {
        child = fork();
        child == 0 ? void(alarm(60)) : void(waitpid(child, &status, 0));
      };
    });
  } catch (const Forked&) {
    _exit(0);
  }
  if (child == 0) _exit(1);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace farheap::testing
