// A server sends a coordinator of an earlier release nothing that would make it hang up.
#include <atomic>

#include "cli/shell.hpp"
#include "protocol/control.hpp"
#include "transport/event_loop.hpp"
#include "transport/listener.hpp"

namespace farheap::testing {
namespace {

/// Answers every call with one verdict, and counts what it is sent.
class StandInCoordinator {
 public:
  explicit StandInCoordinator(const std::string& secret_file)
      : listener_(loop_, transport::Endpoint::loopback(), transport::Credentials::load(secret_file),
                  [this](std::unique_ptr<transport::Connection> link) { accept(std::move(link)); }),
        thread_([this] { loop_.run(); }) {}
  StandInCoordinator(const StandInCoordinator&) = delete;
  StandInCoordinator& operator=(const StandInCoordinator&) = delete;
  ~StandInCoordinator() { loop_.stop(); }

  std::string address() const { return listener_.endpoint().to_string(); }

  std::atomic<protocol::Verdict> verdict{protocol::Verdict::kInvalid};
  std::atomic<int> heartbeats{0};
  std::atomic<int> load_reports{0};

 private:
  void accept(std::unique_ptr<transport::Connection> link) {
    link->set_handlers({.on_frame = [this, peer = link.get()](std::string_view frame) {
      const protocol::ControlMessage message = protocol::decode_control(frame).value();
      if (std::holds_alternative<protocol::Heartbeat>(message)) ++heartbeats;
      if (std::holds_alternative<protocol::LoadReport>(message)) ++load_reports;
      if (std::holds_alternative<protocol::OperatorCall>(message)) {
        peer->send(protocol::encode_control(protocol::OperatorReply{verdict.load()}));
      }
    }});
    links_.push_back(std::move(link));
  }

  transport::EventLoop loop_;
  std::vector<std::unique_ptr<transport::Connection>> links_;
  transport::Listener listener_;
  std::jthread thread_;
};

using OldCoordinator = ShellTest;

TEST_F(OldCoordinator, GetsNoLoadReportUntilItShowsThatItIsNew) {
  start_pool({.servers = 1});
  StandInCoordinator other(pool().secret_file());
  const cluster::ReservedPort port;
  const cluster::ChildProcess server(
      {farheap_with({"server", "--listen", port.address(), "--capacity=256MiB", "--secret-file",
                     pool().secret_file(), "--coordinators",
                     pool().pool() + "," + other.address()}),
       {},
       pool().folder() / "busy.log"});
  ASSERT_TRUE(eventually([&] { return pool().status().servers_up == 2; }));
  const auto keep_busy_until = [&](auto is_done) {
    for (const Instant end = Clock::now() + 60s; !is_done() && Clock::now() < end;) fill(10'000);
  };
  keep_busy_until([&] { return other.heartbeats >= 30; });
  EXPECT_EQ(other.load_reports, 0);
  other.verdict = protocol::Verdict::kOk;
  keep_busy_until([&] { return other.load_reports > 0; });
  EXPECT_GT(other.load_reports, 0);
  close_heap();
}

}  // namespace
}  // namespace farheap::testing
