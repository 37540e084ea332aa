// Runs a `SnapshotCore` on an event loop, over real connections.
//
// It keeps itself alive until the core has ended, and by then holds nothing of the loop's.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "client/program_key.hpp"
#include "client/snapshot/snapshot_core.hpp"
#include "transport/connection.hpp"

namespace farheap::client {

class SnapshotDriver final : private SessionIo,
                             public std::enable_shared_from_this<SnapshotDriver> {
 public:
  SnapshotDriver(transport::EventLoop& loop, ProgramKey key) : loop_(loop), key_(std::move(key)) {}

  // Both are for any thread, and take effect on the loop's, in order.
  void start(SnapshotOptions options, Reply<protocol::HeapRecord> taken);
  void post(std::function<void(SnapshotCore&)> request);

 private:
  void dial(LinkId link, const std::string& address) override;
  void send(LinkId link, std::span<const transport::SharedBytes> parts) override;
  std::uint64_t received_bytes(LinkId link) const override {
    return links_.at(link)->received_bytes();
  }
  void hang_up(LinkId link) override { links_.erase(link); }
  void publish(const RouteTable& /*routes*/) override {}
  void release() override;

  /// Gives the core the time, and arranges one `advance` after this turn's events.
  SnapshotCore& wake();

  transport::EventLoop& loop_;
  ProgramKey key_;
  std::shared_ptr<SnapshotDriver> self_;
  std::unique_ptr<SnapshotCore> core_;
  std::map<LinkId, std::unique_ptr<transport::Connection>> links_;
  std::unique_ptr<transport::Timer> timer_;
  bool advance_posted_ = false;
};

}  // namespace farheap::client
