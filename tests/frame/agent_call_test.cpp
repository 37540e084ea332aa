// Agent calls on a real pool that end a server, give large results, or have odd inputs.
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <filesystem>
#include <future>
#include <numeric>
#include <set>

#include "base/random_id.hpp"
#include "farheap/remote.hpp"
#include "frame/model.hpp"
#include "support/small_heap.hpp"
#include "unruly_plugin/echo_agent.hpp"

namespace farheap::testing {
namespace {

class AgentCallTest : public SmallHeapTest {
 protected:
  static constexpr std::size_t kServers = 4;

  cluster::ClusterOptions pool_options() const override {
    return {.servers = kServers, .server = {.flags = {"--plugin=" FARHEAP_UNRULY_PLUGIN}}};
  }

  /// Stores 200 objects and the fatal one, and leaves none resident.
  std::vector<std::string> store(std::size_t value_bytes) {
    std::vector<std::string> keys = {"fatal"};
    for (int i = 0; i < 200; ++i) keys.push_back(std::to_string(i));
    for (const std::string& key : keys) map().put(key, std::string(value_bytes, 'v'));
    close_heap();
    return keys;
  }
  HashMap<std::string, std::string> map() {
    return heap().root<HashMap<std::string, std::string>>("map");
  }
  /// The size of each partial result.
  std::vector<std::size_t> call(const std::string& agent, const std::vector<std::string>& keys) {
    std::vector<std::size_t> sizes;
    call_agent(map().space(), {agent, ""}, keys, EchoAgent::start,
               [&](std::string_view result) { sizes.push_back(result.size()); });
    return sizes;
  }
  static std::size_t size_of_results(const ObjectSpace& space, const AgentCall& call) {
    std::size_t bytes = 0;
    call_agent(space, call, [&](std::string_view result) { bytes += result.size(); });
    return bytes;
  }
  static std::size_t total(const std::vector<std::size_t>& sizes) {
    return std::accumulate(sizes.begin(), sizes.end(), std::size_t{0});
  }
  /// Once the pool has repaired what they held.
  void expect_dead_servers(std::size_t dead) {
    const auto status = pool().wait_until([&](const cluster::ClusterStatus& now) {
      return now.healthy && now.servers_up <= kServers - dead;
    });
    EXPECT_EQ(status.servers_up, kServers - dead);
  }
  void expect_all_stored(const std::vector<std::string>& keys) {
    close_heap();
    for (const std::string& key : keys) ASSERT_EQ(map().get(key), "v");
  }
};

TEST_F(AgentCallTest, ACallThatEndsAServerIsFinishedInTheProgram) {
  const std::vector<std::string> keys = store(1);
  EXPECT_EQ(total(call("fatal", keys)), keys.size());
  expect_dead_servers(1);
  expect_all_stored(keys);
}

TEST_F(AgentCallTest, ACallThatOnlyServersCanRunWaitsForTheRepairAndIsRepeatedOnce) {
  const std::vector<std::string> keys = store(1);
  EXPECT_THROW(call_agent(map().space(), {"fatal", ""}, [](std::string_view) {}), Unavailable);
  expect_dead_servers(2);
  expect_all_stored(keys);
}

TEST_F(AgentCallTest, APlugInThatCrashesEndsNoServerAndFailsNoOtherCall) {
  const std::vector<std::string> keys = store(1);
  const auto space = map().space();
  auto others = std::async(std::launch::async, [&] {
    for (int i = 0; i < 5; ++i) {
      std::size_t bytes = 0;
      call_agent(space, {"echo", ""}, [&](std::string_view result) { bytes += result.size(); });
      EXPECT_EQ(bytes, keys.size());
    }
  });
  for (const char* where : {"start", "feed", "finish"}) {
    EXPECT_THAT([&] { call_agent(space, {"crash", where}, [](std::string_view) {}); },
                ::testing::ThrowsMessage<InvalidArgument>(::testing::HasSubstr("crashed")));
  }
  others.get();
  EXPECT_EQ(total(call("echo", keys)), keys.size());
  expect_dead_servers(0);
}

TEST_F(AgentCallTest, APlugInThatHangsHoldsUpNoOtherRequest) {
  start_pool({.servers = 2, .server = {.flags = {"--plugin=" FARHEAP_UNRULY_PLUGIN}}});
  const std::vector<std::string> keys = store(1);
  Heap other = Heap::open("other");
  const ObjectSpace others = other.temporary_space();
  for (const std::string& key : keys) others.put(key, "v");
  other.flush();

  const std::string file = ::testing::TempDir() + "hung-" + std::to_string(random_id());
  const ObjectSpace space = map().space();
  auto hung =
      std::async(std::launch::async, [&] { return size_of_results(space, {"hang", file}); });
  while (!std::filesystem::exists(file)) {
    ASSERT_EQ(hung.wait_for(std::chrono::milliseconds(1)), std::future_status::timeout);
  }
  EXPECT_EQ(read_part(space, "fatal", 0, 1), "v");
  EXPECT_EQ(size_of_results(others, {"echo", ""}), keys.size());
  map().put("new", "");
  heap().flush();
  std::filesystem::remove(file);
  EXPECT_EQ(hung.get(), keys.size());
}

TEST_F(AgentCallTest, APlugInsPageHasFewObjectsHoweverSmallTheyAre) {
  cluster::ClusterOptions options = pool_options();
  options.coordinator_flags = {"--shards=1"};
  start_pool(options);
  const ObjectSpace space = heap().temporary_space();
  for (int key = 0; key < 5000; ++key) space.put(std::to_string(key), "v");
  std::vector<std::size_t> sizes;
  call_agent(space, {"echo", ""}, [&](std::string_view result) { sizes.push_back(result.size()); });
  EXPECT_EQ(total(sizes), 5000U);
  EXPECT_THAT(sizes, ::testing::Each(::testing::Le(2100U)));
}

TEST_F(AgentCallTest, APlugInsProcessIsTheFirstToBeEndedForMemory) {
  store(1);
  std::set<std::string> scores;
  call_agent(map().space(), {"oom-score", ""},
             [&](std::string_view score) { scores.emplace(score); });
  EXPECT_THAT(scores, ::testing::ElementsAre("1000"));
}

TEST_F(AgentCallTest, AServerThatCannotStartAPlugInLeavesItToTheOtherCopy) {
  const std::vector<std::string> keys = store(1);
  const ObjectSpace space = map().space();
  const rlimit none{};
  ASSERT_EQ(::prlimit(pool().pid(cluster::NodeKind::kServer, 0), RLIMIT_NOFILE, &none, nullptr), 0);
  EXPECT_EQ(size_of_results(space, {"echo", ""}), keys.size());
}

class CopiedPlugInTest : public AgentCallTest {
 protected:
  CopiedPlugInTest() {
    std::filesystem::create_directory(folder_);
    std::filesystem::copy(FARHEAP_PLUGIN_HELPER, folder_);
    std::filesystem::copy_file(FARHEAP_PLUGIN_WITH_HELPER, copy_);
  }
  void TearDown() override {
    AgentCallTest::TearDown();
    std::filesystem::remove_all(folder_);
  }
  cluster::ClusterOptions pool_options() const override {
    return {.server = {.flags = {"--plugin=" + copy_.string()}}};
  }
  void remove_copy() const { std::filesystem::remove(copy_); }

