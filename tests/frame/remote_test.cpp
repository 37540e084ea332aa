// Agents on a real pool: over vectors and maps, from a plug-in, and while things fail.
#include "farheap/remote.hpp"

#include <gmock/gmock.h>

#include <cmath>
#include <cstdlib>

#include "agent_plugin/grep_agent.hpp"
#include "base/pause_point.hpp"
#include "frame/model.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using cluster::NodeKind;
using ::testing::HasSubstr;
using RemoteTest = SmallHeapTest;

struct Order {
  std::uint64_t id = 0;
  std::int16_t store = 0;
  std::array<char, 6> code{};
  float price = 0;
  std::array<char, 44> padding{};
};

Order make_order(std::uint64_t id, float extra = 0) {
  return {id,
          static_cast<std::int16_t>(id * 7 % 11 - 5),
          {"abc"[id % 3], id % 2 == 0 ? 'x' : '\0'},
          id % 13 == 0 ? NAN : static_cast<float>(id * 31 % 1009) / 4 + extra};
}

Row row_of(const Order& order) {
  return {static_cast<std::int64_t>(order.id), order.store, std::string(order.code.data()),
          std::isnan(order.price) ? Cell{} : Cell(order.price)};
}

template <class Container>
FrameView view_of_orders(const Container& orders) {
  return view_of(orders, field("id", &Order::id), field("store", &Order::store),
                 field("code", &Order::code), field("price", &Order::price));
}

void expect_every_query_matches(const FrameView& orders, const Table& model) {
  const Table dear = filtered(model, [](const Row& row) { return row[3] > Cell(250.0); });
  const Table ranked = sorted(model, {{3, true}, {0}});
  for (const Placement placement : {Placement::kServers, Placement::kAuto, Placement::kLocal}) {
    const FrameView view = orders.with_options({placement});
    EXPECT_EQ(view.size(), model.size());
    EXPECT_TRUE(same_rows_in_any_order(table_of(view.filter(col("price") > 250)), dear));
    EXPECT_TRUE(
        same_rows(table_of(view.aggregate(all_aggregates("price"))), grouped(model, {}, 3)));
    EXPECT_TRUE(
        same_rows_in_any_order(table_of(view.group_by({"store", "code"}, all_aggregates("price"))),
                               grouped(model, {1, 2}, 3)));
    EXPECT_EQ(view.select({"id"}).distinct().size(), model.size());
    EXPECT_TRUE(same_rows(table_of(view.top_k(7, {descending("price"), "id"})),
                          {ranked.begin(), ranked.begin() + 7}));
  }
}

TEST_F(RemoteTest, QueriesAVectorIncludingItsUnsavedWrites) {
  auto orders = heap().root<Vector<Order>>("orders");
  Table model;
  for (std::uint64_t id = 0; id < 150'001; ++id) {
    orders.push_back(make_order(id));
    model.push_back(row_of(make_order(id)));
  }
  const FrameView view = view_of_orders(orders);
  heap().flush();
  for (std::uint64_t id = 1; id < model.size(); id += 9001) {
    orders[id] = make_order(id, 1000);
    model[id] = row_of(make_order(id, 1000));
  }
  orders.pop_back();
  model.pop_back();
  expect_every_query_matches(view, model);
  const std::array<std::uint64_t, 3> rows = {149'999, 1, 70'000};
  EXPECT_TRUE(same_rows(table_of(view.with_options({Placement::kServers}).gather(rows)),
                        {model[149'999], model[1], model[70'000]}));
}

