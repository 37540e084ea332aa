// A record can end a restarted copy while a page of its twin's tail is on the way to it.
#include <gtest/gtest.h>

#include "base/units.hpp"
#include "disk/lone_replica.hpp"
#include "protocol/checksum.hpp"
#include "sim/world/simulated_disk.hpp"

namespace farheap::server {
namespace {

/// Keeps the last request to the twin.
struct LineToTwin final : Outputs {
  static constexpr ConnectionId kConnection = 2;

  void send(ConnectionId connection, std::string frame) override {
    if (connection == kConnection) last = std::move(frame);
  }
  ConnectionId dial(protocol::ServerId server, const std::string& /*address*/) override {
    return server;
  }
  void close(ConnectionId /*connection*/) override {}
  void tell_coordinators(const protocol::ControlMessage& /*message*/) override {}
  void report_soon() override {}

  protocol::DataRequest request() const {
    return protocol::decode<protocol::DataRequest>(last).value();
  }

  std::string last;
};

TEST(EndedComparison, TakesNoMoreOfItsTwinsTail) {
  sim::SimulatedDisk disk;
  initialise_disk(disk, kLoneIdentity);
  Script script(1);
  const std::string key = script.key(0, 1);
  {
    LoneReplica first(&disk);
    first.take(script.publish());
    first.take(script.write(0, {{1, key, "first"}}));
    first.settle();
  }
  Archive archive(disk);
  Holdings holdings(kLoneServer, {.capacity_bytes = 256 * kMiB});
  archive.restore(holdings);
  const agents::Registry agents;
  LineToTwin twin;
  Replica replica(holdings, 0, agents, twin);
  const auto publish = [&] {
    replica.on_control(protocol::RecordUpdate{std::get<protocol::HeapRecord>(script.publish())});
    disk.finish();
    replica.work();
  };
  const auto answer = [&](protocol::DataReply::Body body) {
    replica.on_frame(LineToTwin::kConnection,
                     protocol::encode(protocol::DataReply{twin.request().id, std::move(body)}));
  };

  script.record.shards[0] = {
      .epoch = 2, .members = {{2}, {3, 2, 2}}, .ousted = {{kLoneServer, 0, 2}}};
  publish();
  replica.on_control(protocol::Briefing{{{kLoneHeap, 2}}});
  ShardCopy& copy = holdings.find(kLoneHeap)->shard(0);
  protocol::CopyState ahead = copy.state();
  ahead.newest = ahead.extent.through = {1, 2};
  answer(ahead);
  ASSERT_TRUE(std::holds_alternative<protocol::PullTail>(twin.request().body));

  script.record.shards[0] = {.epoch = 2, .members = {{2}, {3}}};
  publish();
  const std::uint32_t checksum = protocol::object_checksum(kLoneHeap, 1, key, "second");
  answer(protocol::ObjectPage{.objects = {{1, {1, 2}, checksum, false, key, "second"}}});
  EXPECT_EQ(copy.held(), nullptr);
}

}  // namespace
}  // namespace farheap::server
