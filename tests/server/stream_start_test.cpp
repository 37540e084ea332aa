// How far a copy knows that it has the owner's stream, while no watermark comes.
#include "protocol/seen_note.hpp"
#include "replica_fixture.hpp"

namespace farheap::server {
namespace {

using StreamStart = ReplicaTest;

TEST_F(StreamStart, CountsOnlyFromAWriteThatFollowsANote) {
  TestOwner owner = owner_at(1);
  const auto through = [&] {
    return server(1).holdings.find(kHeap)->shard(0).state().extent.through.number;
  };
  ASSERT_EQ(owner.write(4, {{"b", "after a gap"}}), protocol::DataStatus::kOk);
  EXPECT_EQ(through(), 0U);
  const std::string records = encode_records(kHeap, {{"a", "3"}, {"b", "after a gap"}});
  const auto start_in = [&](protocol::Epoch epoch) {
    owner.ask(
        protocol::Write{{{0, epoch, {}, protocol::seen_note(0)}, {0, epoch, {}, 3, records}}});
  };
  start_in(owner.shard_epoch + 1);
  EXPECT_EQ(through(), 0U);
  start_in(owner.shard_epoch);
  EXPECT_EQ(through(), 4U);
}

}  // namespace
}  // namespace farheap::server