 private:
  std::filesystem::path folder_ = ::testing::TempDir() + "plug-in-" + std::to_string(random_id());
  std::filesystem::path copy_ = folder_ / "agent.so";
};

TEST_F(CopiedPlugInTest, StillRunsOnceItsFileHasGone) {
  const std::vector<std::string> keys = store(1);
  remove_copy();
  EXPECT_EQ(size_of_results(map().space(), {"echo", ""}), keys.size());
}

class AgentCallOnSmallServersTest : public AgentCallTest {
 protected:
  static constexpr std::size_t kLargeBytes = 60U << 20;

  cluster::ClusterOptions pool_options() const override {
    return {.servers = 2,
            .server = {.capacity_bytes = 128U << 20, .flags = {"--plugin=" FARHEAP_UNRULY_PLUGIN}}};
  }
  static HashMap<std::string, std::string> fill(Heap& roomy) {
    auto values = roomy.root<HashMap<std::string, std::string>>("values");
    values.put("large", std::string(kLargeBytes, 'v'));
    for (int key = 0; key < 400; ++key) values.put(std::to_string(key), std::string(100'000, 'v'));
    roomy.flush();
    values.space().evict("large");
    return values;
  }
};

TEST_F(AgentCallOnSmallServersTest, APlugInThatKeepsNoCopyNeedsNoRoomForOne) {
  Heap roomy = Heap::open("roomy", {.runtime = Runtime({.budget_bytes = 512U << 20})});
  EXPECT_EQ(size_of_results(fill(roomy).space(), {"ignore", ""}), 0U);
}

TEST_F(AgentCallOnSmallServersTest, AValueThatNoServerHasRoomToFeedIsNotWaitedFor) {
  Heap roomy = Heap::open("roomy", {.runtime = Runtime({.budget_bytes = 512U << 20})});
  const auto values = fill(roomy);
  EXPECT_THROW(size_of_results(values.space(), {"echo", ""}), PoolFull);
  std::size_t bytes = 0;
  call_agent(values.space(), {"echo", ""}, std::vector<std::string>{"large"}, EchoAgent::start,
             [&](std::string_view result) { bytes += result.size(); });
  EXPECT_EQ(bytes, kLargeBytes);
}

TEST_F(AgentCallTest, ResultsComeInPagesFromServersAndFromResidentObjects) {
  constexpr std::size_t kValueBytes = 150'000;
  const std::vector<std::string> keys = store(kValueBytes);
  for (const std::string& key : std::span(keys).first(10)) map().get(key);
  const std::vector<std::size_t> sizes = call("echo", keys);
  EXPECT_EQ(total(sizes), keys.size() * kValueBytes);
  EXPECT_THAT(sizes, ::testing::Each(::testing::Le(2 * kValueBytes)));
}

TEST_F(AgentCallTest, AKeyThatIsNamedTwiceCountsOnce) {
  store(1);
  map().get("2");
  EXPECT_EQ(total(call("echo", {"1", "2", "1", "2", std::string(66 << 20, 'k')})), 2);
}

TEST_F(AgentCallTest, ArgumentsThatNoFrameHoldsAreRefusedAtOnce) {
  const AgentCall large{"echo", std::string(66 << 20, 'a')};
  EXPECT_THAT(refusal([&] { call_agent(map().space(), large, [](std::string_view) {}); }),
              ::testing::HasSubstr("arguments take"));
}

TEST_F(AgentCallTest, ReadsAllOfTheLargestObjectAsAPart) {
  // With no spare server, one that is slow over so large a value is not replaced.
  start_pool({.servers = 2, .server = {.capacity_bytes = std::uint64_t{1} << 30}});
  const std::string value = pattern(1, kMaxObjectBytes);
  Heap large = Heap::open("large", {.runtime = Runtime({.budget_bytes = std::size_t{400} << 20})});
  const ObjectSpace space = large.temporary_space();
  space.put("k", value);
  space.evict("k");
  EXPECT_TRUE(read_part(space, "k", 0, UINT64_MAX) == value);
}

TEST_F(AgentCallTest, NoFilterSeesTheRowsThatAnEarlierOneDropped) {
  auto frame = heap().root<DataFrame>("frame");
  frame.append(batch_of({{"n", ColumnType::kInt64}}, {{1}, {INT64_MAX}}));
  close_heap();
  FrameView view = heap().root<DataFrame>("frame").with_options({Placement::kServers});
  for (int i = 0; i < 70; ++i) view = view.filter(col("n") != -i);
  EXPECT_EQ(view.filter(col("n") < 5).filter(col("n") * 2 > 0).size(), 1);
}

TEST_F(AgentCallTest, LongComputedTextComesInSmallBatchesAndInOrder) {
  Batch rows({{"n", ColumnType::kInt64}});
  for (int i = 0; i < 10'000; ++i) rows.columns[0].push_int(i);
  auto frame = heap().root<DataFrame>("frame");
  frame.append(rows);
  const std::string text(4000, 't');
  std::int64_t next = 0;
  frame.with_column("text", if_else(col("n") % 2 == 0, text, "odd"))
      .for_each_batch([&](const Batch& batch) {
        EXPECT_LE(batch["text"].chars.size(), 1 << 20);
        for (std::size_t row = 0; row < batch.size(); ++row, ++next) {
          ASSERT_EQ(batch.row(row), (Row{next, next % 2 == 0 ? text : "odd"}));
        }
      });
  EXPECT_EQ(next, 10'000);
}

TEST_F(AgentCallTest, FilteredRowsThatAreFarLongerThanTheAverageComeInSmallBatches) {
  Batch rows({{"text", ColumnType::kString}});
  for (int i = 0; i < 400'000; ++i) rows.columns[0].push_text("");
  for (int i = 0; i < 3000; ++i) rows.columns[0].push_text(std::string(4000, 't'));
  heap().root<DataFrame>("frame").append(rows);
  close_heap();
  std::size_t count = 0;
  const FrameView view = heap().root<DataFrame>("frame").with_options({Placement::kServers, 1});
  view.filter(col("text") != "").for_each_batch([&](const Batch& batch) {
    EXPECT_LE(batch["text"].chars.size(), 2 << 20);
    count += batch.size();
  });
  EXPECT_EQ(count, 3000);
}

}  // namespace
}  // namespace farheap::testing
