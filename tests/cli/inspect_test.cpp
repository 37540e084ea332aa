// `farheap heap roots` and `heap get`.
#include <gtest/gtest-spi.h>

#include <atomic>
#include <cmath>
#include <map>
#include <variant>

#include "base/pause_point.hpp"
#include "cli/shell.hpp"
#include "farheap/farheap.hpp"
#include "inspect/inspector.hpp"
#include "runtime/catalog/root_layouts.hpp"
#include "runtime/interface/open_heap.hpp"
#include "upgrade/fixtures/every_root.hpp"

namespace farheap::testing::inspection {

enum class Side : std::uint8_t { kBuy, kSell };

struct Place {
  std::int32_t x = 0;
  std::int32_t y = 0;
  friend auto operator<=>(const Place&, const Place&) = default;
};

struct Quote {
  std::array<char, 6> symbol{};
  Side side = Side::kBuy;
  bool is_firm = false;
  float price = 0;
  std::optional<std::int32_t> limit;
  Place place;
  std::chrono::seconds life{};
  Ptr<Quote> next;
};

struct Customer {
  std::string name;
  std::uint64_t largest = 0;
  std::int64_t least = 0;
  std::vector<Place> places;
  std::map<std::string, double> scores;
  std::optional<std::string> note;
  std::variant<int, std::string> tag;
  Person person;
  std::vector<Customer> referred;
  Ptr<std::string> story;
  Ptr<Quote> quote;
};

struct Padded {
  std::uint8_t kind = 0;
  std::uint32_t number = 0;
  friend bool operator==(const Padded&, const Padded&) = default;
};

/// With its count, it takes as many bytes as in memory.
struct Shelf {
  std::uint32_t store = 0;
  std::uint16_t aisle = 0;
  std::uint8_t level = 0;
};

struct Stock {
  std::string name;
  std::optional<Shelf> shelf;
  std::optional<Place> place;
};

}  // namespace farheap::testing::inspection

template <>
struct farheap::Codec<farheap::testing::inspection::Padded>
    : FieldCodec<farheap::testing::inspection::Padded> {};
template <>
struct farheap::Codec<farheap::testing::inspection::Shelf>
    : FieldCodec<farheap::testing::inspection::Shelf> {};

namespace farheap::testing::inspection {
namespace {

using nlohmann::json;
using Counts = std::map<std::string, json>;
using Numbers = HashMap<int, std::int64_t>;

class Inspect : public ShellTest {
 protected:
  Outcome ask(Words words) {
    words.insert(words.begin(), {"heap", "get", "--json", name_});
    return farheap(words);
  }
  json get(const Words& words) {
    const Outcome outcome = ask(words);
    EXPECT_EQ(outcome.status, 0) << outcome.output;
    return outcome.status == 0 ? outcome.json().at("value") : json("failed");
  }
  void expect_absent(const Words& words) {
    const Outcome outcome = ask(words);
    ASSERT_EQ(outcome.status, 1) << outcome.output;
    EXPECT_EQ(outcome.json()["found"], false);
  }
  void expect_refused(const Words& words, const std::string& reason) {
    const Outcome outcome = ask(words);
    EXPECT_EQ(outcome.status, 3) << outcome.output;
    EXPECT_THAT(outcome.output, HasSubstr(reason));
  }
  /// One field of each root.
  Counts roots(const std::string& field = "count") {
    const Outcome outcome = farheap({"heap", "roots", name_, "--json"});
    EXPECT_EQ(outcome.status, 0) << outcome.output;
    const json listing = outcome.json();
    Counts counts;
    for (const json& root : listing.at("roots")) counts[root["name"]] = root[field];
    return counts;
  }
  void import(const std::string& file) {
    const Outcome imported = farheap(
        {"heap", "import", FARHEAP_SOURCE_DIR "/tests/upgrade/fixtures/" + file, name_ = "old"});
    ASSERT_EQ(imported.status, 0) << imported.output;
  }
  ObjectSpace settings() { return unwrap(heap().objects()).heap().space(0, "").unowned_handle(); }