TEST_F(RemoteTest, QueriesAMapIncludingItsUnsavedWritesAndErasures) {
  auto orders = heap().root<HashMap<std::uint64_t, Order>>("orders");
  for (std::uint64_t id = 0; id < 40'000; ++id) orders.put(~id, make_order(id, 5000));
  heap().flush();
  Table model;
  for (std::uint64_t id = 0; id < 40'000; ++id) {
    id % 10 == 0 ? orders.discard(~id) : orders.put(~id, make_order(id));
    if (id % 10 != 0) model.push_back(row_of(make_order(id)));
  }
  expect_every_query_matches(view_of_orders(orders), model);

  const auto key = key_field<std::uint64_t>("key");
  EXPECT_THAT(refusal([&] { view_of(orders, key).aggregate(col("key").max()); }),
              HasSubstr("wrapping()"));
  EXPECT_EQ(view_of(orders, key.wrapping()).aggregate(col("key").max()), Cell(-2));
}

TEST_F(RemoteTest, ReadsStringsAndPartsOfLargeObjectsWithoutFetchingThem) {
  auto files = heap().root<HashMap<std::string, std::string>>("files");
  const std::string large = pattern(1, 1'500'000);
  files.put("large", large);
  files.put("empty", "");
  EXPECT_EQ(read_part(files, "large", 5, 3), large.substr(5, 3));
  files.ref("large").evict();
  EXPECT_EQ(read_part(files, "large", 1'000'000, 100), large.substr(1'000'000, 100));
  EXPECT_EQ(read_part(files, "large", 1'499'990, UINT64_MAX), large.substr(1'499'990));
  EXPECT_EQ(read_part(files, "large", UINT64_MAX, 1), "");
  EXPECT_EQ(read_part(files, "absent", 0, 1), std::nullopt);
  EXPECT_FALSE(files.ref("large").is_local());

  const FrameView sizes = view_of(files, key_field<std::string>("name"), field<std::string>("size"))
                              .with_column("size", col("size").length());
  EXPECT_TRUE(same_rows(table_of(sizes.sort({"name"})), {{"empty", 0}, {"large", 1'500'000}}));

  auto words = heap().root<Vector<std::string>>("words");
  for (const char* word : {"far", "", "heap", "farther"}) words.push_back(word);
  const FrameView far =
      view_of(words, field<std::string>("word")).filter(col("word").starts_with("far"));
  EXPECT_TRUE(
      same_rows(table_of(far.with_column("at", row_number())), {{"far", 0}, {"farther", 3}}));
}

TEST_F(RemoteTest, RunsAPlugInOnServersAndOnResidentObjects) {
  const AgentCall grep{"grep", "needle"};
  std::vector<std::string> found;
  const auto merge = [&](std::string_view result) { example::GrepAgent::merge(result, found); };
  EXPECT_THAT(refusal([&] { call_agent(heap().objects(), grep, merge); }), HasSubstr("no agent"));
  close_heap();

  start_pool({.server = {.flags = {"--plugin=" FARHEAP_GREP_PLUGIN}}});
  const ObjectSpace space = heap().temporary_space();
  const std::vector<std::string> keys = {"remote", "resident", "hay", "absent"};
  for (const std::string& key : std::span(keys).first(3)) {
    space.put(key, key == "remote" ? "a needle" : "hay");
    space.evict(key);
  }
  space.put("resident", "an unsaved needle");
  call_agent(space, grep, keys, example::GrepAgent::start, merge);
  EXPECT_THAT(found, ::testing::UnorderedElementsAre("remote", "resident"));
  EXPECT_THAT(refusal([&] { call_agent(space, {"grep", ""}, merge); }), HasSubstr("grep needs"));
  EXPECT_EQ(std::system("'" FARHEAP_GREP_EXAMPLE "' | grep -qx 'letter 617 asks for a refund'"), 0);
}

TEST_F(RemoteTest, UsesAgentsByItselfOnlyWhereTheyMoveLess) {
  auto numbers = heap().root<Vector<std::int64_t>>("numbers");
  constexpr std::int64_t kCount = 6'000'000;
  Dice dice(1);
  for (std::int64_t i = 0; i < kCount; ++i) numbers.push_back(static_cast<std::int64_t>(dice()));
  heap().flush();
  const FrameView view = view_of(numbers, field<std::int64_t>("n"));
  const auto chunks_fetched = [&](const std::function<void()>& query) {
    const std::uint64_t before = heap().stats().total.misses;
    query();
    return heap().stats().total.misses - before;
  };
  EXPECT_LT(chunks_fetched([&] { view.filter(col("n") > 0).aggregate(col("n").max()); }), 10);
  EXPECT_LT(chunks_fetched([&] { view.filter(col("n") > 0).aggregate((col("n") % 9).sum()); }), 10);
  EXPECT_LT(chunks_fetched([&] { view.filter(col("n") % 1000 == 0).to_batch(); }), 10);
  EXPECT_GT(chunks_fetched([&] { view.filter(col("n") != 0).for_each_batch([](auto&) {}); }), 500);
}

TEST_F(RemoteTest, MovesOnlyTheColumnsThatItReadsWhenAQueryReducesNothing) {
  const Table rows = sample_table(11, 0, 150'000);
  heap().root<DataFrame>("frame").append(batch_of(sample_schema(), rows));
  const auto received = [&](Placement placement) {
    close_heap();
    const auto frame = heap().root<DataFrame>("frame");
    const std::uint64_t before = heap().stats().bytes_received;
    const Batch groups =
        frame.with_options({placement, 2, std::size_t{4} << 20})
            .with_column("row", row_number())
            .group_by({"row"}, {{"id", col("id").min()}})
            .aggregate({{"rows", count_rows()}, {"same", (col("row") == col("id")).sum()}});
    EXPECT_EQ(groups.row(0), (Row{150'000, 150'000}));
    return heap().stats().bytes_received - before;
  };
  EXPECT_LT(received(Placement::kAuto), received(Placement::kLocal) / 3);
}

// Hazard 16. The server stops first, so that it certainly dies with requests unanswered.
TEST_F(RemoteTest, AServerKilledDuringAnAgentCallChangesNoResult) {
  start_pool({.servers = 4});
  auto frame = heap().root<DataFrame>("frame");
  auto orders = heap().root<HashMap<std::uint64_t, Order>>("orders");
  const Table rows = sample_table(10, 0, 120'000);
  frame.append(batch_of(sample_schema(), rows));
  Table model;
  for (std::uint64_t id = 0; id < 20'000; ++id) {
    orders.put(id, make_order(id));
    model.push_back(row_of(make_order(id)));
  }
  const Table by_kind = grouped(rows, {kKind}, kPrice);
  const auto check_frame = [&] {
    const FrameView remote = frame.with_options({Placement::kServers});
    EXPECT_TRUE(same_rows_in_any_order(table_of(remote.group_by({"kind"}, all_aggregates("price"))),
                                       by_kind));
  };
  const auto check_map = [&] {
    EXPECT_TRUE(same_rows(table_of(view_of_orders(orders).aggregate(all_aggregates("price"))),
                          grouped(model, {}, 3)));
  };
  const auto kill_during = [&](std::size_t server, const std::function<void()>& check) {
    PauseGate replied("agent.replied");
    std::jthread query(check);
    replied.wait_until_reached();
    pool().pause(NodeKind::kServer, server);
    replied.release();
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    pool().kill(NodeKind::kServer, server);
    query.join();
    // These overlap the failover and the repair.
    check_frame();
    check_map();
    pool().wait_until_healthy();
  };
  kill_during(0, check_frame);  // Its writes are still being saved.
  kill_during(1, check_map);
}

}  // namespace
}  // namespace farheap::testing
