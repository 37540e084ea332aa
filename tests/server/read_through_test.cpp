// What a filling member pulls for a read, and what it then makes of an owner's writes.
#include "server/replica_fixture.hpp"

namespace farheap::server {
namespace {

using namespace std::chrono_literals;
using protocol::DataStatus;

class FillingMember : public ReplicaTest {
 protected:
  FillingMember() {
    for (const protocol::ServerId member : {1, 2}) {
      TestOwner owner = owner_at(member);
      owner.write(1, {{"key", "saved"}});
      owner.write(2, {}, 1);
    }
  }

  void begin_fill() {
    set_members({{1}, filling(3, 1)});
    publish();
  }
};

TEST_F(FillingMember, PullsNothingOnceItsFillIsDone) {
  begin_fill();
  run_for(1s);
  ASSERT_EQ(fill_state(3), protocol::FillState::kDone);
  ASSERT_EQ(owner_at(1).write(2, {{"key", "unsaved"}}, 1), DataStatus::kOk);
  EXPECT_EQ(owner_at(3).read("key"), "saved");
  server(1).paused = true;
  EXPECT_EQ(owner_at(3).read("key"), "saved");
}

TEST_F(FillingMember, LeavesWhatIsCorruptToItsFill) {
  ASSERT_EQ(owner_at(1).write(2, {{.key = "key", .value = "unsaved", .corrupt = true}}, 1),
            DataStatus::kOk);
  begin_fill();
  EXPECT_EQ(owner_at(3).status_of(protocol::Read{0, kContainer, "key"}), DataStatus::kNotServed);
}

TEST_F(FillingMember, AnswersWithItsOwnNewerWriteThoughTheSourcesIsCorrupt) {
  ASSERT_EQ(owner_at(1).write(2, {{.key = "key", .value = "unsaved", .corrupt = true}}, 1),
            DataStatus::kOk);
  begin_fill();
  ASSERT_EQ(owner_at(3).write(3, {{"key", "newest"}}, 1), DataStatus::kOk);
  EXPECT_EQ(owner_at(3).read("key"), "newest");
}

TEST_F(FillingMember, ConfirmsNoWriteOnceItHasPulledALaterOwners) {
  set_members({{1}, filling(3, 1)});
  publish({1});
  const protocol::HeapRecord earlier = record;
  ++record.owner_epoch;
  publish({1});
  ASSERT_EQ(owner_at(1).write(1, {{"key", "later"}}), DataStatus::kOk);
  record = earlier;
  server(3).replica.on_control(protocol::RecordUpdate{record});
  run_for(1s);
  EXPECT_EQ(owner_at(3).write(2, {{"key", "earlier"}}, 1), DataStatus::kBehind);
}

}  // namespace
}  // namespace farheap::server
