// The query agent by itself: its encodings, its operations' edge cases, and what it refuses.
#include <gmock/gmock.h>

#include <bit>
#include <cmath>

#include "agents/key_table.hpp"
#include "agents/query_agent.hpp"
#include "agents/registry.hpp"
#include "agents/row_group.hpp"
#include "agents/row_order.hpp"
#include "frame/model.hpp"
#include "frame/query/binder.hpp"
#include "frame/query/job.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using agents::Plan;
using ::testing::HasSubstr;

std::vector<agents::EncodedGroup> encode(const Batch& batch) {
  return agents::GroupEncoder().encode_all(agents::borrow(batch.columns));
}

Plan plan_for(const Schema& schema) { return frame::plain_job({.schema = schema}, {}).plan; }

agents::Partial run(const Plan& plan, const std::vector<agents::EncodedGroup>& groups) {
  const auto agent = agents::Registry().start(agents::kQueryAgent, protocol::encode(plan));
  for (const auto& group : groups) agent->feed("key", group.bytes);
  return protocol::decode<agents::Partial>(agent->finish()).value();
}

/// The value of `expr` for each row.
Row evaluate(const Schema& schema, const Table& rows, const Expr& expr) {
  Plan plan = plan_for(schema);
  plan.outputs = {frame::Binder(schema, plan).bind(expr)};
  agents::Columns result = agents::empty_columns(plan.output_types());
  for (const auto& piece : run(plan, encode(batch_of(schema, rows))).pieces) {
    agents::RowGroup(piece.group).append_to(result);
  }
  Row cells;
  for (std::size_t row = 0; row < result[0].size(); ++row) cells.push_back(result[0].at(row));
  return cells;
}

TEST(RowGroupTest, EveryValueComesBackBitForBit) {
  Dice dice(1);
  for (int round = 0; round < 300; ++round) {
    Batch batch({{"i", ColumnType::kInt64}, {"f", ColumnType::kFloat64}});
    const std::uint64_t base = dice.one_in(2) ? dice() : -dice.scaled(40);
    const std::uint64_t step = dice.scaled(63) + 1;
    const std::uint64_t range = dice.scaled(63) + 1;
    const double divisor = std::pow(10, dice.below(9));
    for (std::uint64_t row = dice.scaled(13) + 1; row > 0; --row) {
      const auto value = static_cast<std::int64_t>(base + step * dice.below(range));
      batch.push_back({value, dice.one_in(3000) ? -0.0 : static_cast<double>(value) / divisor});
    }
    Batch back(batch.schema);
    for (const auto& group : encode(batch)) {
      ASSERT_LE(group.bytes.size(), kMaxChunkBytes);
      agents::RowGroup(group.bytes).append_to(back.columns);
    }
    ASSERT_EQ(back["i"].ints, batch["i"].ints);
    const auto bits = std::bit_cast<std::uint64_t, double>;
    ASSERT_TRUE(std::ranges::equal(back["f"].floats, batch["f"].floats, {}, bits, bits));
  }
}

TEST(RowOrderTest, OrdersStringsThatShareLongPrefixesOrEndInZeros) {
  const Schema schema = {{"s", ColumnType::kString}, {"row", ColumnType::kInt64}};
  Dice dice(2);
  Table rows;
  for (std::int64_t row = 0; row < 5000; ++row) {
    std::string text(dice.scaled(7), 'p');
    while (dice.below(4) != 0) text += "\0\xFFp"[dice.below(3)];
    rows.push_back({dice.one_in(50) ? Cell{} : Cell(text), row});
  }
  const Batch batch = batch_of(schema, rows);
  for (const bool descending : {false, true}) {
    Batch result(schema);
    result.columns = agents::RowOrder({{0, descending}, {1}}).sorted(agents::borrow(batch.columns));
    EXPECT_TRUE(same_rows(table_of(result), sorted(rows, {{0, descending}})));
  }
}

