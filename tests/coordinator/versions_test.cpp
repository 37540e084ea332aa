// The leader's part in published heaps. sim/hazards/published_test.cpp has real readers.
#include "coordinator/model_pool.hpp"

namespace farheap::coordinator {
namespace {

class Versions : public ModelPool {
 protected:
  protocol::HeapReply publish(HeapId heap) {
    protocol::Ownership ownership = owner(heap);
    ownership.token = record(heap).owner_token;
    return insist(protocol::PublishHeap{.owner = ownership, .name = "table"});
  }
  protocol::HeapReply open_to_read(LinkId link = kClient) {
    return insist(protocol::OpenPublished{.name = "table", .reader = {7, "reader"}}, link);
  }
};

TEST_F(Versions, NoneIsPublishedWhileAServerIsOf06) {
  start(3);
  const HeapId heap = open("draft");
  const ServerId old = add_server();
  server(old).about.release = kRelease06;
  run_for(1s);
  EXPECT_EQ(publish(heap).verdict, Verdict::kInvalid);
  EXPECT_EQ(record(heap).name, "draft");
  kill(old);
  run_for(5s);
  EXPECT_EQ(publish(heap).verdict, Verdict::kOk);
}

TEST_F(Versions, NoReaderCanActAsAnOwnerAndNoOtherTenantCanRead) {
  start(3);
  const HeapId heap = open("draft");
  ASSERT_EQ(publish(heap).verdict, Verdict::kOk);
  EXPECT_EQ(ask(protocol::CloseHeap{.owner = owner(heap), .destroy = true}).verdict,
            Verdict::kFenced);
  EXPECT_EQ(open_to_read(kStranger).verdict, Verdict::kNotFound);
  EXPECT_FALSE(ask(protocol::RenewLease{.heap = heap}, kStranger).record);
  EXPECT_EQ(open_to_read().verdict, Verdict::kOk);
}

TEST_F(Versions, NoLeaseRunsOutWhileEtcdIsAway) {
  start(3);
  const HeapId first = open("one");
  publish(first);
  ASSERT_EQ(open_to_read().verdict, Verdict::kOk);
  publish(open("two"));
  nodes[0].reaches_store = false;
  run_for(2 * protocol::RenewLease::kLeaseTime);
  nodes[0].reaches_store = true;
  run_for(protocol::RenewLease::kLeaseTime - 5s);
  EXPECT_FALSE(record(first).removed);
  run_for(15s);
  EXPECT_TRUE(record(first).removed);
}

TEST_F(Versions, TheCurrentOneComesBackToAnEmptyEtcd) {
  start(3);
  publish(open("one"));
  const HeapId second = open("two");
  publish(second);
  run_for(1s);
  store = {};
  restart_coordinator(0);
  run_for(5s);
  recover();
  const protocol::HeapReply reply = open_to_read();
  ASSERT_TRUE(reply.record);
  EXPECT_EQ(protocol::shown_name(reply.record.value_or(HeapRecord{})), "table@2");
}

}  // namespace
}  // namespace farheap::coordinator
