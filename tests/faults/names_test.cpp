// Coordinators that are known by name. A mock resolver stands in for the system's.
#include <fmt/core.h>

#include <atomic>

#include "cluster/child_process.hpp"
#include "faults/fault_test.hpp"
#include "faults/forget_connections.hpp"
#include "server/server.hpp"
#include "transport/address.hpp"

namespace farheap::faults::names {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class Names : public FaultTest {
 protected:
  /// The only servers are in this process, and use the mock. Killed ones could still be witnesses
  /// when the coordinator moves, and its successor would have to wait for them.
  void start_named() {
    start_pool({.servers = 0, .before_launch = [this](cluster::Launch& launch) {
                  if (launch.kind == NodeKind::kCoordinator) coordinator_ = launch;
                }});
    port_ = std::to_string(transport::Endpoint::parse(pool().pool()).port());
    transport::set_resolver_for_tests([host = host_](const std::string& name) {
      if (name != "coordinator.test") throw InvalidArgument("the mock has no such name");
      return transport::Endpoint::of_host(fmt::format("127.0.0.{}", host->load()));
    });
    for (const char* domain : {"a", "b"}) {
      servers_.push_back(
          std::make_unique<server::Server>(server::ServerOptions{.coordinators = list(),
                                                                 .key_file = pool().secret_file(),
                                                                 .capacity_bytes = 64 * kMiB,
                                                                 .failure_domain = domain}));
    }
  }
  std::string list() const { return fmt::format("misspelt.test:{0},coordinator.test:{0}", port_); }

  void move_the_coordinator() {
    pool().kill(NodeKind::kCoordinator, 0);
    for (std::string& word : coordinator_.command) {
      if (word.starts_with("--listen=")) word = "--listen=127.0.0.2:" + port_;
    }
    moved_.emplace(cluster::ChildOptions{coordinator_.command, {}, pool().folder() / "moved.log"});
    *host_ = 2;
  }

  /// A new heap needs two servers that the coordinator can hear.
  void expect_all_find_it(Heap& open_before) {
    Heap::open("new", {.pool = list()}).close();
    open_before.destroy();
  }

  void TearDown() override {
    servers_.clear();
    moved_.reset();
    transport::set_resolver_for_tests(nullptr);
    FaultTest::TearDown();
  }

 private:
  std::shared_ptr<std::atomic<int>> host_ = std::make_shared<std::atomic<int>>(1);
  std::string port_;
  cluster::Launch coordinator_;
  std::optional<cluster::ChildProcess> moved_;
  std::vector<std::unique_ptr<server::Server>> servers_;
};

TEST_F(Names, ACoordinatorIsFoundAgainAtANewAddress) {
  start_named();
  Heap heap = Heap::open("old", {.pool = list()});
  move_the_coordinator();
  expect_all_find_it(heap);
}

TEST_F(Names, ItIsFoundThoughItsOldHostVanishedWithoutAWord) {
  start_named();
  Heap heap = Heap::open("old", {.pool = list()});
  ASSERT_EQ(forget_connections({pool().pool()}), 3);
  move_the_coordinator();
  expect_all_find_it(heap);
}

TEST_F(Names, OnlyAListWithNoGoodNameIsAnError) {
  start_named();
  EXPECT_THAT([] { Heap::open("none", {.pool = "one.test:1,two.test:2"}); },
              ThrowsMessage<InvalidArgument>(HasSubstr("the mock has no such name")));
}

TEST_F(Names, TheLastAnswerServesWhileTheResolverHangs) {
  start_named();
  const auto hanging = std::make_shared<std::atomic<bool>>(false);
  transport::set_resolver_for_tests([hanging](const std::string& /*name*/) {
    hanging->wait(true);
    return transport::Endpoint::loopback();
  });
  Heap::open("before", {.pool = list()}).close();
  *hanging = true;
  std::this_thread::sleep_for(600ms);  // The answer is now too old to be trusted without asking.
  EXPECT_NO_THROW(Heap::open("during", {.pool = list()}).close());
  *hanging = false;
  hanging->notify_all();
}

}  // namespace
}  // namespace farheap::faults::names