// Two keys with one hash are too rare to meet by chance, so this makes some.
TEST(KeyTableTest, TellsApartKeysThatHaveTheSameHash) {
  const auto hashes_of = [](const Batch& keys) {
    std::vector<std::uint64_t> hashes;
    agents::hash_keys(agents::borrow(keys.columns), agents::secret_seed(), hashes);
    return hashes;
  };
  const Field number{"a", ColumnType::kInt64};
  const std::vector<std::uint64_t> firsts = hashes_of(batch_of({number}, {{-1}, {-2}, {-3}}));
  const auto twin = [&](int i) -> Row { return {-1 - i, static_cast<std::int64_t>(firsts[i])}; };
  const Schema schema = {number, {"b", ColumnType::kInt64}};
  const Batch keys = batch_of(schema, {twin(0), twin(1), twin(1), twin(0)});
  ASSERT_THAT(hashes_of(keys), ::testing::Each(hashes_of(keys)[0]));

  agents::KeyTable table(agents::types_of(schema));
  std::vector<std::uint32_t> ids;
  for (int round = 0; round < 2; ++round) {
    table.insert(agents::borrow(keys.columns), ids);
    EXPECT_THAT(ids, ::testing::ElementsAre(0, 1, 1, 0));
  }
  const Batch others = batch_of(schema, {twin(2), twin(1)});
  table.find(agents::borrow(others.columns), ids);
  EXPECT_THAT(ids, ::testing::ElementsAre(agents::KeyTable::kAbsent, 1));
}

TEST(ExprTest, ClockPartsAreExactAtEveryBoundary) {
  namespace chrono = std::chrono;
  Dice dice(4);
  Table rows;
  Row expected;
  for (int i = 0; i < 20'000; ++i) {
    // Times within 2,000 years of 1970 have a path of their own, if a whole group keeps to them.
    const std::uint64_t size =
        i < 15'000 ? dice.below(1U << 30) >> dice.below(30) : dice.scaled(37);
    const auto minutes = static_cast<std::int64_t>(size) * (dice.one_in(2) ? 1 : -1);
    const chrono::minutes whole(dice.one_in(2) ? minutes : minutes / 1440 * 1440);
    const Timestamp time(whole + chrono::microseconds(static_cast<int>(dice.below(3)) - 1));
    const chrono::sys_days day = chrono::floor<chrono::days>(time);
    rows.push_back({time});
    expected.emplace_back((chrono::weekday(day).iso_encoding() - 1) * 1440 +
                          chrono::floor<chrono::minutes>(time - day).count());
  }
  const Expr time = col("t");
  EXPECT_EQ(evaluate({{"t", ColumnType::kTimestamp}}, rows,
                     (time.weekday() * 24 + time.hour()) * 60 + time.minute()),
            expected);
}

