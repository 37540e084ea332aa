// A drain ends with its server's process, and with nothing less.
#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

class LastingDrain : public ModelPool {
 protected:
  void SetUp() override {
    start(4);
    open("orders", kMiB);
    run_for(1s);
    ASSERT_EQ(call("server.drain", {{"server", hex_id(1)}}).verdict, Verdict::kOk);
    run_for(20s);
    ASSERT_EQ(shown()["shards"], 0);
  }

  nlohmann::json shown() {
    return nlohmann::json::parse(call("server.show", {{"server", hex_id(1)}}).body);
  }
};

TEST_F(LastingDrain, OutlastsRefusedConnections) {
  server(1).state = ModelServer::State::kPaused;
  run_for(1s);
  leader().machine->probe_refused(1, now);
  run_for(1s);
  server(1).state = ModelServer::State::kRunning;
  run_for(1s);
  EXPECT_EQ(shown()["draining"], true);
}

TEST_F(LastingDrain, IsSeenToHaveEndedOnceAnotherProcessHasTheAddress) {
  EXPECT_EQ(shown()["replaced"], false);
  restart(1);
  run_for(1s);
  EXPECT_EQ(shown()["replaced"], true);
  EXPECT_FALSE(store.entries.contains("drain1/" + hex_id(1)));
}

}  // namespace
}  // namespace farheap::coordinator
