// Published heaps on a real pool. sim/hazards/published_test.cpp has the races and the leases.
#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>
#include <numeric>
#include <sstream>
#include <thread>

#include "base/pause_point.hpp"
#include "cli/shell.hpp"
#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing::published {

struct Chain {
  int number = 0;
  SharedField<std::string> style;
  UniqueField<Chain> next;
};

namespace {

using ::testing::ThrowsMessage;
using Rates = HashMap<std::uint64_t, std::uint64_t>;
constexpr std::uint64_t kRates = 2000;

Heap build_rates(std::uint64_t factor) {
  Heap heap = Heap::open("draft");
  auto rates = heap.root<Rates>("rates");
  for (std::uint64_t key = 0; key < kRates; ++key) rates.put(key, key * factor);
  heap.root<std::uint64_t>("factor").store(factor);
  return heap;
}

bool has_rates(Heap& heap, std::uint64_t factor) {
  const auto rates = heap.root<Rates>("rates");
  for (std::uint64_t key = 0; key < kRates; ++key) {
    if (rates.get(key) != key * factor) return false;
  }
  return rates.size() == kRates && !rates.contains(kRates) &&
         heap.root<std::uint64_t>("factor").load() == factor;
}

struct Containers {
  explicit Containers(Heap& open) : heap(open) {}

  void fill() {
    for (int i = 0; i < kCount; ++i) {
      map.put(i, i);
      tree.put(i, i);
      cache.put(i, i);
      lists.push_back(i % 3, i);
      list.push_back(i);
      queue.push_back(i);
      vector.push_back(kCount - 1 - i);
    }
    vector.sort();
  }
  void expect_full() const {
    std::vector<int> all(kCount);
    std::iota(all.begin(), all.end(), 0);
    for (const int i : all) {
      ASSERT_EQ(map.get(i), i);
      ASSERT_EQ(tree.get(i), i);
      ASSERT_EQ(cache.get(i), i);
      ASSERT_EQ(queue.at(static_cast<std::uint64_t>(i)), i);
      ASSERT_EQ(vector.at(static_cast<std::uint64_t>(i)), i);
    }
    EXPECT_THAT((std::array{map.size(), tree.size(), cache.size(), std::uint64_t{list.size()},
                            queue.size(), vector.size()}),
                ::testing::Each(all.size()));
    EXPECT_EQ(lists.get(1).size(), all.size() / 3);
    EXPECT_TRUE(std::ranges::equal(list, all));
    EXPECT_TRUE(std::ranges::equal(vector, all));
    std::size_t visited = 0;
    for (const auto& [key, value] : map) visited += key == value ? 1 : 0;
    for (const auto& [key, value] : tree) visited += key == value ? 1 : 0;
    EXPECT_EQ(visited, 2 * all.size());
  }

