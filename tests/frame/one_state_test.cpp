// A query sees one state of its data, or throws.
#include <array>
#include <atomic>
#include <optional>
#include <sstream>
#include <utility>

#include "base/pause_point.hpp"
#include "farheap/csv.hpp"
#include "farheap/group.hpp"
#include "farheap/remote.hpp"
#include "farheap/unique_ptr.hpp"
#include "frame/model.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

class OneStateTest : public SmallHeapTest {
 protected:
  using Accounts = HashMap<std::int64_t, std::int64_t>;
  static constexpr std::int64_t kAccounts = 2000;

  Accounts accounts() { return heap().root<Accounts>("accounts"); }
  /// Each has one cent.
  FrameView open_accounts() {
    Accounts map = accounts();
    for (std::int64_t key = 0; key < kAccounts; ++key) map.put(key, 1);
    return view_of(map, field<std::int64_t>("cents"));
  }
  void pay_each_a_cent() {
    Accounts map = accounts();
    heap().atomically([&](Group& group) {
      for (std::int64_t key = 0; key < kAccounts; ++key) {
        group.update(map, key, [](std::int64_t& cents) { ++cents; });
      }
    });
  }
  static std::int64_t total(const FrameView& rows) {
    return std::get<std::int64_t>(rows.aggregate(col("cents").sum()));
  }
  static PauseAction once_at(std::string point, std::function<void()> action) {
    return {std::move(point),
            [action = std::move(action), done = std::make_shared<std::atomic<bool>>()] {
              if (!done->exchange(true)) action();
            }};
  }
};

TEST_F(OneStateTest, AQueryOfAMapSeesNoPartOfALaterGroup) {
  const FrameView rows = open_accounts();
  const PauseAction midway = once_at("agent.took_page", [&] {
    on_new_thread([&] { pay_each_a_cent(); });
    heap().flush();
  });
  EXPECT_EQ(total(rows), kAccounts);
  EXPECT_EQ(total(rows), 2 * kAccounts);
}

TEST_F(OneStateTest, AQueryKeepsTheKeysThatALaterGroupReplaces) {
  for (const bool is_resident : {true, false}) {
    for (const Placement placement : {Placement::kLocal, Placement::kServers}) {
      open_accounts();
      if (!is_resident) close_heap();
      Accounts map = accounts();
      bool has_replaced = false;
      const PauseAction midway =
          once_at(placement == Placement::kLocal ? "query.scanned" : "agent.took_page", [&] {
            heap().atomically([&](Group& group) {
              for (std::int64_t key = 0; key < 200; ++key)
                group.erase(map, key), group.put(map, ~key, 1000);
            });
            heap().flush();
            has_replaced = true;
          });
      EXPECT_EQ(
          total(view_of(map, field<std::int64_t>("cents")).with_options({.placement = placement})),
          kAccounts);
      EXPECT_TRUE(has_replaced);
      heap().remove_root("accounts");
    }
  }
}

TEST_F(OneStateTest, NoGroupComesBetweenTheSidesOfAJoinOfMaps) {
  const FrameView rows = open_accounts();
  auto rates = heap().root<Accounts>("rates");
  rates.put(0, 1);
  Accounts map = accounts();
  const PauseAction midway = once_at("agent.took_page", [&] {
    heap().atomically(
        [&](Group& group) { group.put(map, 0, 2), group.put(map, 1, 2), group.put(rates, 0, 2); });
    heap().flush();
  });
  EXPECT_EQ(rows.join(view_of(rates, field<std::int64_t>("cents")), {"cents"}).size(), kAccounts);
}

TEST_F(OneStateTest, AQueryThatCannotRememberEnoughThrows) {
  using Large = std::array<char, 20'000>;
  auto map = heap().root<HashMap<std::int64_t, Large>>("large");
  for (std::int64_t key = 0; key < 100; ++key) map.put(key, {});
  const PauseAction midway = once_at("agent.took_page", [&] {
    for (std::int64_t key = 0; key < 100; ++key)
      heap().atomically([&](Group& group) { group.erase(map, key); });
  });
  EXPECT_THROW(total(view_of(map, key_field<std::int64_t>("cents"))), BudgetExceeded);
}

