// Credit, quotas and a full server.
#include "protocol/journal_footprint.hpp"
#include "server/replica_fixture.hpp"

namespace farheap::server {
namespace {

using protocol::DataStatus;
using Credit = ReplicaTest;

protocol::CreditGrant ask(TestOwner& owner, std::uint64_t needed, std::uint64_t wanted) {
  return owner.ask_for<protocol::CreditGrant>(protocol::AskCredit{needed, wanted});
}

TEST_F(Credit, IsSpentByGrowthAndEarnedByFrees) {
  TestOwner owner = owner_at(1);
  ask(owner, 1, 10'000);
  owner.write(1, {{"k", std::string(100, 'v')}});
  EXPECT_EQ(owner.balance.credit_bytes, 10'000 - protocol::footprint(1, 100));
  owner.write(2, {{"k", std::string(100, 'w')}});
  EXPECT_EQ(owner.balance.used_bytes, protocol::footprint(1, 100));
  owner.write(3, {{"k", std::nullopt}});
  EXPECT_EQ(owner.balance.credit_bytes, 10'000U);
  EXPECT_EQ(owner.balance.used_bytes, 0U);
}

TEST_F(Credit, IsNotEarnedByFreeingWhatWasOverdrawn) {
  TestOwner owner = owner_at(1);
  const std::uint64_t one = protocol::footprint(1, 1);
  ask(owner, one, one);
  owner.write(1, {{"a", "v"}, {"b", "v"}});
  owner.write(3, {{"b", std::nullopt}});
  EXPECT_EQ(owner.balance.credit_bytes, 0U);
  owner.write(4, {{"a", std::nullopt}});
  EXPECT_EQ(owner.balance.credit_bytes, one);
}

TEST_F(Credit, NeverExceedsTheAllowanceAndLapsesAtACloseOrAnOpen) {
  server(1).replica.on_control(protocol::Allowance{1000});
  TestOwner first = owner_at(1);
  TestOwner first_again = owner_at(1);
  EXPECT_EQ(ask(first, 900, UINT64_MAX).balance.credit_bytes, 900U + (100 / 8));
  ++record.heap;
  publish();
  TestOwner second = owner_at(1);
  EXPECT_LT(ask(second, 200, 200).balance.credit_bytes, 200U);
  first.hang_up();
  EXPECT_LT(ask(second, 200, 200).balance.credit_bytes, 200U);
  first_again.hang_up();
  EXPECT_LT(ask(second, 200, 200).balance.credit_bytes, 200U);
  --record.heap;
  const auto token = std::exchange(record.owner_token, 0);
  publish();
  ++record.heap;
  record.owner_token = token;
  EXPECT_EQ(ask(second, 1000, 1000).balance.credit_bytes, 1000U);
  ++record.owner_epoch;
  publish();
  EXPECT_EQ(server(1).holdings.ledger().server_balance().credit_bytes, 0U);
}

TEST_F(Credit, IsNotSoldFromTheRoomOfADropThatTheAllowanceHasNotCounted) {
  const auto allow = [this](std::uint64_t counted_drops) {
    server(1).replica.on_control(
        protocol::Allowance{.limit_bytes = 100'000, .counted_drops = counted_drops});
  };
  allow(0);
  ASSERT_EQ(owner_at(1).write(1, {{"k", std::string(90'000, 'v')}}), DataStatus::kOk);
  set_members({{2}, {3}});
  publish();
  ++record.heap;
  set_members({{1}, {2}});
  publish();
  TestOwner rival = owner_at(1);
  EXPECT_LT(ask(rival, 50'000, 50'000).balance.credit_bytes, 10'000U);
  allow(0);
  EXPECT_LT(ask(rival, 50'000, 50'000).balance.credit_bytes, 10'000U);
  EXPECT_EQ(server(1).reporter.heartbeat({}).drop_count, 1U);
  allow(1);
  EXPECT_EQ(ask(rival, 50'000, 50'000).balance.credit_bytes, 50'000U);
}

TEST_F(Credit, OfAnOwnerThatLeftAJournalIsKeptForTheRedo) {
  server(1).replica.on_control(protocol::Allowance{100'000});
  Ledger& ledger = server(1).holdings.ledger();
  TestOwner crashed = owner_at(1);
  ask(crashed, 90'000, 90'000);
  crashed.write(1, {{"piece", "a group", protocol::kJournalContainer}});
  crashed.hang_up();
  ++record.owner_epoch;
  publish();
  TestOwner heir = owner_at(1);
  ask(heir, 0, 0);
  ++record.heap;
  publish();
  TestOwner rival = owner_at(1);
  EXPECT_LT(ask(rival, 50'000, 50'000).balance.credit_bytes, 10'000U);
  ask(rival, 0, 0);
  --record.heap;

  ASSERT_EQ(heir.write(1, {{"k", std::string(60'000, 'v')}}), DataStatus::kOk);
  EXPECT_EQ(heir.balance.used_bytes + ledger.server_balance().credit_bytes, 90'000U);
  ASSERT_EQ(heir.write(2, {{"piece", std::nullopt, protocol::kJournalContainer}}), DataStatus::kOk);
  EXPECT_EQ(ledger.server_balance().credit_bytes, 0U);
}

TEST_F(Credit, AQuotaBindsOnlyItsTenant) {
  server(1).replica.on_control(protocol::Allowance{kCapacityBytes, {{"blue", 500}}});
  TestOwner blue = owner_at(1);
  const protocol::CreditGrant grant = ask(blue, 501, 501);
  EXPECT_TRUE(grant.is_short);
  EXPECT_LE(grant.balance.credit_bytes, 500U);
  ++record.heap;
  record.tenant = "red";
  publish();
  TestOwner red(*this, 1, "red");
  red.greet();
  EXPECT_EQ(ask(red, 501, 501).balance.credit_bytes, 501U);
}

TEST_F(Credit, AnOverdrawnServerStillOverwritesAndFrees) {
  TestOwner owner = owner_at(1);
  const std::string value(100'000, 'v');
  std::uint64_t number = 1;
  while (owner.write(number, {{std::to_string(number), value}}) == DataStatus::kOk) {
    ASSERT_LT(++number, 100U);
  }
  EXPECT_GT(used_bytes(1), kCapacityBytes);
  EXPECT_EQ(owner.write(number, {{"new", value}}), DataStatus::kNoSpace);
  EXPECT_EQ(owner.write(number, {{"1", value}, {"2", std::nullopt}, {"3", std::nullopt}}),
            DataStatus::kKept);
  EXPECT_EQ(owner.write(number + 3, {{"new", value}}), DataStatus::kOk);
}

}  // namespace
}  // namespace farheap::server