  static constexpr int kCount = 3000;
  Heap& heap;
  HashMap<int, int> map = heap.root<HashMap<int, int>>("map");
  OrderedMap<int, int> tree = heap.root<OrderedMap<int, int>>("tree");
  Cache<int, int> cache = heap.root<Cache<int, int>>("cache", 16U << 20);
  ListMap<int, int> lists = heap.root<ListMap<int, int>>("lists");
  List<int> list = heap.root<List<int>>("list");
  Queue<int> queue = heap.root<Queue<int>>("queue");
  Vector<int> vector = heap.root<Vector<int>>("vector");
};

const VictimRole kRateReader("rate-reader", [](Progress& progress, std::uint64_t factor) {
  Heap heap = Heap::open_published("rates");
  progress.flushed = has_rates(heap, factor) ? 1 : 2;
  std::exit(0);  // NOLINT(concurrency-mt-unsafe): the heap is still open.
});

class Published : public ShellTest {};

TEST_F(Published, ManyProcessesReadOneVersion) {
  EXPECT_THROW(Heap::open_published("rates"), NotFound);
  Heap built = build_rates(3);
  EXPECT_EQ(built.version(), 0U);
  EXPECT_THROW(built.open_newer(), UsageError);
  EXPECT_THROW(built.publish("a\tb"), InvalidArgument);
  EXPECT_EQ(built.publish("rates"), 1U);
  EXPECT_THROW(built.flush(), UsageError);
  EXPECT_THROW(Heap::open("draft", {.create = false}), NotFound);

  Heap own = Heap::open_published("rates");
  std::array<std::optional<Victim>, 3> others;
  for (auto& other : others) other.emplace(kRateReader, 3);
  EXPECT_TRUE(has_rates(own, 3));
  for (auto& other : others) {
    EXPECT_EQ(other->wait(), 0);
    EXPECT_EQ(other->progress().flushed, 1U);
  }
  EXPECT_GT(own.stats().datagrams_received, 0U);
  EXPECT_EQ(pool().status().heaps, 1U);
}

TEST_F(Published, EveryContainerIsReadAndRefusesWrites) {
  Heap built = Heap::open("draft");
  Containers(built).fill();
  const auto number = built.root<int>("number");
  built.atomically([&](Group& group) { group.store(number, 7); });
  auto scratch = built.temporary<HashMap<int, int>>();
  scratch.put(1, 1);
  built.publish("all");
  EXPECT_THROW(scratch.get(1), UsageError);

  Heap heap = Heap::open_published("all");
  Containers all(heap);
  const auto refuses_writes = [&] {
    const auto refused = ThrowsMessage<UsageError>(HasSubstr("published"));
    EXPECT_THAT([&] { all.map.put(1, 2); }, refused);
    EXPECT_THAT([&] { all.map.put(-1, 2); }, refused);
    EXPECT_THAT([&] { all.map.update(1, [](int& value) { ++value; }); }, refused);
    EXPECT_THAT([&] { all.map.erase(1); }, refused);
    EXPECT_THAT([&] { all.map.clear(); }, refused);
    EXPECT_THAT([&] { all.tree.put(1, 2); }, refused);
    EXPECT_THAT([&] { all.tree.erase(1); }, refused);
    EXPECT_THAT([&] { all.tree.clear(); }, refused);
    EXPECT_THAT([&] { all.cache.put(1, 2); }, refused);
    EXPECT_THAT([&] { all.cache.erase(1); }, refused);
    EXPECT_THAT([&] { all.cache.clear(); }, refused);
    EXPECT_THAT([&] { all.cache.get_or_compute(-1, [] { return 1; }); }, refused);
    EXPECT_THAT([&] { all.lists.push_back(1, 2); }, refused);
    EXPECT_THAT([&] { all.lists.clear(); }, refused);
    EXPECT_THAT([&] { all.list.push_back(1); }, refused);
    EXPECT_THAT([&] { all.list.pop_front(); }, refused);
    EXPECT_THAT([&] { all.list.clear(); }, refused);
    EXPECT_THAT([&] { all.queue.push_back(1); }, refused);
    EXPECT_THAT([&] { all.queue.push_front(1); }, refused);
    EXPECT_THAT([&] { all.queue.pop_front(); }, refused);
    EXPECT_THAT([&] { all.vector[1] = 2; }, refused);
    EXPECT_THAT([&] { all.vector.push_back(1); }, refused);
    EXPECT_THAT([&] { all.vector.pop_back(); }, refused);
    EXPECT_THAT([&] { all.vector.resize(5); }, refused);
    EXPECT_THAT([&] { all.vector.sort(std::greater<>()); }, refused);
    EXPECT_THAT([&] { all.vector.clear(); }, refused);
    EXPECT_THAT([&] { number.store(8); }, refused);
    EXPECT_THAT([&] { number.free(); }, refused);
    EXPECT_THAT([&] { heap.atomically([&](Group& group) { group.store(number, 8); }); }, refused);
    EXPECT_THAT([&] { heap.make<int>(1); }, refused);
    EXPECT_THAT([&] { heap.remove_root("map"); }, refused);
    EXPECT_THAT([&] { heap.remove_root("number"); }, refused);
    EXPECT_THAT([&] { heap.publish("again"); }, refused);
    EXPECT_THAT([&] { heap.destroy(); }, refused);
  };
  refuses_writes();  // With nothing resident, and then with everything.
  all.expect_full();
  refuses_writes();
  all.expect_full();
  EXPECT_EQ(heap.root<int>("number").load(), 7);
  EXPECT_THROW(heap.root<int>("absent"), NotFound);
  EXPECT_THROW(heap.root<Vector<int>>("map"), TypeMismatch);
  EXPECT_EQ(heap.root_names().size(), 8U);
  heap.flush();
  heap.close();
}

TEST_F(Published, NewAndClearedContainersAreEmpty) {
  for (const bool is_cleared : {false, true}) {
    Heap built = Heap::open("draft");
    Containers made(built);
    if (is_cleared) {
      made.fill();
      built.flush();
      std::apply([](auto&... each) { (each.clear(), ...); },
                 std::tie(made.map, made.tree, made.cache, made.lists, made.list, made.queue,
                          made.vector));
    }
    built.publish("all");
    Heap heap = Heap::open_published("all");
    const Containers all(heap);
    EXPECT_EQ(all.map.size() + all.tree.size() + all.cache.size() + all.lists.size() +
                  all.list.size() + all.queue.size() + all.vector.size(),
              0U);
    EXPECT_TRUE(all.list.begin() == all.list.end());
    EXPECT_FALSE(all.tree.get(1) || all.cache.get(1));
  }
  Heap::open("draft").publish("nothing");
  EXPECT_THAT(Heap::open_published("nothing").root_names(), ::testing::IsEmpty());
}

TEST_F(Published, OwningFieldsAndFramesAreRead) {
  Heap built = Heap::open("draft");
  {
    const SharedPtr<std::string> style = make_shared<std::string>(built, "serif");
    UniquePtr<Chain> chain;
    for (int number = 3; number >= 1; --number)
      chain = make_unique<Chain>(built, number, style, std::move(chain));
    built.root<UniqueField<Chain>>("chain").update(
        [&](auto& field) { field.reset(std::move(chain)); });
    auto trips = built.root<DataFrame>("trips");
    std::istringstream csv("zone,fare\n1,6\n2,40\n2,10\n");
    read_csv(trips, csv);
  }
  built.publish("book");

  Heap heap = Heap::open_published("book");
  int sum = 0;
  for (Ptr<Chain> at = heap.root<UniqueField<Chain>>("chain").load().get(); at;) {
    const Chain link = at.load();
    sum += link.number;
    EXPECT_EQ(link.style.get().load(), "serif");
    at = link.next.get();
  }
  EXPECT_EQ(sum, 6);
  const auto trips = heap.root<DataFrame>("trips");
  std::ostringstream out;
  write_csv(trips.filter(col("zone") == 2).select({"fare"}), out);
  EXPECT_EQ(out.str(), "fare\n40\n10\n");
  EXPECT_EQ(pool().status().heaps, 1U);

  const DataFrame by_zone = trips.group_by({"zone"}, {{"total", col("fare").sum()}});
  out.str("");
  write_csv(trips.join(by_zone, {"zone"}).sort({descending("fare")}), out);
  EXPECT_EQ(out.str(), "zone,fare,total\n2,40,50\n2,10,50\n1,6,6\n");
  heap.close();
  EXPECT_THROW(write_csv(by_zone, out), UsageError);
  EXPECT_EQ(pool().status().heaps, 1U);
}

struct Trip {
  std::uint64_t fare = 0;
};

TEST_F(Published, AVectorIsQueried) {
  Heap built = Heap::open("draft");
  auto made = built.root<Vector<Trip>>("trips");
  for (std::uint64_t fare = 1; fare <= 4; ++fare) made.push_back({fare});
  built.publish("trips");

  Heap heap = Heap::open_published("trips");
  const auto trips = heap.root<Vector<Trip>>("trips");
  std::ostringstream out;
  write_csv(view_of(trips, field("fare", &Trip::fare)).filter(col("fare") > 2), out);
  EXPECT_EQ(out.str(), "fare\n3\n4\n");
}

TEST_F(Published, AReaderEvictsFromEveryContainer) {
  Heap built = build_rates(3);
  Containers(built).fill();
  built.publish("rates");
  Heap heap = Heap::open_published("rates");
  const Ptr<std::uint64_t> factor = heap.root<std::uint64_t>("factor");
  EXPECT_EQ(factor.load(), 3U);
  factor.evict();
  EXPECT_FALSE(factor.is_local());
  EXPECT_EQ(factor.load(), 3U);
  {
    const auto guard = factor.read();
    EXPECT_THROW(factor.evict(), UsageError);
  }

  const Containers all(heap);
  all.expect_full();
  constexpr int kLast = Containers::kCount - 1;
  all.map.ref(1).evict();
  all.tree.evict(1);
  all.lists.evict(1);
  all.list.evict(all.list.begin());
  all.queue.evict(kLast);
  all.vector.evict(kLast);
  EXPECT_FALSE(all.map.ref(1).is_local() || all.tree.is_local(1) || all.queue.is_local(kLast) ||
               all.vector.is_local(kLast));
  all.expect_full();
}

const VictimRole kScribbler("scribbler", [](Progress& progress, std::uint64_t /*unused*/) {
  Heap heap = Heap::open_published("rates");
  auto notes = heap.temporary<Rates>();
  notes.put(1, 1);
  progress.flushed = 1;
  while (true) pause();
});

TEST_F(Published, TheTemporariesOfAReaderThatDiesAreFreed) {
  build_rates(3).publish("rates");
  Victim reader(kScribbler, 0);
  reader.kill_when([&](const Progress& progress) {
    return progress.flushed != 0 && pool().status().heaps == 2;
  });
  pool().wait_until([](const cluster::ClusterStatus& status) { return status.heaps == 1; });
}

struct LookUp {
  using Note = std::uint64_t;
  static void read(std::uint64_t /*key*/, std::uint64_t rate, Note& note) noexcept { note = rate; }
  static void update(std::uint64_t /*key*/, std::uint64_t& rate, Note& note) noexcept {
    rate = note;
  }
};

TEST_F(Published, APipelineReadsAndCannotWrite) {
  build_rates(3).publish("rates");
  Heap heap = Heap::open_published("rates");
  using LookUps = Pipeline<std::uint64_t, std::uint64_t, LookUp>;
  LookUps pipeline(heap.root<Rates>("rates"));
  std::uint64_t sum = 0;
  std::exception_ptr failure;
  const auto run = [&](std::array<LookUps::Visit, 2> visits) {
    pipeline.start(visits, [&](std::span<LookUps::Visit> done, const std::exception_ptr& error) {
      failure = error;
      for (const auto& visit : done) sum += visit.note;
    });
    pipeline.wait();
  };
  run({{{.key = 1}, {.key = 2}}});
  EXPECT_EQ(sum, 9U);
  EXPECT_FALSE(failure);
  run({{{.key = 1, .note = 5, .writes = true}, {.key = 9, .note = 5, .writes = true}}});
  ASSERT_TRUE(failure);
  EXPECT_THROW(std::rethrow_exception(failure), UsageError);
  EXPECT_TRUE(has_rates(heap, 3));
}

TEST_F(Published, TheNextVersionOpensBesideTheLastWhichGoesWithItsReader) {
  build_rates(3).publish("rates");
  Heap first = Heap::open_published("rates");
  EXPECT_FALSE(first.open_newer());
  const Ptr<std::uint64_t> old_factor = first.root<std::uint64_t>("factor");
  EXPECT_EQ(build_rates(5).publish("rates"), 2U);

  Heap second = first.open_newer().value();
  EXPECT_EQ(first.version() + 1, second.version());
  EXPECT_TRUE(has_rates(second, 5));
  EXPECT_TRUE(has_rates(first, 3));
  EXPECT_EQ(pool().status().heaps, 2U);
  first.close();
  EXPECT_THROW(old_factor.load(), UsageError);
  pool().wait_until([](const cluster::ClusterStatus& status) { return status.heaps == 1; }, 3min);
  second.close();
  EXPECT_EQ(Heap::open_published("rates").version(), 2U);
}

TEST_F(Published, AReaderOutlivesEveryServerThatItKnew) {
  build_rates(3).publish("rates");
  Heap heap = Heap::open_published("rates");
  for (std::size_t server = 0; server < 3; ++server) {
    pool().add_server();
    pool().wait_until_healthy();
    pool().kill(cluster::NodeKind::kServer, server);
    pool().wait_until_healthy();
  }
  EXPECT_TRUE(has_rates(heap, 3));
}

TEST_F(Published, ACloneInMidChangeIsRefusedUntilItsRootsHaveBeenOpened) {
  Heap live = Heap::open("live");
  Containers changing(live);
  changing.fill();
  live.flush();
  changing.list.push_back(-1);
  changing.tree.put(-1, -1);
  changing.tree.erase(-1);
  changing.lists.erase(-1);
  changing.cache.put(-1, -1);
  changing.cache.erase(-1);
  live.root<Vector<Person>>("making this saves the marks");
  Heap::clone("live", "draft");
  live.close();

  Heap draft = Heap::open("draft");
  EXPECT_THAT([&] { draft.publish("all"); },
              ThrowsMessage<UsageError>(HasSubstr("open that root")));
  auto repaired = draft.root<List<int>>("list");
  if (repaired.size() > Containers::kCount) repaired.pop_back();
  EXPECT_THROW(draft.publish("all"), UsageError);
  draft.root<Cache<int, int>>("cache", 16U << 20).size();
  draft.publish("all");
  live = Heap::open("live");  // They are related, and yet open together.
  Heap heap = Heap::open_published("all");
  Containers(heap).expect_full();
}

TEST_F(Published, ACloneInMidSortIsRefusedUntilItsRootHasBeenOpened) {
  std::vector<int> unsorted(20'000);
  std::iota(unsorted.begin(), unsorted.end(), 0);
  Heap live = Heap::open("live");
  auto numbers = live.root<Vector<int>>("numbers");
  for (const int number : unsorted) numbers.push_back(number);
  live.flush();
  {
    PauseGate recorded("undo.erasing");
    const std::jthread sorter([&] { numbers.sort(std::greater()); });
    recorded.wait_until_reached();
    Heap::clone("live", "draft");
    recorded.release();
  }
  live.close();

  Heap draft = Heap::open("draft");
  EXPECT_THAT([&] { draft.publish("numbers"); },
              ThrowsMessage<UsageError>(HasSubstr("open that root")));
  EXPECT_EQ(draft.root<Vector<int>>("numbers").size(), unsorted.size());
  draft.publish("numbers");
  Heap heap = Heap::open_published("numbers");
  const auto read = heap.root<Vector<int>>("numbers");
  EXPECT_THAT(std::vector<int>(read.begin(), read.end()),
              ::testing::AnyOf(unsorted, std::vector<int>(unsorted.rbegin(), unsorted.rend())));
}

TEST_F(Published, AReaderFinishesTheCountOfACacheForItself) {
  constexpr int kEntries = 3000;
  const auto cache_in = [](Heap& heap) { return heap.root<Cache<int, int>>("cache", 16U << 20); };
  Heap live = Heap::open("live");
  auto changing = cache_in(live);
  for (int i = 0; i < kEntries; ++i) changing.put(i, i);
  live.flush();
  changing.put(-1, -1);
  changing.erase(-1);
  live.root<Vector<Person>>("making this saves the mark");
  Heap::clone("live", "draft");
  const std::uint64_t used_bytes = changing.used_bytes();
  live.close();

  Heap draft = Heap::open("draft");
  auto half_counted = cache_in(draft);
  half_counted.put(-1, -1);
  half_counted.erase(-1);
  draft.publish("cache");
  Heap heap = Heap::open_published("cache");
  EXPECT_EQ(cache_in(heap).size(), std::uint64_t{kEntries});
  EXPECT_EQ(cache_in(heap).used_bytes(), used_bytes);
}

TEST_F(Published, ACloneWithFarObjectsIsRefused) {
  build_rates(3).close();
  Heap::clone("draft", "copy");
  Heap copy = Heap::open("copy");
  EXPECT_THAT([&] { copy.publish("rates"); }, ThrowsMessage<UsageError>(HasSubstr("Ptr")));
  copy.root<Rates>("rates").put(0, 0);
  EXPECT_TRUE(has_rates(copy, 3));
}

TEST_F(Published, AnOperatorPublishesListsAndRemoves) {
  build_rates(3).close();
  EXPECT_THAT(farheap({"heap", "publish", "draft", "rates"}).output, HasSubstr("as rates@1"));
  Heap first = Heap::open_published("rates");
  build_rates(5).publish("rates");
  Heap second = Heap::open_published("rates");
  EXPECT_THAT(farheap({"heap", "list"}).output, HasSubstr("(readers: 1)"));
  EXPECT_THAT(farheap({"heap", "readers", "rates"}).output, HasSubstr(std::to_string(getpid())));
  EXPECT_THAT(farheap({"heap", "get", "rates@2", "rates", "7"}).output, HasSubstr("35"));
  EXPECT_THAT(farheap({"heap", "remove", "rates@2"}).output, HasSubstr("has readers"));
  EXPECT_THAT(farheap({"heap", "remove", "rates@2", "--force"}).output, HasSubstr("Removed"));

  // It reads on until its servers have heard, and never finds a key absent.
  EXPECT_THROW(while (has_rates(second, 5)){}, Fenced);
  EXPECT_EQ(second.open_newer().value().version(), 1U);
  second.close();
  EXPECT_TRUE(has_rates(first, 3));
}

TEST_F(Published, ANameThatIsBothAHeapsAndAVersionsNeedsAnId) {
  build_rates(3).publish("rates");
  Heap::open("rates@1").close();
  EXPECT_THAT(farheap({"heap", "remove", "rates@1"}).output, HasSubstr("give an ID"));
  ASSERT_EQ(pool().status().heaps, 2U);
  const nlohmann::json heaps = farheap({"heap", "list", "--json"}).json();
  for (const nlohmann::json& heap : heaps) {
    if (!heap.contains("version")) farheap({"heap", "remove", heap["id"].get<std::string>()});
  }
  EXPECT_THAT(farheap({"heap", "get", "rates@1", "rates", "7"}).output, HasSubstr("21"));
}

TEST_F(Published, AVersionIsClonedByItsNameAndIsNotUpgraded) {
  build_rates(3).publish("rates");
  Heap::clone("rates@1", "copy");
  EXPECT_THROW(Heap::clone("rates@2", "other"), NotFound);
  Heap copy = Heap::open("copy");
  EXPECT_TRUE(has_rates(copy, 3));
  copy.root<Rates>("rates").put(0, 1);
  const Outcome upgrade = farheap({"heap", "upgrade", "rates@1"});
  EXPECT_NE(upgrade.status, 0);
  EXPECT_THAT(upgrade.output, HasSubstr("is published"));
}

TEST_F(Published, AReadOnlyKeyReadsVersionsAndDoesNothingElse) {
  const std::string key = pool().folder() / "analyst.key";
  ASSERT_EQ(farheap({"tenant", "key", "default", key, "--read-only"}).status, 0);
  build_rates(3).publish("rates");
  build_rates(4).close();
  const HeapOptions analyst{.key_file = key};
  Heap heap = Heap::open_published("rates", analyst);
  EXPECT_TRUE(has_rates(heap, 3));
  EXPECT_EQ(std::ranges::distance(heap.root<Rates>("rates")), kRates);

  const auto denied = ThrowsMessage<AccessDenied>(HasSubstr("read-only"));
  EXPECT_THAT([&] { Heap::open("draft", analyst); }, denied);
  EXPECT_THAT([&] { Heap::open("new", analyst); }, denied);
  EXPECT_THAT([&] { Heap::clone("draft", "copy", analyst); }, denied);
  EXPECT_THAT([&] { Heap::clone("rates@1", "copy", analyst); }, denied);
  EXPECT_THAT([&] { heap.temporary<Rates>(); },
              ThrowsMessage<AccessDenied>(HasSubstr("scratch_key_file")));
  EXPECT_THROW(Heap::open_published("draft", analyst), NotFound);
  EXPECT_EQ(pool().status().heaps, 2U);

  // The word in its file grants nothing.
  std::string text = contents_of(key);
  std::ofstream(key + ".edited") << text.erase(text.find('+'), std::strlen("+read-only"));
  EXPECT_THROW(Heap::open("draft", {.key_file = key + ".edited"}), AccessDenied);

  Heap::open("draft").publish("rates");
  heap = heap.open_newer().value();
  EXPECT_TRUE(has_rates(heap, 4));
  heap.close();
  heap = Heap::open_published(
      "rates", {.key_file = key, .scratch_key_file = pool().tenant_key_file("analyst")});
  auto notes = heap.temporary<Rates>();
  notes.put(1, 2);
  EXPECT_EQ(notes.get(1), 2U);
}

class PublishedWidely : public Published {
 protected:
  static constexpr std::size_t kServers = 6;

  cluster::ClusterOptions pool_options() const override {
    return {.servers = kServers, .coordinator_flags = {"--read-width=1", "--scatter-width=1"}};
  }
};

TEST_F(PublishedWidely, AVersionSpreadsUnderItsReader) {
  build_rates(3).publish("rates", {.read_width = kServers});
  Heap heap = Heap::open_published("rates");
  const auto rates = heap.root<Rates>("rates");
  EXPECT_TRUE(eventually([&] {
    const nlohmann::json shown = farheap({"heap", "show", "rates@1", "--json"}).json();
    for (std::uint64_t key = 0; key < kRates; ++key) rates.ref(key).evict();
    EXPECT_TRUE(has_rates(heap, 3));
    return shown["server_count"] == kServers && shown["moving_shards"] == 0;
  }));
}

}  // namespace
}  // namespace farheap::testing::published
