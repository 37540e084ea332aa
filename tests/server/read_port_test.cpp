// Two workers' datagram ports, and one standing in for the other.
#include "server/net/read_port.hpp"

#include <poll.h>

#include <set>
#include <thread>

#include "server/replica_fixture.hpp"
#include "transport/datagram_client.hpp"

namespace farheap::server {
namespace {

using namespace std::chrono_literals;

class ReadPortTest : public ReplicaTest {
 protected:
  ReadPortTest() {
    TestOwner owner = owner_at(1);
    EXPECT_EQ(owner.write(1, {{"key", "value"}}), protocol::DataStatus::kOk);
    asked.add_channel(keys, {server(1).holdings.find(kHeap), owner.hello.owner_epoch}, "client");
    asked.serve(now);
  }

  void ask(std::uint64_t id) {
    std::array<char, protocol::kMaxReadRequestBytes> bytes{};
    protocol::ReadRequestBuilder request(bytes);
    ASSERT_TRUE(request.add(kContainer, "key"));
    ASSERT_TRUE(client.send(request.finish(id)));
  }

  void ask_and_let_arrive(std::uint64_t id) {
    ask(id);
    pollfd socket{.fd = asked.socket().fd(), .events = POLLIN};
    ASSERT_EQ(::poll(&socket, 1, 60'000), 1);
  }

  void await_answers(std::size_t count) {
    for (const Instant deadline = Clock::now() + 60s; answered.size() < count;) {
      ASSERT_LT(Clock::now(), deadline);
      client.receive(buffer, [&](std::string_view bytes) {
        protocol::ReadReplyParser reply(bytes);
        protocol::ReadItem item;
        EXPECT_TRUE(reply.next(item) && item.value == "value");
        EXPECT_TRUE(answered.insert(reply.id()).second);
      });
    }
  }

  const transport::ChannelKeys keys{.id = 1};
  const Instant now = Clock::now();
  transport::FaultInjector faults{"server"};
  std::array<WorkerCounts, 2> counts;
  ReadPort asked{transport::Endpoint::loopback(), faults, counts[0]};
  ReadPort idle{transport::Endpoint::loopback(), faults, counts[1]};
  transport::DatagramClient client{asked.socket().endpoint(), keys};
  transport::ReceiveBuffer buffer;
  std::set<std::uint64_t> answered;
};

TEST_F(ReadPortTest, AnIdleWorkerAnswersForOneThatHasStoppedLooking) {
  ask_and_let_arrive(1);
  EXPECT_FALSE(idle.stand_in(asked, now + 2us));
  EXPECT_TRUE(idle.stand_in(asked, now + 50us));
  await_answers(1);
  EXPECT_EQ(counts[1].objects_read.get(), 1);
}

TEST_F(ReadPortTest, NobodyStandsInForASleepingWorker) {
  ASSERT_TRUE(asked.close());
  ask_and_let_arrive(1);
  EXPECT_FALSE(idle.stand_in(asked, now + 1s));
  EXPECT_TRUE(asked.serve(now + 1s));
  await_answers(1);
}

TEST_F(ReadPortTest, AWorkerDoesNotSleepOnRequestsThatAStandInHasQueued) {
  for (std::uint64_t id = 1; id <= 10; ++id) ask_and_let_arrive(id);
  EXPECT_TRUE(idle.stand_in(asked, now + 50us));
  EXPECT_FALSE(asked.close());
  EXPECT_TRUE(asked.serve(now + 60us));
  await_answers(10);
  EXPECT_TRUE(asked.close());
}

TEST_F(ReadPortTest, TwoWorkersAtOnePortAnswerEachRequestOnce) {
  const std::jthread owner([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (!asked.serve(now)) std::this_thread::yield();
    }
  });
  const std::jthread helper([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (!idle.stand_in(asked, now + 1s)) std::this_thread::yield();
    }
  });
  for (std::uint64_t id = 1; id <= 2000; ++id) {
    ask(id);
    if (id % 20 == 0) await_answers(id);
  }
}

}  // namespace
}  // namespace farheap::server
