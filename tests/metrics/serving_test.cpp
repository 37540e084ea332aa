// `HeapOptions::metrics_listen`, and the dashboard, judged by a real Prometheus.
#include <absl/strings/charconv.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <locale>
#include <set>
#include <thread>
#include <utility>

#include "base/file_descriptor.hpp"
#include "base/fork.hpp"
#include "base/pause_point.hpp"
#include "cli/shell.hpp"
#include "farheap/unique_ptr.hpp"
#include "runtime/api/metrics_ports.hpp"
#include "transport/endpoint.hpp"
#include "transport/socket.hpp"

namespace shop {

struct Order {
  std::array<char, 1000> text;
};
struct Line {
  std::array<char, 104> text;
};
template <int kNumber>
struct Kind {
  int number;
};

}  // namespace shop

namespace farheap::testing {
namespace {

using Counts = HashMap<std::uint64_t, std::uint64_t>;

constexpr std::string_view kRequest = "GET /metrics HTTP/1.0\r\n\r\n";

class ServingTest : public PoolTest {
 protected:
  cluster::ClusterOptions pool_options() const override { return {.metrics = true}; }

  HeapOptions options(std::size_t budget_bytes = 64 * kMiB) const {
    return {.runtime = Runtime({budget_bytes}), .metrics_listen = port.address()};
  }
  /// Empty if nothing listens.
  FileDescriptor ask(std::string_view request) const {
    const transport::Endpoint endpoint = transport::Endpoint::parse(port.address());
    FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (::connect(socket.get(), endpoint.address(), endpoint.address_length()) != 0) return {};
    EXPECT_EQ(::write(socket.get(), request.data(), request.size()), std::ssize(request));
    return socket;
  }
  std::string scrape(std::string_view request = kRequest) const {
    const FileDescriptor socket = ask(request);
    std::string reply;
    std::array<char, 4096> buffer{};
    for (ssize_t bytes = 0; (bytes = ::read(socket.get(), buffer.data(), buffer.size())) > 0;)
      reply.append(buffer.data(), static_cast<std::size_t>(bytes));
    return reply.substr(reply.find("\r\n\r\n") + 4);
  }
  /// Of the series with this name whose labels include that text.
  static std::vector<double> values(const std::string& page, const std::string& name,
                                    std::string_view labels = "") {
    std::vector<double> found;
    for (const std::string_view line : Words(absl::StrSplit(page, '\n'))) {
      if (!line.starts_with("farheap_" + name + "{") || line.find(labels) == std::string::npos)
        continue;
      const std::string_view number = line.substr(line.rfind(' ') + 1);
      EXPECT_EQ(absl::from_chars(number.begin(), number.end(), found.emplace_back()).ptr,
                number.end())
          << line;
    }
    return found;
  }
  static double value(const std::string& page, const std::string& name,
                      std::string_view labels = "") {
    const std::vector<double> found = values(page, name, labels);
    EXPECT_EQ(found.size(), 1U) << name << ' ' << labels;
    return found.empty() ? -1 : found.front();
  }

