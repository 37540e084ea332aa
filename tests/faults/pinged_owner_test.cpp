// However often others ask for a paused owner's heap, its connections must outlast the pings,
// and its end must show.
#include <absl/strings/str_split.h>

#include <fstream>
#include <optional>

#include "faults/fault_test.hpp"
#include "faults/other_owner.hpp"
#include "protocol/control.hpp"
#include "transport/connection.hpp"

namespace farheap::faults {
namespace {

class PingedOwner : public FaultTest {
 protected:
  /// The most that the kernel has yet to deliver on any connection that the node has accepted.
  std::size_t longest_queue_of(NodeKind kind) {
    const std::uint16_t port = transport::Endpoint::parse(pool().address(kind, 0)).port();
    std::ifstream sockets("/proc/net/tcp");
    std::size_t longest = 0;
    for (std::string line; std::getline(sockets, line);) {
      const std::vector<std::string> columns = absl::StrSplit(line, ' ', absl::SkipEmpty());
      if (columns.at(3) == "01" && std::stoul(columns.at(1).substr(9), nullptr, 16) == port)
        longest = std::max<std::size_t>(longest, std::stoul(columns.at(4), nullptr, 16));
    }
    return longest;
  }
};

TEST_F(PingedOwner, HasNoPingsPiledUpOnItsConnections) {
  start(2);
  OtherOwner other(pool());
  other.run({"write 0 2000 1", "flush"});
  other.pause();
  EXPECT_THROW(open_heap(), HeapInUse);

  transport::EventLoop loop;
  int answers = 0;
  const auto rival = transport::Connection::connect(
      loop, transport::Endpoint::parse(pool().address(NodeKind::kCoordinator, 0)),
      transport::Credentials::load(pool().key_file()),
      {.on_frame = [&](std::string_view) { ++answers; }});
  const std::string open = protocol::encode_control(protocol::OpenHeap{
      .name = "test", .create = false, .token = 7, .label = "rival", .is_keeper = true});
  const Instant deadline = Clock::now() + 60s;
  for (int asked = 1; asked <= 10'000; ++asked) {
    rival->send(open);
    while (answers < asked && Clock::now() < deadline) loop.run_once(10ms);
  }
  EXPECT_LT(longest_queue_of(NodeKind::kCoordinator), 16 * kKiB);
  EXPECT_LT(longest_queue_of(NodeKind::kServer), 16 * kKiB);
  EXPECT_THROW(open_heap(), HeapInUse);
}

// The rival gives no word of its own on the owner, as if it were on another machine.
TEST_F(PingedOwner, IsSeenToEndByItsServersThoughItReadNothingAndNoCoordinatorRan) {
  start(2);
  OtherOwner other(pool());
  other.run({"write 0 2000 1", "flush"});
  other.start("churn 0 2000");
  other.pause();
  EXPECT_THROW(open_heap(), HeapInUse);
  pool().kill(NodeKind::kCoordinator, 0);
  other.kill();
  pool().restart(NodeKind::kCoordinator, 0);
  wait_for_servers(2);

  transport::EventLoop loop;
  std::optional<protocol::Verdict> verdict;
  const auto rival = transport::Connection::connect(
      loop, transport::Endpoint::parse(pool().address(NodeKind::kCoordinator, 0)),
      transport::Credentials::load(pool().key_file()), {.on_frame = [&](std::string_view frame) {
        const auto message = protocol::decode_control(frame).value();
        if (const auto* reply = std::get_if<protocol::HeapReply>(&message))
          verdict = reply->verdict;
      }});
  ASSERT_TRUE(eventually([&] {
    rival->send(protocol::encode_control(protocol::OpenHeap{
        .name = "test", .create = false, .token = 7, .label = "rival", .is_keeper = true}));
    loop.run_once(10ms);
    return verdict == protocol::Verdict::kOk || verdict == protocol::Verdict::kInUse;
  }));
  EXPECT_EQ(verdict, protocol::Verdict::kOk);
}

}  // namespace
}  // namespace farheap::faults
