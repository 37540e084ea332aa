// What a server lets the readers of a published heap do.
#include "protocol/published_heap.hpp"
#include "server/replica_fixture.hpp"

namespace farheap::server {
namespace {

TEST_F(ReplicaTest, APublishedHeapTakesNoWriteFromItsLastOwnerOrAReader) {
  using enum protocol::DataStatus;
  TestOwner publisher = owner_at(1);
  ASSERT_EQ(publisher.write(1, {{"key", "value"}}), kOk);
  TestOwner early(*this, 1);
  early.hello.owner_token = 0;
  EXPECT_EQ(early.greet(), kFenced);

  record.name = protocol::PublishedName{"table", 1}.stored();
  ++record.owner_epoch;
  record.owner_token = 0;
  publish();
  EXPECT_EQ(publisher.status_of(protocol::Write{}), kFenced);
  TestOwner reader = owner_at(1);
  EXPECT_EQ(reader.status_of(protocol::Write{}), kDenied);
  EXPECT_EQ(reader.status_of(protocol::AskCredit{1, 1}), kDenied);
  EXPECT_EQ(reader.status_of(protocol::ClaimCredit{1}), kDenied);
  EXPECT_EQ(reader.status_of(protocol::SaveNotice{}), kDenied);
  EXPECT_EQ(reader.read("key"), "value");
  reader.hang_up();

  TestOwner stranger(*this, 1, "another tenant");
  EXPECT_EQ(stranger.greet(), kDenied);
}

}  // namespace
}  // namespace farheap::server
