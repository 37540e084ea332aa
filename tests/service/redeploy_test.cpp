// The example service is replaced while its clients check every answer.
#include <array>
#include <atomic>
#include <chrono>
#include <deque>
#include <fstream>
#include <string>
#include <thread>
#include <utility>
#include <vector>

// Older versions of Asio need <utility> first.
#include <boost/asio/ip/tcp.hpp>

#include "cluster/child_process.hpp"
#include "support/pool_test.hpp"

namespace farheap::testing {
namespace {

using namespace std::chrono_literals;

class ServiceTest : public PoolTest {
 protected:
  static constexpr std::uint64_t kClients = 4;
  static constexpr std::uint64_t kKeysEach = 50;

  cluster::ClusterOptions pool_options() const override {
    return {.coordinator_flags = {"--owner-timeout", "60s"}};
  }

  static void await(const auto& is_so) {
    while (!HasFailure() && !is_so()) std::this_thread::sleep_for(5ms);
  }

  void start_service() {
    log_ = pool().folder() / ("service-" + std::to_string(services_.size()));
    services_.emplace_back(
        cluster::ChildOptions{.command = {cluster::sibling_program("example-service"), "0"},
                              .environment = pool().client_environment(),
                              .log_file = log_});
  }

  void send_clients_to_newest() {
    await([&] {
      std::ifstream log(log_);
      std::string line;
      const bool listens = std::getline(log, line) && !log.eof() && line.starts_with("listening");
      if (listens) port_ = std::stoi(line.substr(line.rfind(':') + 1));
      EXPECT_FALSE(services_.back().poll()) << line;
      return listens;
    });
    // Each client then checks each of its keys.
    for (const std::atomic<std::uint64_t>& adds : adds_)
      await([&, before = adds.load()] { return adds > before + kKeysEach + 1; });
  }

  // A request that is refused goes to the next service. Every other must give the exact total.
  void run_client(const std::stop_token& stop, std::uint64_t client) {
    std::atomic<std::uint64_t>& adds = adds_[client];
    for (int port = 0; !stop.stop_requested() && !HasFailure();) {
      await([&] { return port_ != port || stop.stop_requested(); });
      boost::asio::ip::tcp::iostream service("127.0.0.1", std::to_string(port = port_));
      for (std::string reply; !stop.stop_requested(); ++adds) {
        service << "add " + std::to_string((client * kKeysEach) + (adds % kKeysEach)) + " 1\n"
                << std::flush;
        ASSERT_TRUE(std::getline(service, reply));
        if (reply.find("was handed over") != std::string::npos) break;
        ASSERT_EQ(reply, "ok " + std::to_string((adds / kKeysEach) + 1));
      }
    }
  }

  std::deque<cluster::ChildProcess> services_;

 private:
  std::filesystem::path log_;
  std::atomic<int> port_{0};
  std::array<std::atomic<std::uint64_t>, kClients> adds_{};
};

TEST_F(ServiceTest, IsRedeployedTwiceUnderLoadWhileAServerDies) {
  std::vector<std::jthread> clients;
  for (std::uint64_t client = 0; client < kClients; ++client)
    clients.emplace_back([=, this](const std::stop_token& stop) { run_client(stop, client); });
  for (int deployment = 0; deployment < 3; ++deployment) {
    start_service();
    if (deployment == 1) pool().kill(cluster::NodeKind::kServer, 0);
    send_clients_to_newest();
  }
  clients.clear();
  for (const std::size_t replaced : {0U, 1U}) {
    await([&] { return services_[replaced].poll().has_value(); });
    EXPECT_EQ(services_[replaced].poll(), 0);
  }
}

}  // namespace
}  // namespace farheap::testing
