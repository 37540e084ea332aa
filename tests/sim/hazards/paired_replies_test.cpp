// Replies that are lost, or that do not fit their requests.
#include "sim/hazards/last_copy_test.hpp"

namespace farheap::sim {
namespace {

using protocol::DataReply;
using protocol::ObjectPage;

bool is_stretch(const ObjectPage& page) {
  return page.next_container >= protocol::PullStretch::kEpochMark;
}

/// Stands for another server, and notes which of its pulls get pages.
class Puller final : public Process {
 public:
  Puller(Simulation& sim, std::size_t source, std::string address)
      : Process(sim.network, std::move(address)),
        record_(sim.record()),
        socket_(sim.network.dial(*this, server_address(source))) {
    ask(0, protocol::Hello{.server = sim.servers[source]->id()});
  }

  void pull(std::uint64_t id) { ask(id, protocol::Pull{record_.heap, 0, record_.shards[0].epoch}); }
  const std::vector<std::uint64_t>& pages() const { return pages_; }

  void on_frame(Socket /*socket*/, std::string_view frame) override {
    const auto reply = protocol::decode<DataReply>(frame);
    if (reply && std::holds_alternative<ObjectPage>(reply->body)) pages_.push_back(reply->id);
  }
  void on_close(Socket /*socket*/) override {}

 private:
  void ask(std::uint64_t id, protocol::DataRequest::Body body) {
    network().send(socket_, protocol::encode(protocol::DataRequest{id, std::move(body)}));
  }

  protocol::HeapRecord record_;
  Socket socket_;
  std::vector<std::uint64_t> pages_;
};

class PairedReplies : public LastCopy {
 protected:
  /// Leaves an ousted server as the only source. Its pages for the fill never arrive, so every read
  /// pulls from it. `alter` gets those pages.
  void read_through(const std::function<bool(ObjectPage&)>& alter) {
    start({.servers = 4, .shards = 1});
    const std::size_t source = oust_first_member();
    put(kKeys + 1);
    sim.servers[member(1)] = nullptr;
    sim.servers[source]->alter_replies([alter](DataReply& reply) {
      auto* page = std::get_if<ObjectPage>(&reply.body);
      return page == nullptr || (is_stretch(*page) && alter(*page));
    });
    sim.servers[source]->resume();
    heal();
  }

  /// Whichever server is asked first gives one such answer.
  template <class Answer>
  void alter_one(const std::function<bool(Answer&)>& alter) {
    for (const auto& server : sim.servers) {
      server->alter_replies([this, alter](DataReply& reply) {
        auto* answer = std::get_if<Answer>(&reply.body);
        if (answer != nullptr && !has_altered) has_altered = alter(*answer);
        return true;
      });
    }
  }

  bool has_altered = false;
};

TEST_F(PairedReplies, ALostPageIsNotMadeUpForByTheNext) {
  bool loses_next = false;
  read_through([&](ObjectPage& /*page*/) { return !std::exchange(loses_next, false); });
  ASSERT_TRUE(get(0));
  loses_next = true;
  const Ticket read = owner->read_by_stream(1);
  owner->count(kContainers + 1);  // Its page is empty.
  EXPECT_EQ(await(read), Outcome::kOk);
  EXPECT_TRUE(read->value);
  EXPECT_FALSE(loses_next);
}

TEST_F(PairedReplies, APageThatEndsBeforeItsStartIsNotTaken) {
  int pages = 0;
  read_through([&](ObjectPage& page) {
    if (++pages == 2) page.next = 0;
    return true;
  });
  const Ticket scan = owner->scan_around(0);
  EXPECT_EQ(await(scan), Outcome::kOk);
  EXPECT_EQ(scan->count, kKeys / kContainers);
  EXPECT_GT(pages, 2);
}

TEST_F(PairedReplies, ACopyWithAWatermarkThatNoOwnerGaveConfirmsNoWriteAndIsReplaced) {
  start({.servers = 4, .shards = 1});
  alter_one<ObjectPage>([&](ObjectPage& page) {
    page.saved.number += 1000;
    return !page.objects.empty();
  });
  sim.kill(member(0));
  ASSERT_TRUE(eventually([&] { return has_altered && sim.healthy(); }));
  for (Key key = 0; key < kKeys; ++key) {
    put(key);
    EXPECT_EQ(stored(member(0), key), stored(member(1), key)) << key;
  }
  expect_everything_back();
}

// Servers of 0.7 pair pages with pulls by their order.
TEST_F(PairedReplies, NoPageFollowsOneThatAFailedDiskHasWithheld) {
  start({.servers = 2, .shards = 1, .disks = 2});
  Puller puller(sim, 0, "server8");
  puller.pull(1);
  world.run_for(1s);
  for (const auto& server : sim.servers) server->fail_a_sync();
  puller.pull(2);
  world.run_for(1s);
  sim.stop_server(0);
  world.run_for(1s);
  puller.pull(3);
  Puller newcomer(sim, 0, "server9");
  newcomer.pull(4);
  world.run_for(1s);
  EXPECT_THAT(puller.pages(), ::testing::ElementsAre(1));
  EXPECT_THAT(newcomer.pages(), ::testing::ElementsAre(4));
}

TEST_F(PairedReplies, AScansPageWithKeysBeyondItsCursorIsAskedOfTheOtherCopy) {
  start({.shards = 1});
  alter_one<protocol::ScanResult>([](protocol::ScanResult& page) {
    page.next_hash = 1;
    return true;
  });
  const Ticket scan = owner->scan_around(0);
  EXPECT_EQ(await(scan), Outcome::kOk);
  EXPECT_EQ(scan->count, kKeys / kContainers);
  EXPECT_TRUE(has_altered);
}

TEST_F(PairedReplies, AnAgentsPageThatDoesNotAdvanceIsAskedOfTheOtherCopy) {
  start({.shards = 1});
  alter_one<protocol::AgentResult>([](protocol::AgentResult& page) {
    page.next_hash = 0;
    return true;
  });
  const Ticket call = owner->call_agent_around(0);
  EXPECT_EQ(await(call), Outcome::kOk);
  EXPECT_EQ(call->count, kKeys / kContainers);
  EXPECT_TRUE(has_altered);
}

TEST_F(PairedReplies, AChangedKeyDoesNotMoveASnapshotsCursor) {
  start({.shards = 1});
  std::string late_key;
  for (Key key = kKeys; late_key.empty(); key += kContainers) {
    if (hash_of(sim.record().heap, key) > UINT64_MAX / 100 * 99) late_key = bytes_of(key);
  }
  alter_one<protocol::ScanResult>([&](protocol::ScanResult& page) {
    if (page.items.size() < 2) return false;
    page.items[1].key = late_key;
    return true;
  });
  const auto reader = sim.start_reader();
  reader->read_all();
  ASSERT_TRUE(eventually([&] { return reader->outcome() != Outcome::kPending; }));
  EXPECT_EQ(reader->outcome(), Outcome::kOk) << reader->message();
  EXPECT_EQ(reader->found().size(), kKeys);
  EXPECT_TRUE(has_altered);
}

}  // namespace
}  // namespace farheap::sim
