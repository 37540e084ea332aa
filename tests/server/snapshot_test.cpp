// A snapshot beside writes that arrive out of order, as they do after a refusal, and corrupt keys.
#include <gmock/gmock.h>

#include "protocol/container_drop.hpp"
#include "protocol/corrupt_key.hpp"
#include "replica_fixture.hpp"

namespace farheap::server {
namespace {

class SnapshotTest : public ReplicaTest {
 protected:
  using Status = protocol::DataStatus;

  SnapshotTest() {
    owner.write(1, {{"a", "1"}, {"b", "2"}});
    reader.hello = {.server = 1, .heap = kHeap, .owner_token = protocol::kReadersToken};
    EXPECT_EQ(reader.status_of(reader.hello), Status::kOk);
    reader.ask_for<protocol::Frozen>(protocol::Freeze{});
    EXPECT_EQ(owner.write(3, {{"a", "refused"}}), Status::kNotServed);
    EXPECT_EQ(reader.status_of(protocol::Thaw{}), Status::kOk);
  }
  Change drop_through(std::uint64_t number) const {
    protocol::ContainerDrop drop{kContainer, {record.owner_epoch, number}};
    return {drop.key_in(kHeap, 0, 1), std::nullopt, protocol::kDropsContainer};
  }
  /// As failing memory would. A mask of one bit can be guessed.
  void spoil_key(std::string_view key, char mask) {
    const Table& table = *server(1).holdings.find(kHeap)->shard(0).held()->find(kContainer);
    const std::string_view stored = table.find(table.hash_of(key), key)->key();
    *const_cast<char*>(stored.data()) ^= mask;  // NOLINT(*-const-cast)
  }
  void expect_as_frozen() {
    std::vector<std::string_view> values;
    const auto page = reader.ask_for<protocol::ScanResult>(protocol::Scan{0, kContainer});
    for (const protocol::ScanItem& item : page.items) values.push_back(item.value);
    EXPECT_THAT(values, ::testing::UnorderedElementsAre("1", "2"));
  }

  TestOwner owner = owner_at(1);
  TestOwner reader{*this, 1};
};

TEST_F(SnapshotTest, KeepsWhatAWriteReplacesAfterItsContainerWasDropped) {
  owner.write(4, {drop_through(3)});
  owner.write(3, {{"a", "late"}});
  expect_as_frozen();
  owner.write(5, {}, 4);
  expect_as_frozen();
}

TEST_F(SnapshotTest, KeepsWhatALateDropSweepsOut) {
  owner.write(4, {{"c", "newer"}});
  owner.write(3, {drop_through(2)});
  run_for(std::chrono::milliseconds(100));
  ASSERT_EQ(owner.read("a"), std::nullopt);
  expect_as_frozen();
}

/// The copy has write 9, and lacks 3 to 8.
class SnapshotWithAGap : public SnapshotTest {
 protected:
  void freeze_after(const Change& ninth) {
    ASSERT_EQ(owner.write(9, {ninth}), Status::kOk);
    reader.ask_for<protocol::Frozen>(protocol::Freeze{});
    ASSERT_EQ(reader.status_of(protocol::Thaw{}), Status::kOk);
  }
};

TEST_F(SnapshotWithAGap, HidesWritesThatAreSentAgain) {
  freeze_after({"other", "9", kContainer + 1});
  ASSERT_EQ(owner.write(1, {{"a", "1"}, {"b", "2"}, {"a", "3"}, {"c", "4"}, {"b", std::nullopt}}),
            Status::kOk);
  ASSERT_EQ(owner.read("a"), "3");
  expect_as_frozen();
  owner.write(10, {{"a", "10"}, {"c", "11"}}, 9);
  expect_as_frozen();
}

TEST_F(SnapshotWithAGap, HidesADropThatIsSentAgain) {
  freeze_after({"other", "9", kContainer + 1});
  ASSERT_EQ(owner.write(3, {drop_through(2), {"c", "4"}}), Status::kOk);
  ASSERT_EQ(owner.read("a"), std::nullopt);
  expect_as_frozen();
  owner.write(10, {}, 9);
  expect_as_frozen();
}

TEST_F(SnapshotWithAGap, BringsNothingBackThatItsOwnDropHadErased) {
  freeze_after(drop_through(8));
  ASSERT_EQ(owner.write(3, {{"a", "3"}}), Status::kOk);
  EXPECT_THAT(reader.ask_for<protocol::ScanResult>(protocol::Scan{0, kContainer}).items,
              ::testing::IsEmpty());
}

TEST_F(SnapshotTest, EndsRatherThanCopyAValueThatThereIsNoMemoryFor) {
  constexpr std::size_t kValueBytes = std::size_t{4} << 20;
  ASSERT_EQ(owner.write(3, {{"large", std::string(kValueBytes, 'x')}}), Status::kOk);
  reader.ask_for<protocol::Frozen>(protocol::Freeze{});
  ASSERT_EQ(reader.status_of(protocol::Thaw{}), Status::kOk);
  MemoryBudget& budget = server(1).holdings.store().budget();
  const auto used_bytes = [&] { return budget.held_bytes() + budget.buffer_bytes(); };
  {
    const auto others =
        budget.charge(budget.plan().counted_bytes - used_bytes() - (kValueBytes / 2));
    owner.write(4, {{"large", "small"}});
    EXPECT_LE(used_bytes(), budget.plan().counted_bytes);
  }
  EXPECT_EQ(owner.read("large"), "small");
  EXPECT_EQ(std::get<protocol::Refusal>(reader.ask(protocol::Scan{0, kContainer})).reason,
            protocol::kNoRoomForSnapshot);
}

TEST_F(SnapshotTest, GuessesAKeyWithOneFlippedBitInADroppedTable) {
  spoil_key("a", 0x10);
  owner.write(3, {drop_through(2)});
  owner.write(4, {}, 3);
  expect_as_frozen();
}

TEST_F(SnapshotTest, DoesNotPassOverACorruptKey) {
  spoil_key("a", 0x55);
  auto reply = reader.ask(protocol::Scan{0, kContainer});
  if (const auto* page = std::get_if<protocol::ScanResult>(&reply))
    reply = reader.ask(protocol::Scan{0, kContainer, page->next_hash.value_or(0)});
  EXPECT_EQ(std::get<protocol::Refusal>(reply).reason, protocol::kCorruptKeyReason);
}

TEST_F(SnapshotTest, EndsWhenAWriteReplacesAnObjectWithACorruptKey) {
  spoil_key("a", 0x55);
  EXPECT_EQ(owner.write(3, {{"a", "later"}}), Status::kOk);
  EXPECT_EQ(reader.status_of(protocol::Scan{0, kContainer}), Status::kStale);
}

TEST_F(SnapshotTest, KeepsNothingOfAContainerThatWasMadeLater) {
  constexpr protocol::ContainerId kLater = kContainer + 1;
  protocol::ContainerDrop drop{kLater, {record.owner_epoch, 3}};
  ASSERT_EQ(owner.write(3, {{"x", "1", kLater}}), Status::kOk);
  owner.write(4, {{drop.key_in(kHeap, 0, 1), std::nullopt, protocol::kDropsContainer}});
  owner.write(5, {}, 4);
  ASSERT_EQ(owner.read("x", kLater), std::nullopt);
  EXPECT_EQ(server(1).holdings.store().lent_bytes(), 0);
  expect_as_frozen();
}

}  // namespace
}  // namespace farheap::server
