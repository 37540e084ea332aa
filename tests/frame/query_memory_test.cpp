// What large expressions take in memory, and that they give the same rows a slice at a time.
#include <gmock/gmock.h>
#include <malloc.h>

#include "agents/query_agent.hpp"
#include "agents/row_group.hpp"
#include "frame/model.hpp"
#include "frame/query/binder.hpp"
#include "frame/query/job.hpp"

namespace farheap::testing {
namespace {

/// One full row group, whose notes repeat and decode to nearly as much as a group may.
class QueryMemoryTest : public ::testing::Test {
 protected:
  static constexpr std::int64_t kRows = agents::kMaxGroupRows;
  static constexpr std::int64_t kCodes = 60;

  QueryMemoryTest() {
    Table rows;
    for (std::int64_t row = 0; row < kRows; ++row) rows.push_back({row % kCodes, note(row)});
    const Batch batch = batch_of(schema_, rows);
    group_ = agents::GroupEncoder(kRows).encode_all(agents::borrow(batch.columns)).at(0).bytes;
  }

  static Cell note(std::int64_t row) {
    return row % 7 == 0 ? Cell{} : Cell(std::string(100, static_cast<char>('a' + row % 3)));
  }
  static std::string message(std::int64_t code) { return std::to_string(code).append(2000, '.'); }
  /// It stays the same under a sanitizer, which has its own allocator.
  static std::size_t allocated_bytes() {
    const auto now = ::mallinfo2();
    return now.uordblks + now.hblkhd;
  }

  agents::Plan plan_of(const Expr& output, const Expr& filter = col("code") >= 0) {
    agents::Plan plan = frame::plain_job({.schema = schema_}, {}).plan;
    frame::Binder binder(schema_, plan);
    binder.add_filter(filter);
    plan.outputs = {binder.bind(output)};
    return plan;
  }

  /// The plan's one output. The agent must hold little beside that.
  Row run(const agents::Plan& plan) {
    const std::size_t before = allocated_bytes();
    const std::unique_ptr<Agent> agent = agents::start_local_query(plan);
    agent->feed("", group_);
    EXPECT_LT(allocated_bytes(), before + 2 * agent->result_bytes() + (std::size_t{3} << 20));
    agents::Columns result = agents::empty_columns(plan.output_types());
    const auto partial = protocol::decode<agents::Partial>(agent->finish()).value();
    for (const auto& piece : partial.pieces) agents::RowGroup(piece.group).append_to(result);
    Row cells;
    for (std::size_t row = 0; row < result[0].size(); ++row) cells.push_back(result[0].at(row));
    return cells;
  }

  template <class CellOf>
  static Row every_row(CellOf cell_of) {
    Row cells;
    for (std::int64_t row = 0; row < kRows; ++row) cells.emplace_back(cell_of(row));
    return cells;
  }

 private:
  Schema schema_ = {{"code", ColumnType::kInt64}, {"note", ColumnType::kString}};
  std::string group_;
};

TEST_F(QueryMemoryTest, ManyNumericSteps) {
  Expr rate = 0.0;
  for (int code = 0; code < 190; ++code) rate = if_else(col("code") == code, code + 0.5, rate);
  EXPECT_EQ(run(plan_of(rate)),
            every_row([](std::int64_t row) { return static_cast<double>(row % kCodes) + 0.5; }));
}

TEST_F(QueryMemoryTest, ManyChoicesAmongLongConstantsAndAColumn) {
  Expr text = col("note");
  for (int code = 0; code < 50; ++code) text = if_else(col("code") == code, message(code), text);
  EXPECT_TRUE(run(plan_of(text)) == every_row([](std::int64_t row) {
                return row % kCodes < 50 ? Cell(message(row % kCodes)) : note(row);
              }));
  EXPECT_EQ(run(plan_of(text.fill_null("none").length())), every_row([](std::int64_t row) {
              if (row % kCodes < 50) return std::ssize(message(row % kCodes));
              return row % 7 == 0 ? 4L : 100L;
            }));
}

TEST_F(QueryMemoryTest, ALongList) {
  std::vector<Cell> even;
  for (std::int64_t code = 0; code < 200'000; code += 2) even.emplace_back(code);
  EXPECT_EQ(run(plan_of(col("code").is_in(even))),
            every_row([](std::int64_t row) { return row % kCodes % 2 == 0; }));
  EXPECT_EQ(run(plan_of(col("code").is_in({-0.0, 0.5, 1.0, 1.0, 1e9}))),
            every_row([](std::int64_t row) { return row % kCodes < 2; }));
}

TEST_F(QueryMemoryTest, AComparisonWithALongConstant) {
  const std::string bound(4000, 'b');
  EXPECT_EQ(run(plan_of(col("note") >= bound)),
            every_row([](std::int64_t row) { return row % 7 == 0 ? Cell{} : Cell(row % 3 == 2); }));
  EXPECT_EQ(run(plan_of(Expr(bound) > "a")), Row(kRows, true));
}

TEST_F(QueryMemoryTest, ListedRowsAndFiltersHoldAcrossSlices) {
  Expr number = row_number();
  for (int step = 1; step <= 90; ++step) number = number + step - step;
  agents::Plan plan = plan_of(number, col("code") != 1);
  plan.rows = {0, 1, 2, 700, 701, 1201, 4095};
  EXPECT_EQ(run(plan), (Row{0, 2, 700, 701, 4095}));
}

}  // namespace
}  // namespace farheap::testing