TEST(ExprTest, DatesAreRightAtTheEndsOfTime) {
  const Expr time = col("t");
  EXPECT_EQ(evaluate({{"t", ColumnType::kTimestamp}}, {{Timestamp::max()}, {Timestamp::min()}},
                     time.year().abs() * 10'000 + time.month() * 100 + time.day()),
            (Row{2'942'470'110, 2'903'081'221}));
}

TEST(ExprTest, LogicIsThreeValued) {
  const Schema schema = {{"a", ColumnType::kBool}, {"b", ColumnType::kBool}};
  const Table rows = {{true, {}}, {false, {}}, {{}, true}, {{}, false}, {{}, {}}, {true, false}};
  EXPECT_EQ(evaluate(schema, rows, col("a") && col("b")), (Row{{}, false, {}, false, {}, false}));
  EXPECT_EQ(evaluate(schema, rows, col("a") || col("b")), (Row{true, {}, true, {}, {}, true}));
  EXPECT_EQ(evaluate(schema, rows, !col("a")), (Row{false, true, {}, {}, {}, false}));
  EXPECT_EQ(evaluate(schema, rows, if_else(col("a"), 1, 0.5)), (Row{1.0, 0.5, 0.5, 0.5, 0.5, 1.0}));
}

TEST(ExprTest, ArithmeticNeverTraps) {
  const Schema schema = {{"a", ColumnType::kInt64}, {"b", ColumnType::kInt64}};
  const Table rows = {{INT64_MIN, -1}, {-7, 2}, {7, 0}, {0, 0}};
  EXPECT_EQ(evaluate(schema, rows, col("a") % col("b")), (Row{0, 1, {}, {}}));
  EXPECT_EQ(evaluate(schema, rows, (col("a") + col("b")).wrapping()), (Row{INT64_MAX, -5, 7, 0}));
  EXPECT_EQ(evaluate(schema, rows, col("a") / col("b")), (Row{0x1p63, -3.5, INFINITY, {}}));
  const Expr whole = (col("a") / col("b")).to_int();
  EXPECT_EQ(evaluate(schema, {rows[1], rows[3]}, whole), (Row{-3, {}}));
  EXPECT_THROW(evaluate(schema, {rows[0]}, whole), InvalidArgument);
  EXPECT_THROW(evaluate(schema, {rows[2]}, whole), InvalidArgument);
  EXPECT_EQ(evaluate(schema, rows, col("a") != col("b")), (Row{true, true, true, false}));
}

TEST(ExprTest, MistakesAreNamed) {
  const auto mistake = [](const Expr& expr) {
    return refusal([&] { evaluate(sample_schema(), {}, expr); });
  };
  EXPECT_THAT(mistake(col("cost")), HasSubstr("no column \"cost\"; the columns are: \"id\""));
  EXPECT_THAT(mistake(col("note") + 1), HasSubstr("+ does not apply to string and int64"));
  EXPECT_THAT(mistake(col("price").hour()), HasSubstr("hour does not apply to float64"));
  EXPECT_THAT(mistake(col("time") > "31/1/2019"), HasSubstr("is not a timestamp"));
  EXPECT_EQ(
      evaluate(sample_schema(), {{1, {}, {}, {}, "far heap", {}, {}}}, col("note").contains("r h")),
      Row{true});
}

TEST(QueryAgentTest, DeclinesObjectsOnceItsResultIsFull) {
  const auto groups = encode(batch_of(sample_schema(), sample_table(1, 0, 6000)));
  Plan plan = plan_for(sample_schema());
  plan.max_result_bytes = 1;
  const agents::Partial partial = run(plan, groups);
  EXPECT_EQ(partial.objects_read, 1);
  EXPECT_EQ(partial.declined.size(), groups.size() - 1);
}

TEST(QueryAgentTest, DamagedPlansAndObjectsAreRefusedOrHarmless) {
  const Schema& schema = sample_schema();
  const std::string group = encode(batch_of(schema, sample_table(1, 0, 40)))[0].bytes;
  Plan plan = plan_for(schema);
  frame::Binder(schema, plan).add_filter(col("price") * 2 > col("kind") || col("note") < "m");
  const std::array<decltype(plan.reduction), 3> reductions = {
      agents::Select{}, agents::GroupBy{{agents::Fold::kMin, agents::Fold::kCount}},
      agents::TopK{3, {{kNote}}}};
  const agents::Registry registry;
  Dice dice(3);
  int refused = 0;
  for (int round = 0; round < 20'000; ++round) {
    plan.reduction = reductions[dice.below(reductions.size())];
    std::array<std::string, 2> inputs = {protocol::encode(plan), group};
    std::string& damaged = inputs[dice.below(2)];
    damaged[dice.below(damaged.size())] = static_cast<char>(dice.scaled(8));
    if (dice.one_in(20)) damaged.resize(dice.below(damaged.size()));
    try {
      const auto agent = registry.start(agents::kQueryAgent, inputs[0]);
      agent->feed(std::string(8, '\0'), inputs[1]);
      EXPECT_TRUE(protocol::decode<agents::Partial>(agent->finish()));
    } catch (const InvalidArgument&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 1000);
}

TEST(RegistryTest, NamesWhatIsWrongWithAPlugIn) {
  agents::Registry registry;
  EXPECT_THAT(refusal([&] { registry.load_plugin("none.so"); }), HasSubstr("cannot load"));
  registry.load_plugin(FARHEAP_GREP_PLUGIN);
  EXPECT_THAT(registry.names(), ::testing::ElementsAre("grep", "query", "slice"));
  EXPECT_THAT(refusal([&] { registry.load_plugin(FARHEAP_GREP_PLUGIN); }), HasSubstr("already"));
}

TEST(OldServersAgent, APlanRefusesTheNullThatAnOldServerMakesOfAnOverflow) {
  const Schema schema{{"number", ColumnType::kFloat64}, {"as_of_old", ColumnType::kInt64}};
  Plan plan = plan_for(schema);
  const agents::Instruction old_result = plan.program.at(plan.outputs.at(1));
  plan.outputs = {frame::Binder(schema, plan).bind(col("number").to_int())};
  *std::ranges::find(plan.program, agents::Op::kToInt, &agents::Instruction::op) = old_result;
  EXPECT_NO_THROW(run(plan, encode(batch_of(schema, {{5.5, 5}, {Cell(), Cell()}}))));
  EXPECT_THROW(run(plan, encode(batch_of(schema, {{5.5, 5}, {1e19, Cell()}}))), InvalidArgument);
}

}  // namespace
}  // namespace farheap::testing
