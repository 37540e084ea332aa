// Metrics and alert rules, judged by a real Prometheus.
#include <absl/strings/str_split.h>

#include <set>

#include "cli/shell.hpp"

namespace farheap::testing {
namespace {

constexpr const char* kRules = FARHEAP_SOURCE_DIR "/packaging/alerts.yml";

TEST(Alerts, PromtoolAcceptsTheRulesAndTheyFireWhenTheyShould) {
  const Outcome checked = run({"promtool", "check", "rules", kRules});
  EXPECT_EQ(checked.status, 0) << checked.output;
  const Outcome tested =
      run({"promtool", "test", "rules", FARHEAP_SOURCE_DIR "/tests/cli/alerts_test.yml"});
  EXPECT_EQ(tested.status, 0) << tested.output;
}

TEST(Units, KeepRestartingANodeThatCannotStartYet) {
  for (const std::string role : {"server", "coordinator"}) {
    const std::string unit =
        contents_of(FARHEAP_SOURCE_DIR "/packaging/farheap-" + role + ".service");
    EXPECT_LT(unit.find("\nStartLimitIntervalSec=0\n"), unit.find("[Service]")) << role;
  }
}

class Metrics : public ShellTest {
 protected:
  cluster::ClusterOptions pool_options() const override {
    return {.server = {.disk = true, .flash = true}, .metrics = true};
  }

  /// Whether the expression comes to have a result.
  bool finds(const std::string& expression) const {
    return eventually([&] {
      const Outcome outcome =
          run({"promtool", "query", "instant", "http://" + port.address(), expression});
      return outcome.status == 0 && outcome.output.find("=>") != std::string::npos;
    });
  }

  const cluster::ReservedPort port;
};

// The address is from the range for documentation, so no HTTP library can listen there.
TEST_F(Metrics, AnIpv6AddressThatCannotBeServedIsRefusedWithAHint) {
  for (Words node : {Words{"server", "--coordinators", pool().pool(), "--capacity", "16MiB"},
                     Words{"coordinator", "--etcd", "http://" + pool().address(NodeKind::kEtcd, 0),
                           "--etcd-prefix", "/other/"}}) {
    node.insert(node.end(), {"--listen", port.address(), "--secret-file", pool().secret_file(),
                             "--metrics-listen", "[2001:db8::1]:9400"});
    const Outcome outcome = farheap(node);
    EXPECT_NE(outcome.status, 0);
    EXPECT_THAT(outcome.output, HasSubstr("without IPv6, so try an IPv4 address"));
  }
}

TEST_F(Metrics, PrometheusScrapesEverySeriesThatTheAlertsUse) {
  const std::filesystem::path& folder = pool().folder();
  std::ofstream(folder / "prometheus.yml")
      << "global: {scrape_interval: 1s, evaluation_interval: 1s}\nrule_files: ['" << kRules
      << "']\nscrape_configs: [{job_name: farheap, static_configs: " << pool().metrics_targets()
      << "}]\n";
  const cluster::ChildProcess prometheus(
      {{"prometheus", "--config.file", folder / "prometheus.yml", "--storage.tsdb.path",
        folder / "tsdb", "--web.listen-address", port.address()},
       {},
       folder / "prometheus.log"});
  fill(1000);
  pool().call("tenant.quota", R"({"tenant": "default", "bytes": 1000000000})");
  pool().call("tenant.quota", R"({"tenant": "a\"b\\c", "bytes": 1})");

  ASSERT_TRUE(finds("sum(up) == 4")) << contents_of(folder / "prometheus.log");
  EXPECT_TRUE(finds("farheap_pool_used_bytes == scalar(sum(farheap_server_used_bytes)) > 2e6"));
  EXPECT_TRUE(finds(R"(farheap_tenant_quota_bytes{tenant="a\"b\\c"} == 1)"));
  EXPECT_TRUE(finds(R"(farheap_server_read_seconds_bucket{le="+Inf"})"));
  {
    Heap busy = Heap::open("caf\xe9 \"\\", {.key_file = pool().tenant_key_file("busy")});
    const std::jthread load([map = busy.root<Map>("map")](const std::stop_token& stop) mutable {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(10ms)) {
        map.put(1, map.get(1).value_or("value"));
        map.ref(1).evict();
        for (const auto& [key, value] : map) EXPECT_EQ(value, "value");
      }
    });
    for (const std::string kind : {"reads", "writes", "pages"}) {
      EXPECT_TRUE(finds("farheap_heap_" + kind + R"(_per_second{heap=~"caf. \"\\\\"} > 0)"))
          << kind;
      EXPECT_TRUE(finds("farheap_tenant_" + kind + R"(_per_second{tenant="busy"} > 0)")) << kind;
    }
    EXPECT_TRUE(finds(R"(farheap_tenant_writes_per_second{tenant="default"} == 0)"));
    EXPECT_TRUE(eventually([&] {
      return ::testing::Value(farheap({"status"}).output,
                              ::testing::ContainsRegex("busy +caf.*busy +.all. +[1-9]"));
    }));
  }
  const Words words = absl::StrSplit(contents_of(kRules), absl::ByAnyChar(" \n()["));
  for (const std::string& word : std::set(words.begin(), words.end())) {
    ASSERT_TRUE(!word.starts_with("farheap_") || finds(word)) << word;
  }

  // However short the drain was, it keeps the alert for a stopped server from firing.
  pool().ask_to_stop(NodeKind::kServer, 2);
  ASSERT_TRUE(eventually([&] { return pool().exit_status(NodeKind::kServer, 2).has_value(); }));
  ASSERT_TRUE(finds("farheap_pool_server_up == 0"));
  EXPECT_TRUE(finds("farheap_pool_server_up == 0 and farheap_pool_server_draining == 1"));

  close_heap();
  pool().kill(NodeKind::kServer, 0);
  pool().kill(NodeKind::kServer, 1);
  EXPECT_TRUE(
      finds(R"(ALERTS{alertname="FarheapDegraded"} or ALERTS{alertname="FarheapDataLost"})"));
}

}  // namespace
}  // namespace farheap::testing
