// What an agent call may do to its server: the memory that it takes, and what it throws.
#include <gmock/gmock.h>

#include "agents/query_agent.hpp"
#include "agents/row_group.hpp"
#include "agents/slice_agent.hpp"
#include "server/replica_fixture.hpp"
#include "server/store_fixture.hpp"

namespace farheap::server {
namespace {

class AgentJobTest : public ReplicaTest {
 protected:
  /// Takes all of the first server's memory for buffers but this much.
  MemoryBudget::Charge leave_for_buffers(std::size_t bytes) {
    MemoryBudget& budget = server(1).holdings.store().budget();
    return budget.charge(budget.plan().counted_bytes - budget.held_bytes() - bytes);
  }
};

/// Throws something of its own at the call that its arguments name.
class ThrowingAgent final : public Agent {
 public:
  struct Trouble {};

  explicit ThrowingAgent(std::string_view where) : where_(where) { reach("start"); }
  void feed(std::string_view /*key*/, std::string_view /*value*/) override { reach("feed"); }
  std::size_t result_bytes() const override { return reach("result_bytes").size(); }
  std::string finish() override { return reach("finish"); }

 private:
  std::string reach(std::string_view call) const {
    if (call == where_) throw Trouble();  // NOLINT(*-exception-baseclass)
    return {};
  }

  std::string where_;
};

TEST_F(AgentJobTest, WhateverAPlugInThrowsFailsThatCallAlone) {
  server(1).agents.add("throw", [](std::string_view where) -> std::unique_ptr<Agent> {
    return std::make_unique<ThrowingAgent>(where);
  });
  TestOwner owner = owner_at(1);
  owner.write(1, {{"k", "v"}});
  for (const char* where : {"start", "feed", "result_bytes", "finish"}) {
    EXPECT_EQ(owner.status_of(protocol::CallAgent{0, kContainer, "throw", where}),
              protocol::DataStatus::kBadRequest);
  }
  EXPECT_EQ(owner.status_of(protocol::CallAgent{0, kContainer, "throw", "nowhere"}),
            protocol::DataStatus::kOk);
}

TEST_F(AgentJobTest, APartOfALargeObjectTakesOneCopy) {
  TestOwner owner = owner_at(1);
  const std::string value = patterned(1, 6 * kMiB);
  owner.write(1, {{"k", value}, {"bad", value.substr(0, 200'000), kContainer, true}});
  const std::string range = protocol::encode(agents::SliceArguments{10, 6 * kMiB});
  const auto call = [&](std::string_view key) {
    return owner.ask_for<protocol::AgentResult>(
        protocol::CallAgent{0, kContainer, agents::kSliceAgent, range, {key}});
  };
  const MemoryBudget::Charge others = leave_for_buffers(12 * kMiB);
  EXPECT_TRUE(protocol::decode<agents::SliceResult>(call("k").result).value().at(0).bytes ==
              value.substr(10));
  EXPECT_EQ(call("bad").corrupt_key, "bad");
}

TEST_F(AgentJobTest, ACallWithKeysEndsAtAPageOnlyIfItAsksTo) {
  TestOwner owner = owner_at(1);
  const std::string value(100'000, 'v');
  owner.write(1, {{"a", value}, {"b", value}, {"c", value}});
  const std::string range = protocol::encode(agents::SliceArguments{0, kMiB});
  protocol::CallAgent call{0, kContainer, agents::kSliceAgent, range, {"a", "b", "c"}};
  EXPECT_EQ(owner.ask_for<protocol::AgentResult>(call).next_hash, std::nullopt);
  call.from_hash = 150'000;
  EXPECT_EQ(owner.ask_for<protocol::AgentResult>(call).next_hash, 2U);
}

TEST_F(AgentJobTest, AQueryDeclinesAnObjectThatItHasNoMemoryFor) {
  agents::Columns rows(1);
  rows[0].ints.assign(agents::kMaxGroupRows, 1);
  TestOwner owner = owner_at(1);
  agents::GroupEncoder encoder(agents::kMaxGroupRows);
  owner.write(1, {{"k", encoder.encode_all(agents::borrow(rows)).at(0).bytes}});
  const auto declines = [&](std::size_t text_bytes) {
    const std::string plan = protocol::encode(agents::Plan{
        .program = {{.type = ColumnType::kString, .text = std::string(text_bytes, 't')}},
        .outputs = {0}});
    const auto reply = owner.ask_for<protocol::AgentResult>(
        protocol::CallAgent{0, kContainer, agents::kQueryAgent, plan, {"k"}});
    return !protocol::decode<agents::Partial>(reply.result).value().declined.empty();
  };
  EXPECT_TRUE(declines(4000));
  EXPECT_FALSE(declines(500));
  const MemoryBudget::Charge others = leave_for_buffers(8 * kMiB);
  EXPECT_TRUE(declines(500));
  EXPECT_FALSE(declines(5));
}

}  // namespace
}  // namespace farheap::server
