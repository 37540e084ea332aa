#include "faults/fault_test.hpp"

#include <unistd.h>

#include <cstdlib>

namespace farheap::faults {

bool eventually(FunctionRef<bool()> test) {
  for (const Instant deadline = Clock::now() + 60s; Clock::now() < deadline;
       std::this_thread::sleep_for(10ms)) {
    if (test()) return true;
  }
  return false;
}

void insist(FunctionRef<void()> call) {
  const bool worked = eventually([&] {
    try {
      call();
      return true;
    } catch (const Unavailable&) {
      return false;
    }
  });
  if (!worked) call();
}

std::jthread repeat_in_background(std::function<void()> step) {
  return std::jthread([step = std::move(step)](const std::stop_token& stop) {
    try {
      while (!stop.stop_requested()) step();
    } catch (const std::exception& error) {
      ADD_FAILURE() << "in the background: " << error.what();
    }
  });
}

void FaultTest::start(std::size_t servers, std::uint64_t capacity_bytes) {
  start({.servers = servers, .server = {.capacity_bytes = capacity_bytes}});
}

void FaultTest::start(cluster::ClusterOptions options) {
  ::setenv("FARHEAP_NAME", kMe, 1);
  rules_ = ::testing::TempDir() + "farheap-rules-" + std::to_string(::getpid());
  network_ = std::make_unique<chaos::Network>(rules_);
  options.before_launch = [this](cluster::Launch& launch) { network_->connect(launch); };
  start_pool(options);
  stage_ = std::make_unique<chaos::Stage>(pool(), *network_);
  wait_until_whole();
  // Or the first heap could be placed without a server that the test then kills.
  pool().wait_until([](const cluster::ClusterStatus& status) {
    return status.json.find(R"("reached":false)") == std::string::npos;
  });
}

void FaultTest::open(const HeapOptions& options) {
  table_.reset();
  heap_.reset();
  insist([&] { heap_ = std::make_unique<Heap>(open_heap(options)); });
  insist([&] { table_ = std::make_unique<Table>(*heap_); });
}

void FaultTest::open_with(Keys keys, const HeapOptions& options) {
  open(options);
  insist([&] { table().write(keys, 1); });
  insist([&] { table().push_out(keys); });
}

void FaultTest::wait_for_servers(std::size_t up) {
  pool().wait_until([&](const cluster::ClusterStatus& status) { return status.servers_up == up; });
}

cluster::ServerSummary FaultTest::summary_of(std::size_t index) {
  for (const cluster::ServerSummary& summary : pool().status().servers) {
    if (summary.up && summary.address == pool().address(NodeKind::kServer, index)) return summary;
  }
  return {};
}

std::vector<Version> FaultTest::read_without(std::size_t index, Keys keys) {
  table().push_out(keys);
  network().partition(kMe, server(index).name());
  std::vector<Version> versions = table().read(keys);
  network().heal();
  return versions;
}

void FaultTest::lose_server(std::size_t index, Keys keys) {
  insist([&] { table().push_out(keys); });
  stage().kill(server(index));
}

void FaultTest::TearDown() {
  // Closing the heap flushes it, which needs a pool that works.
  if (stage_) {
    EXPECT_THAT(stage_->crashes(), ::testing::IsEmpty());
    stage_->heal();
  }
  table_.reset();
  heap_.reset();
  PoolTest::TearDown();
  std::filesystem::remove(rules_);
}

}  // namespace farheap::faults