  std::string name_ = "test";
};

TEST_F(Inspect, ListsEveryKindOfRoot) {
  auto frame = heap().root<DataFrame>("frame", Schema{{"n", ColumnType::kInt64}});
  for (int n = 0; n < 900; ++n) {
    heap().root<Numbers>("map").put(n, n);
    heap().root<HashSet<int>>("set").insert(n % 800);
    heap().root<OrderedMap<int, int>>("tree").put(n, n);
    heap().root<OrderedSet<int>>("sorted").insert(n % 700);
    heap().root<Cache<int, int>>("cache", kMiB).put(n % 600, n);
    heap().root<Vector<int>>("vector").push_back(n);
    heap().root<Queue<int>>("queue").push_front(n);
    heap().root<List<int>>("list").push_back(n);
    heap().root<ListMap<int, int>>("lists").push_back(n % 3, n);
    frame.append_row({n});
  }
  frame.drop_rows_before(100);
  heap().root<Place>("object");
  heap().root<OrderedMap<int, int>>("empty");
  heap().root_space("own", "Mine").put("key", "value");
  const auto temporary = heap().temporary<Numbers>();
  heap().flush();

  const Counts counts{{"map", 900},   {"set", 800},    {"tree", 900},  {"sorted", 700},
                      {"cache", 600}, {"vector", 900}, {"queue", 900}, {"list", 900},
                      {"lists", 3},   {"frame", 800},  {"object", 1},  {"empty", 0},
                      {"own", 1}};
  EXPECT_EQ(roots(), counts);
  EXPECT_EQ(roots("kind"), (Counts{{"map", "HashMap"},
                                   {"set", "HashSet"},
                                   {"tree", "OrderedMap"},
                                   {"sorted", "OrderedSet"},
                                   {"cache", "Cache"},
                                   {"vector", "Vector"},
                                   {"queue", "Queue"},
                                   {"list", "List"},
                                   {"lists", "ListMap"},
                                   {"frame", "DataFrame"},
                                   {"object", "object"},
                                   {"empty", "OrderedMap"},
                                   {"own", "custom"}}));
  EXPECT_EQ(roots("bytes")["map"], 900 * 12);
  EXPECT_THAT(farheap({"heap", "roots", "test"}).output,
              ::testing::ContainsRegex("map +900 +10[.0-9]* KiB +HashMap<int32, int64>"));
  expect_refused({"list", "0"}, "List<int32>");
  expect_refused({"lists", "0"}, "ListMap<int32, int32>");
  expect_refused({"frame", "0"}, "DataFrame");
  expect_refused({"object", "0"}, "takes no key");
  expect_refused({"map"}, "give a key");
  expect_refused({"nothing", "0"}, "no root");

  // A change since the last flush leaves a mark, and then no summary counts.
  for (const auto& [root, tag] : {std::pair{"tree", OrderedMap<int, int>::type_tag()},
                                  std::pair{"list", List<int>::type_tag()}}) {
    const ObjectSpace space = heap().root_space(root, tag);
    const std::size_t summary_bytes = space.read("s").bytes().size();
    space.put("m", "");
    space.put("s", std::string(summary_bytes, '\1'));
  }
  close_heap();
  EXPECT_EQ(roots(), counts);
}

TEST_F(Inspect, DecodesValuesAndFollowsPointers) {
  const Quote quote{{'A', 'B'}, Side::kSell, true, 0.1F, -7, {1, 2}, 90s, {}};
  const Person person{"P", 7};
  const Customer customer{.name = "Zoë \"42\"\x1b",
                          .largest = UINT64_MAX,
                          .least = INT64_MIN,
                          .places = {{3, -4}},
                          .scores = {{"a", std::nan("")}, {"b", 2.5}},
                          .note = "\xff",
                          .tag = "12",
                          .person = person,
                          .referred = {Customer{.name = "inner"}},
                          .story = heap().make<std::string>("007"),
                          .quote = heap().make<Quote>(quote)};
  heap().root<HashMap<std::uint64_t, Customer>>("customers").put(UINT64_MAX, customer);
  heap().root<__int128_t>("wide").store(-(__int128_t{1} << 100));
  heap().flush();

  const json value = get({"customers", "18446744073709551615"});
  EXPECT_EQ(value["name"], customer.name);
  EXPECT_EQ(value["largest"].dump(), "18446744073709551615");
  EXPECT_EQ(value["least"].dump(), "-9223372036854775808");
  EXPECT_EQ(value["places"], json::parse(R"([{"x": 3, "y": -4}])"));
  EXPECT_EQ(value["scores"], json::parse(R"([["a", "nan"], ["b", 2.5]])"));
  EXPECT_EQ(value["note"], json::parse(R"({"$type": "string", "$bytes": "ff"})"));
  EXPECT_EQ(value["tag"], json::parse(R"({"$index": 1, "$value": "12"})"));
  EXPECT_EQ(value["person"]["$bytes"], "373a50");
  EXPECT_EQ(value["referred"][0]["name"], "inner");
  EXPECT_EQ(value["referred"][0]["story"], nullptr);
  EXPECT_EQ(get({"wide"}), "-1267650600228229401496703205376");
  EXPECT_THAT(farheap({"heap", "get", "test", "customers", "18446744073709551615"}).output,
              HasSubstr(R"("name": "Zoë \"42\"\u001b")"));

  const auto follow = [](const json& pointer) {
    return Words{"customers", pointer["$pointer"], "--pointer", "--type", pointer["$type"]};
  };
  EXPECT_EQ(get(follow(value["story"])), "007");
  json followed = get(follow(value["quote"]));
  followed["life"].erase("$type");
  EXPECT_EQ(followed, json::parse(R"({
      "symbol": {"$text": "AB", "$bytes": "414200000000"}, "side": "kSell", "is_firm": true,
      "price": 0.1, "limit": -7, "place": {"x": 1, "y": 2}, "life": {"$ticks": 90}, "next": null})"));
  expect_refused({"customers", value["story"]["$pointer"], "--pointer"}, "--type");
  expect_refused(follow({{"$pointer", "1:4294967296"}, {"$type", "string"}}), "another heap");
  customer.story.free();
  heap().flush();
  expect_absent(follow(value["story"]));
}

TEST_F(Inspect, ACodecInAnOptionalIsSeenOrTheValueIsShownAsBytes) {
  using Stocks = HashMap<int, Stock>;
  const Stock stock{"tea", Shelf{1001, 42, 3}, Place{1, 2}};
  heap().root<Stocks>("stocks").put(1, stock);
  // Release 0.7 wrote no `as=`.
  std::string released = Stocks::type_tag();
  for (std::size_t at = 0; (at = released.find("as=")) != std::string::npos;)
    released.replace(at, released.find(' ', at) - at, "-");
  Stocks(heap().root_space("released", released)).put(1, stock);
  heap().flush();

  const json value = get({"stocks", "1"});
  EXPECT_EQ(value["shelf"]["$as_fields"],
            json::parse(R"({"store": 1001, "aisle": 42, "level": 3})"));
  EXPECT_EQ(value["place"], json::parse(R"({"x": 1, "y": 2})"));
  EXPECT_TRUE(get({"released", "1"}).contains("$bytes"));
  heap().root<Stocks>("released");
  heap().flush();
  EXPECT_EQ(get({"released", "1"}), value);
}

TEST_F(Inspect, BytesThatDoNotFitTheirLayoutAreShownAsBytes) {
  using Pairs = HashMap<int, std::pair<std::string, int>>;
  const ObjectSpace space = heap().root_space("pairs", Pairs::type_tag());
  const std::vector<std::string> values{"", "\5ab", "\1a12345", "\xff\xff\xff\xff\xff\xff"};
  for (const char key : {0, 1, 2, 3}) space.put(std::string{key, 0, 0, 0}, values.at(key));
  heap().flush();
  for (std::size_t key = 0; key < values.size(); ++key)
    EXPECT_EQ(get({"pairs", std::to_string(key)})["$bytes"], inspect::to_hex(values[key]));
}

TEST_F(Inspect, TakesKeysAsTheyAreShown) {
  const Words texts{"", "007", "-5", "[a,b]", "{}", "\"q\"", "list", "status", "é\xff", " 1 "};
  for (const std::string& text : texts)
    heap().root<HashMap<std::string, std::size_t>>("texts").put(text, text.size());
  heap().root<HashMap<std::int8_t, int>>("small").put(-128, 1);
  heap().root<HashMap<Side, int>>("sides").put(Side::kSell, 2);
  heap().root<HashMap<Place, int>>("places").put({1, -2}, 3);
  heap().root<HashMap<std::pair<std::string, int>, int>>("pairs").put({"a", 1}, 4);
  heap().root<HashSet<std::vector<int>>>("runs").insert(std::vector{1, 2});
  heap().flush();

  for (const std::string& text : texts) EXPECT_EQ(get({"texts", text}), text.size()) << text;
  expect_absent({"texts", "7"});
  EXPECT_EQ(get({"small", "-128"}), 1);
  expect_refused({"small", "128"}, "is no int8");
  EXPECT_EQ(get({"sides", "kSell"}), 2);
  EXPECT_EQ(get({"places", R"({"y": -2, "x": 1})"}), 3);
  EXPECT_EQ(get({"places", "[1, -2]"}), 3);
  expect_absent({"places", "[1, 2]"});
  expect_refused({"places", R"({"x": 1})"}, "is no");
  expect_refused({"places", "0100", "--hex"}, "has 8 bytes");
  EXPECT_EQ(get({"pairs", R"(["a", 1])"}), 4);
  EXPECT_EQ(get({"runs", "[1, 2]"}), true);
  expect_absent({"runs", "[2, 1]"});
}

TEST_F(Inspect, AKeyWhoseBytesAreInDoubtIsNeverAbsent) {
  heap().root<HashMap<Person, int>>("people").put({"P", 7}, 1);
  heap().root<HashMap<Padded, int>>("padded").put({1, 2}, 2);
  heap().root<HashMap<std::array<char, 4>, int>>("codes").put({'a', 0, 'z', 0}, 3);
  heap().flush();
  expect_refused({"people", R"(["P", 7])"}, "--hex");
  EXPECT_EQ(get({"people", "373a50", "--hex"}), 1);
  expect_refused({"padded", "[1, 2]"}, "0102000000");
  EXPECT_EQ(get({"padded", "0102000000", "--hex"}), 2);
  expect_refused({"codes", "a"}, "may still be present");
  EXPECT_EQ(get({"codes", "61007a00", "--hex"}), 3);
}

TEST_F(Inspect, FindsElementsAndEntriesInEachContainer) {
  constexpr int kCount = 20'000;
  auto queue = heap().root<Queue<std::int64_t>>("queue");
  auto tree = heap().root<OrderedMap<std::int64_t, int>>("tree");
  auto places = heap().root<OrderedMap<Place, int>>("places");
  for (int n = 0; n < kCount; ++n) {
    queue.push_front(n);
    tree.put(2 * (n - (kCount / 2)), n);
    if (n < 2000) places.put({n, -n}, n);
  }
  queue.pop_front();
  auto cache = heap().root<Cache<std::string, int>>("cache", kMiB);
  const std::string long_key(1024, 'k');
  cache.put(long_key, 1);
  cache.put("expired", 2, 0ms);
  heap().root<Vector<std::string>>("large").push_back(std::string(kMiB, 'x'));
  heap().flush();

  EXPECT_EQ(get({"queue", "0"}), kCount - 2);
  EXPECT_EQ(get({"queue", std::to_string(kCount - 2)}), 0);
  expect_absent({"queue", std::to_string(kCount - 1)});
  expect_refused({"queue", "-1"}, "takes an index");
  for (const int n : {0, 77, kCount / 2, kCount - 1})
    EXPECT_EQ(get({"tree", std::to_string(2 * (n - (kCount / 2)))}), n);
  expect_absent({"tree", "-3"});
  EXPECT_EQ(get({"places", "[1500, -1500]"}), 1500);
  expect_refused({"places", "[1500, 0]"}, "the program's order");
  EXPECT_EQ(get({"cache", long_key}), 1);
  expect_absent({"cache", "expired"});
  EXPECT_TRUE(get({"large", "0"}) == std::string(kMiB, 'x'));
}

TEST_F(Inspect, SeesOneInstantWhileTheOwnerWrites) {
  auto map = heap().root<Numbers>("map");
  auto tree = heap().root<OrderedMap<int, int>>("tree");
  heap().flush();
  std::atomic<int> saved = 0;
  std::jthread owner([&](const std::stop_token& stop) {
    for (int n = 0; !stop.stop_requested(); ++n) {
      heap().atomically([&](Group& group) {
        group.put(map, n, n);
        group.put(tree, n, n);
      });
      if (n % 50 != 0) continue;
      heap().flush();
      saved = n + 1;
    }
  });
  for (int round = 0, before = 0; round < 10; ++round) {
    ASSERT_TRUE(eventually([&] { return saved > before; }));
    before = saved;
    Counts counts = roots();
    EXPECT_GE(counts["map"], before);
    EXPECT_EQ(counts["map"], counts["tree"]);
    for (const char* root : {"map", "tree"})
      EXPECT_EQ(get({root, std::to_string(before - 1)}), before - 1);
  }
  owner.request_stop();
  owner.join();
  EXPECT_NO_THROW(close_heap());
}

// The pool then holds what a crash there would leave.
TEST_F(Inspect, FinishesAGroupThatIsOnlyInTheJournal) {
  auto map = heap().root<Numbers>("map");
  for (const int key : {1, 2}) map.put(key, 0);
  heap().flush();
  PauseGate journaled("groups.journaled");
  heap().atomically([&](Group& group) {
    group.erase(map, 1);
    for (const int key : {2, 3, 4}) group.put(map, key, key);
  });
  unwrap(map.space()).heap().start_flush();
  journaled.wait_until_reached();
  EXPECT_EQ(roots()["map"], 3);
  EXPECT_EQ(roots("bytes")["map"], 3 * 12);
  expect_absent({"map", "1"});
  EXPECT_EQ(get({"map", "2"}), 2);
  EXPECT_EQ(get({"map", "4"}), 4);
}

// The write is sent again, or the next read goes to the other copy.
TEST(TallyAsDecided, HasTheWholeGroupWheneverOneOfItsWritesShows) {
  const runtime::RecordsByKey group{{"a", "new"}, {"b", "new"}, {"c", std::nullopt}};
  for (const auto& late : group) {
    for (int reads_before_it = 0; reads_before_it < 8; ++reads_before_it) {
      runtime::RecordsByKey stored{{"b", "older"}, {"c", "older"}, {"d", "older"}};
      int reads = 0;
      const auto next_read = [&] {
        if (reads++ == reads_before_it) stored[late.first] = late.second;
        return stored;
      };
      const auto count = [&] {
        protocol::Tally all;
        for (const auto& each : next_read()) {
          if (each.second) all.add({}, each.first, each.second->size());
        }
        return all;
      };
      const protocol::Tally total = runtime::tally_as_decided(
          group, {}, count, [&](std::string_view one) { return next_read()[std::string(one)]; });
      EXPECT_EQ(total.keys, 3U) << late.first << reads_before_it;
      EXPECT_EQ(total.bytes, 4U + 4 + 6) << late.first << reads_before_it;
    }
  }
}

TEST_F(Inspect, ServersCountWithoutSendingValues) {
  fill(3000);
  std::atomic<int> pages = 0;
  inspect::Inspector inspector({.name = "test"}, {});
  const PauseAction count_pages("snapshot.page", [&] { ++pages; });
  const std::optional<inspect::Size> size = inspector.roots().at(0).size;
  EXPECT_EQ(size.value_or(inspect::Size{}).count, 3000);
  EXPECT_EQ(size.value_or(inspect::Size{}).bytes, 3000 * (8 + kValueBytes));
  EXPECT_EQ(pages, 0);
  inspector.get("map", inspect::Key{"5"});
  EXPECT_EQ(pages, 1);
}

// Expected to fail: journal/no-cliffs.md.
TEST_F(Inspect, KnownBugAnExportAsksEveryShardForEachTinyContainer) {
  constexpr int kContainers = 100;
  for (int each = 0; each < kContainers; ++each)
    heap().root<HashMap<int, int>>(std::to_string(each)).put(1, 2);
  heap().flush();
  runtime::HeapImage image({.name = "test"}, {});
  std::atomic<int> pages = 0;
  const PauseAction count_pages("snapshot.page", [&] { ++pages; });
  image.for_each_page([](auto, auto) {});
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(pages, 10 * kContainers), "pages");
}

TEST_F(Inspect, ALostShardIsAnError) {
  fill(600);
  close_heap();
  for (const std::size_t server : {0, 1}) pool().pause(NodeKind::kServer, server);
  for (const std::size_t server : {0, 1}) pool().kill(NodeKind::kServer, server);
  for (const std::size_t server : {0, 1}) pool().restart(NodeKind::kServer, server);
  pool().wait_until([](const auto& now) { return now.lost_shards != 0 && now.servers_up == 3; });
  for (const Outcome& outcome : {farheap({"heap", "roots", "test"}), ask({"map", "1"})}) {
    EXPECT_EQ(outcome.status, 2);
    EXPECT_THAT(outcome.output, HasSubstr("lost"));
  }
}

TEST_F(Inspect, AKeyThatWasLostBeforeAnImportIsNotAbsent) {
  ASSERT_NO_FATAL_FAILURE(import("stopped-0.6/lossy.farheap"));
  EXPECT_EQ(farheap({"heap", "roots", name_}).status, 2);
  Heap old = open_small_heap(name_);
  old.root<List<int>>("later").push_front(1);  // It raises the format.
  old.close();
  const Outcome listed = farheap({"heap", "roots", name_});
  EXPECT_EQ(listed.status, 2);
  EXPECT_THAT(listed.output, ::testing::ContainsRegex("later +1 "));
  EXPECT_THAT(listed.output, ::testing::ContainsRegex("names +- +- +HashMap"));
  std::istringstream answers(
      contents_of(FARHEAP_SOURCE_DIR "/tests/upgrade/fixtures/stopped-0.6/lossy.txt"));
  std::string answer;
  for (int key = 0; key < 24 && std::getline(answers, answer); ++key) {
    const Outcome outcome = ask({"names", std::to_string(key)});
    EXPECT_EQ(outcome.status == 2 ? json("lost") : outcome.json().value("value", json("absent")),
              answer);
  }
}

TEST_F(Inspect, ReadsWhatACrashOfRelease06Left) {
  ASSERT_NO_FATAL_FAILURE(import("stopped-0.6/crashed.farheap"));
  constexpr int kAll = fixture::kCount;
  EXPECT_EQ(roots(), (Counts{{"names", kAll - 1},
                             {"sorted", kAll},
                             {"packed", kAll},
                             {"texts", kAll},
                             {"queue", kAll},
                             {"list", kAll},
                             {"lists", 2},
                             {"reports", kAll},
                             {"trips", kAll},
                             {"pointer", 1},
                             {"pages", 1}}));
  EXPECT_EQ(get({"names", "1"}), "changed in a group");
  EXPECT_EQ(get({"sorted", "37"}), 1);
  EXPECT_EQ(get({"pointer", get({"pointer"})["$pointer"], "--pointer"}), "pointed at");
  EXPECT_EQ(
      get({"pages", get({"pages"})["$pointer"], "--pointer", "--type", "fixture::Page"})["number"],
      1);
  expect_refused({"packed", "1"}, "rearranged");
  Heap old = open_small_heap(name_);
  old.root<fixture::Packed>("packed");
  old.close();
  EXPECT_EQ(get({"packed", "199"}), 199 * 37 % kAll);
}

TEST_F(Inspect, ReadsWhatRelease03Stored) {
  ASSERT_NO_FATAL_FAILURE(import("written-by-0.3.farheap"));
  EXPECT_EQ(roots()["cache"], 300);
  EXPECT_EQ(get({"cache", "299"}), 299);
  // That release stored an empty part as it lay in memory.
  for (int key = 0; key < 6; ++key) {
    const Outcome outcome =
        ask({"nulls", "[" + std::to_string(key) + R"(, {"$index": 0, "$value": {}}])"});
    EXPECT_THAT(outcome.output,
                HasSubstr(outcome.status == 0 ? "\"value\":" + std::to_string(key) + "}"
                                              : "may still be present"));
  }
}

TEST_F(Inspect, AHeapOfFormat1HasNoLayoutsAndStaysAsItIs) {
  auto places = heap().root<HashMap<int, Place>>("places");
  places.put(1, {2, 3});
  settings().erase(runtime::RootLayouts::Record::key_of(unwrap(places.space()).id()));
  settings().put("format", "1");
  close_heap();
  EXPECT_EQ(roots()["places"], 1);
  EXPECT_EQ(get({"places", "1"})["$bytes"], "0200000003000000");
  EXPECT_EQ(runtime::HeapImage({.name = "test"}, {}).find(0, "format"), "1");
}

TEST_F(Inspect, ATenantsKeySeesNoOtherTenantsHeap) {
  fill(1);
  const cluster::ScratchFolder folder;
  const std::string key = folder.path() / "acme.key";
  ASSERT_EQ(farheap({"tenant", "key", "acme", key}).status, 0);
  Heap own = Heap::open("test",
                        {.key_file = key, .runtime = Runtime({.budget_bytes = kSmallBudgetBytes})});
  own.root<int>("number").store(5);
  own.flush();
  EXPECT_EQ(get({"number", "--tenant", "acme"}), 5);
  expect_refused({"number"}, "no root");
  EXPECT_EQ(ask({"map", "0", "--secret-file", key}).status, 3);
  EXPECT_EQ(inspect::Inspector({.name = "test"}, {.key_file = key}).roots().at(0).name, "number");
  const protocol::FindHeap other{.name = "test", .heap = unwrap(heap().objects()).heap().id()};
  EXPECT_THROW(inspect::Inspector(other, {.key_file = key}), Error);
}

}  // namespace
}  // namespace farheap::testing::inspection
