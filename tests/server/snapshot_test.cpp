// A snapshot beside writes that arrive out of order, as they do after a refusal.
#include <gmock/gmock.h>

#include "protocol/container_drop.hpp"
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

}  // namespace
}  // namespace farheap::server