TEST_F(OneStateTest, AGroupDoesNotWaitForAQueryThatWaitsForThePool) {
  for (const char* point : {"container.saving", "agent.took_page"}) {
    const FrameView rows = open_accounts();
    pay_each_a_cent();
    const PauseAction stalled =
        once_at(point, [&] { on_new_thread([&] { EXPECT_NO_THROW(pay_each_a_cent()); }); });
    total(rows);
    EXPECT_EQ(total(rows), 3 * kAccounts) << point;
  }
}

TEST_F(OneStateTest, ACallbackMayWaitForTheHeapsFirstGroup) {
  const FrameView rows = open_accounts();
  bool is_first = true;
  rows.for_each_batch([&](const Batch&) {
    if (std::exchange(is_first, false)) on_new_thread([&] { EXPECT_NO_THROW(pay_each_a_cent()); });
  });
  EXPECT_EQ(total(rows), 2 * kAccounts);
}

TEST_F(OneStateTest, AMapThatGoesDuringAQueryGivesNoPartialTotal) {
  for (const bool removes : {false, true}) {
    const FrameView rows = open_accounts();
    const PauseAction midway = once_at("agent.took_page", [&] {
      removes ? heap().remove_root("accounts") : accounts().clear();
      heap().flush();
    });
    EXPECT_THROW(total(rows), UsageError) << removes;
  }
}

TEST_F(OneStateTest, AVectorThatShrinksDuringAQueryGivesNoRowsThatNobodyWrote) {
  auto prices = heap().root<Vector<std::int64_t>>("prices");
  for (const Placement placement : {Placement::kLocal, Placement::kServers}) {
    prices.resize(1'000'000, 7);
    const FrameView rows = view_of(prices, field<std::int64_t>("price"))
                               .with_options({.placement = placement, .threads = 1});
    const auto query_beside = [&](const std::function<void()>& change) {
      bool is_first = true;
      rows.for_each_batch([&](const Batch& batch) {
        EXPECT_EQ(std::ranges::count(batch["price"].ints, 7), batch.size());
        if (std::exchange(is_first, false)) change();
      });
    };
    query_beside([&] {
      prices.pop_back();
      heap().flush();
    });
    const auto refill = [&] {
      prices.clear();
      heap().flush();
      prices.resize(900'001, 7);
    };
    EXPECT_THROW(query_beside(refill), UsageError);
  }
}

TEST_F(OneStateTest, BothSidesOfASelfJoinHaveTheSameRows) {
  auto frame = heap().temporary<DataFrame>(Schema{{"id", ColumnType::kInt64}});
  auto vector = heap().temporary<Vector<std::int64_t>>();
  const auto add_row = [&] {
    frame.append_row({1});
    vector.push_back(1);
  };
  add_row();
  const PauseAction between("join.took_left_rows", add_row);
  EXPECT_EQ(frame.join(frame, {"id"}).size(), 1);
  const FrameView elements = view_of(vector, field<std::int64_t>("id"));
  EXPECT_EQ(elements.join(elements, {"id"}).size(), 4);
}

TEST_F(OneStateTest, ALoadsCallbackCannotChangeItsFrame) {
  auto frame = heap().temporary<DataFrame>(Schema{{"id", ColumnType::kInt64}});
  frame.append_row({1});
  const auto load_with = [&](const CsvProgressCallback& callback) {
    std::istringstream text("id\n2\n");
    read_csv(frame, text, {.on_progress = callback});
  };
  EXPECT_THROW(load_with([&](const CsvProgress&) { frame.drop_rows_before(1); }), UsageError);
  EXPECT_THROW(load_with([&](const CsvProgress&) { frame.append_row({3}); }), UsageError);
  EXPECT_TRUE(same_rows(table_of(frame), {{1}}));
}

}  // namespace
}  // namespace farheap::testing