  const cluster::ReservedPort port;
};

TEST_F(ServingTest, GivesEachRootsHitsMissesPrefetchesAndBytes) {
  Heap heap = Heap::open("test", options());
  Counts users = heap.root<Counts>("users");
  heap.root<Counts>("idle");
  for (std::uint64_t key = 0; key < 10; ++key) users.put(key, key);
  heap.flush();
  const std::string_view label = R"(root="users")";
  const double resident = value(scrape(), "root_resident_bytes", label);
  for (std::uint64_t key = 0; key < 10; ++key) users.ref(key).evict();
  const std::string before = scrape();
  EXPECT_EQ(resident - value(before, "root_resident_bytes", label), 10 * 32);

  users.prefetch(std::array<std::uint64_t, 3>{0, 1, 2});
  for (std::uint64_t key = 0; key < 5; ++key) users.get(key);
  users.put(4, 1);
  const std::string page = scrape();
  const auto rise = [&](const char* name) {
    return value(page, name, label) - value(before, name, label);
  };
  EXPECT_EQ(rise("root_prefetches_total"), 3);
  EXPECT_EQ(rise("root_misses_total"), 2);
  EXPECT_EQ(rise("root_hits_total"), 4);
  EXPECT_EQ(rise("root_miss_seconds_count"), 2);
  EXPECT_GT(rise("root_miss_seconds_sum"), 0);
  EXPECT_EQ(rise("root_resident_bytes"), 5 * 32);
  EXPECT_EQ(rise("root_dirty_bytes"), 16);
  EXPECT_EQ(value(page, "root_misses_total", R"(root="idle")"), 0);
  EXPECT_EQ(values(page, "program_miss_ratio").size(), 4U);
}

TEST_F(ServingTest, AFetchThatIsRestartedCountsOnce) {
  Heap heap = Heap::open("test", options());
  Counts users = heap.root<Counts>("users");
  users.put(0, 7);
  heap.flush();
  users.ref(0).evict();
  const ContainerStats before = heap.stats().total;

  PauseGate answered("fetch.answered");
  const std::jthread ahead([&] { users.prefetch(std::array<std::uint64_t, 1>{0}); });
  answered.wait_until_reached();
  EXPECT_EQ(users.get(0), 7U);
  const auto expect_one_prefetch = [&] {
    const ContainerStats after = heap.stats().total;
    EXPECT_EQ(after.misses, before.misses + 1);
    EXPECT_EQ(after.prefetches, before.prefetches + 1);
    EXPECT_EQ(after.demand_misses.count(), before.demand_misses.count());
  };
  expect_one_prefetch();
  PauseGate discarded("fetch.discarded");
  answered.release();
  discarded.wait_until_reached();
  expect_one_prefetch();
}

TEST_F(ServingTest, AKeyThatIsKnownToBeAbsentIsNoMiss) {
  Heap heap = Heap::open("test", options());
  const Counts map = heap.root<Counts>("map");
  const ContainerStats before = heap.stats().total;
  map.get(1);
  ASSERT_EQ(heap.stats().total.misses, before.misses);
  EXPECT_EQ(heap.stats().total.demand_misses.count(), before.demand_misses.count());
}

TEST_F(ServingTest, TellsTypesOfPointersApart) {
  Heap heap = Heap::open("test", options());
  const Ptr<shop::Order> order = heap.make<shop::Order>();
  const UniquePtr<shop::Line> line = make_unique<shop::Line>(heap);
  heap.make<shop::Line>();
  heap.flush();
  order.evict();
  order.load();
  order.read();
  line.update([](shop::Line& changed) { changed.text[0] = 'a'; });
  line.store({});
  line.load();
  const std::string page = scrape();
  const auto figures = [&](std::string_view type) {
    std::vector<double> all;
    for (const char* name : {"ptr_hits_total", "ptr_misses_total", "ptr_miss_seconds_count",
                             "ptr_resident_bytes", "ptr_dirty_bytes"})
      all.push_back(value(page, name, type));
    return all;
  };
  EXPECT_THAT(figures(R"(type="shop::Order")"), ::testing::ElementsAre(1, 1, 1, 1024, 0));
  EXPECT_THAT(figures(R"(type="shop::Line")"), ::testing::ElementsAre(3, 0, 0, 256, 112));
}

TEST_F(ServingTest, EstimatesEachTypesBytesAmongManyObjects) {
  Heap heap = Heap::open("test", options(32 * kMiB));
  for (int i = 0; i < 100'000; ++i) {
    heap.make<shop::Order>();
    for (int line = 0; line < 4; ++line) heap.make<shop::Line>();
  }
  heap.flush();
  const std::string page = scrape();
  const double all = value(page, "root_resident_bytes", "(objects)");
  EXPECT_GT(all, 8.0 * kMiB);
  EXPECT_LT(all, 32.0 * kMiB);
  EXPECT_NEAR(value(page, "ptr_resident_bytes", "Order") / all, 2.0 / 3, 0.3);
  EXPECT_NEAR(value(page, "ptr_resident_bytes", "Line") / all, 1.0 / 3, 0.11);
}

TEST_F(ServingTest, ShowsTheBusiestRootsAndSumsTheLaterTypesHoweverManyThereAre) {
  Heap heap = Heap::open("test", options());
  std::vector<Counts> roots;
  roots.reserve(300);
  for (int i = 0; i < 300; ++i) roots.push_back(heap.root<Counts>(fmt::format("root {}", i)));
  for (int i = 0; i < 1000; ++i) roots[250].put(1, 1);
  [&]<int... kNumbers>(std::integer_sequence<int, kNumbers...>) {
    (heap.make<shop::Kind<kNumbers>>().load(), ...);
  }(std::make_integer_sequence<int, 66>());
  const std::string page = scrape();
  EXPECT_EQ(values(page, "root_hits_total").size(), 100U);
  EXPECT_GE(value(page, "root_hits_total", "root 250"), 1000);
  EXPECT_EQ(values(page, "ptr_hits_total").size(), 64U);
  EXPECT_EQ(value(page, "ptr_hits_total", "(others)"), 3);
}

TEST_F(ServingTest, AScrapeLeavesOutQuietRootsToFitASmallBudget) {
  Heap heap = Heap::open("test", options(kSmallBudgetBytes));
  std::vector<Counts> roots;
  roots.reserve(100);
  for (int i = 0; i < 100; ++i) roots.push_back(heap.root<Counts>(fmt::format("{:x>200}", i)));
  for (int i = 0; i < 1000; ++i) roots[70].put(1, 1);
  heap.flush();
  const std::string page = scrape();
  EXPECT_GE(value(page, "root_hits_total", "x70"), 1000);
  EXPECT_LT(3 * page.size(), kSmallBudgetBytes / 8);
}

TEST_F(ServingTest, HeapsAndVersionsShareAPortAndLeaveItWhenTheyClose) {
  const auto heaps = [&](std::string_view name) {
    return values(scrape(), "program_budget_bytes", name).size();
  };
  Heap::open("first", options()).publish("rates");
  Heap reader = Heap::open_published("rates", options());
  Heap next = Heap::open("next", options());
  EXPECT_EQ(heaps("first"), 0U);
  EXPECT_EQ(heaps("next"), 1U);
  next.publish("rates");
  const std::optional<Heap> newer = reader.open_newer();
  const Counts scratch = reader.temporary<Counts>();
  EXPECT_EQ(heaps("rates"), 2U);
  EXPECT_EQ(heaps(""), 2U);
  reader.close();
  EXPECT_EQ(heaps(""), 1U);
}

TEST_F(ServingTest, ScrapesMayOverlapEvictionAndClosing) {
  const Heap stays = Heap::open("stays", options());
  const std::jthread scraper([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) EXPECT_THAT(scrape(), HasSubstr("stays"));
  });
  for (int round = 0; round < 3; ++round) {
    Heap heap = Heap::open("test", options(kSmallBudgetBytes));
    on_threads(2, [&](unsigned) {
      Counts map = heap.temporary<Counts>();
      for (std::uint64_t i = 0; i < 6000; ++i) {
        map.put(i, heap.make<shop::Order>().load().text[0]);
        if (i % 2000 == 0) map.clear();
      }
    });
    heap.destroy();
  }
}

TEST_F(ServingTest, ABadAddressIsRefusedBeforeTheHeapIsTakenOver) {
  Heap owner = Heap::open("test", options());
  for (const std::string& address : Words{"nonsense", "127.0.0.1:0"})
    EXPECT_THROW(Heap::open("test", {.take_over = true, .metrics_listen = address}),
                 InvalidArgument)
        << address;
  EXPECT_THROW(Heap::open("test", {.metrics_listen = pool().address(NodeKind::kServer, 0)}),
               InvalidArgument);
  owner.root<Counts>("map").put(1, 1);
  owner.close();
}

TEST_F(ServingTest, AHandoverTakesThePortOnceTheLastOwnerHasLeftIt) {
  const Heap last_owner = Heap::open("test");
  const transport::Endpoint endpoint = transport::Endpoint::parse(port.address());
  FileDescriptor last_owners_port = transport::open_socket(endpoint, SOCK_STREAM);
  transport::set_option(last_owners_port, SOL_SOCKET, SO_REUSEADDR, 1);
  transport::bind_socket(last_owners_port, endpoint);
  ASSERT_EQ(listen(last_owners_port.get(), 1), 0);

  HeapOptions asking = options();
  asking.ask_for_handover = true;
  const Heap heap = Heap::open("test", asking);
  last_owners_port = {};
  const Instant deadline = Clock::now() + std::chrono::seconds(60);
  while (!ask("")) {
    ASSERT_LT(Clock::now(), deadline);
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_EQ(value(scrape(), "program_budget_bytes"), 64 * kMiB);
}

TEST_F(ServingTest, ATakeOverOpensWhileTheLastOwnerHasThePort) {
  const Heap last_owner = Heap::open("test");
  const transport::Endpoint endpoint = transport::Endpoint::parse(port.address());
  const FileDescriptor last_owners_port = transport::open_socket(endpoint, SOCK_STREAM);
  transport::set_option(last_owners_port, SOL_SOCKET, SO_REUSEADDR, 1);
  transport::bind_socket(last_owners_port, endpoint);
  ASSERT_EQ(listen(last_owners_port.get(), 1), 0);

  HeapOptions taking = options();
  taking.take_over = true;
  EXPECT_NO_THROW(Heap::open("test", taking));
}

TEST_F(ServingTest, AVersionIsServedAfterASecondOpeningOfItHasClosed) {
  Heap::open("draft").publish("test");
  const Heap heap = Heap::open_published("test", options());
  Heap::open_published("test", options(32 * kMiB)).close();
  EXPECT_EQ(value(scrape(), "program_budget_bytes"), 64 * kMiB);
}

TEST_F(ServingTest, LeavesSigpipeAloneAndOutlivesClientsThatMisbehave) {
  const auto before = std::signal(SIGPIPE, SIG_DFL);
  const Heap heap = Heap::open("test", options());
  std::vector<FileDescriptor> silent(30);
  for (FileDescriptor& socket : silent) socket = ask("GET /met");
  for (int i = 0; i < 30; ++i) ask(kRequest);  // Each leaves before its answer.
  EXPECT_THAT(scrape("GET /other HTTP/1.1\r\n\r\n"), HasSubstr("only GET /metrics"));
  EXPECT_EQ(value(scrape(), "program_budget_bytes"), 64 * kMiB);
  EXPECT_EQ(std::signal(SIGPIPE, before), SIG_DFL);
}

TEST_F(ServingTest, ThePortClosesWithItsLastHeapAndOpensWithTheNext) {
  HeapOptions existing = options();
  existing.create = false;
  EXPECT_THROW(Heap::open("missing", existing), NotFound);
  EXPECT_FALSE(ask(""));
  for (int round = 0; round < 2; ++round) {
    Heap first = Heap::open("first", options());
    Heap second = Heap::open("second", options());
    const FileDescriptor silent = ask("");
    first.close();
    EXPECT_THAT(scrape(), HasSubstr("second"));
    second.destroy();
    EXPECT_FALSE(ask(""));
  }
}

TEST_F(ServingTest, AChildDoesNotHoldThePort) {
  const Heap heap = Heap::open("test", options());
  const auto listens = [] {
    for (int fd = 0; fd < 1024; ++fd) {
      int accepts = 0;
      socklen_t length = sizeof accepts;
      if (getsockopt(fd, SOL_SOCKET, SO_ACCEPTCONN, &accepts, &length) == 0 && accepts != 0)
        return true;
    }
    return false;
  };
  ASSERT_TRUE(listens());
  const pid_t child = fork();
  if (child == 0) _exit(listens() ? 1 : 0);
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  EXPECT_THAT(scrape(), HasSubstr("test"));
}

TEST_F(ServingTest, NumbersDoNotFollowTheLocale) {
  struct Commas final : std::numpunct<char> {
    char do_decimal_point() const override { return ','; }
    std::string do_grouping() const override { return "\3"; }
  };
  const Heap heap = Heap::open("test", options());
  const std::locale before = std::locale::global({std::locale::classic(), new Commas});
  const std::string page = scrape();
  std::locale::global(before);
  EXPECT_EQ(value(page, "program_budget_bytes"), 64 * kMiB);
  EXPECT_THAT(page, HasSubstr(R"(le="0.00)"));
}

TEST(MetricsPortTest, DoesNotKeepAProcessFromEndingWithItsLastThread) {
#ifdef FARHEAP_SANITIZED
  GTEST_SKIP() << "a sanitizer may have a thread of its own, which never ends";
#endif
  const cluster::ReservedPort port;
  pid_t child = 0;
  on_new_thread([&] {
    child = fork();
    if (child == 0)
      per_process<std::shared_ptr<void>>() =
          runtime::open_metrics_port({.metrics_listen = port.address()});
  });
  ASSERT_GT(child, 0);
  int status = -1;
  if (!eventually([&] { return waitpid(child, &status, WNOHANG) == child; })) kill(child, SIGKILL);
  EXPECT_EQ(status, 0);
}

TEST_F(ServingTest, PrometheusAnswersEachOfTheDashboardsQueries) {
  Heap heap = Heap::open("caf\xe9 \"\\", options());
  Counts map = heap.root<Counts>(std::string("a\0\"\\\n\xff", 6));
  const Ptr<shop::Order> order = heap.make<shop::Order>();
  const std::jthread load([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(10ms)) {
      map.put(1, order.load().text[0]);
      order.evict();
    }
  });
  const std::filesystem::path& folder = pool().folder();
  const cluster::ReservedPort web;
  std::ofstream(folder / "prometheus.yml") << fmt::format(
      "global: {{scrape_interval: 1s}}\nscrape_configs: [{{job_name: farheap, static_configs: {}}},"
      " {{job_name: program, static_configs: [{{targets: ['{}']}}]}}]\n",
      pool().metrics_targets(), port.address());
  const cluster::ChildProcess prometheus(
      {{"prometheus", "--config.file", folder / "prometheus.yml", "--storage.tsdb.path",
        folder / "tsdb", "--web.listen-address", web.address()},
       {},
       folder / "prometheus.log"});

  const auto dashboard =
      nlohmann::json::parse(contents_of(FARHEAP_SOURCE_DIR "/packaging/dashboard.json"));
  std::set<std::string> queries;
  for (const auto& panel : dashboard.at("panels")) {
    for (const auto& target : panel.value("targets", nlohmann::json::array())) {
      queries.insert(absl::StrReplaceAll(target.at("expr").get<std::string>(),
                                         {{"$heap", ".*"}, {"$__rate_interval", "5m"}}));
    }
  }
  ASSERT_GT(queries.size(), 20U);
  const Words words = absl::StrSplit(dashboard.dump(), absl::ByAnyChar(" (){[,\""));
  for (const std::string& word : words) {
    if (word.starts_with("farheap_")) queries.insert(word);
  }
  for (const std::string& query : queries) {
    Outcome outcome;
    ASSERT_TRUE(eventually([&] {
      outcome = run({"promtool", "query", "instant", "http://" + web.address(), query});
      return outcome.status == 0 && outcome.output.find("=>") != std::string::npos;
    })) << query
        << '\n'
        << outcome.output;
  }
}

}  // namespace
}  // namespace farheap::testing
