#include "client/snapshot/snapshot_driver.hpp"

#include <utility>

#include "client/pool_access.hpp"
#include "protocol/control.hpp"

namespace farheap::client {

void SnapshotDriver::start(SnapshotOptions options, Reply<protocol::HeapRecord> taken) {
  loop_.post(
      [this, self = shared_from_this(), options = std::move(options), taken = std::move(taken)] {
        self_ = self;
        timer_ = std::make_unique<transport::Timer>(loop_, [this] { wake(); });
        SessionIo& io = *this;
        core_ = std::make_unique<SnapshotCore>(
            io, options, Clock::now(),
            [this, taken](std::exception_ptr error) { taken(std::move(error), core_->record()); });
        wake();
      });
}

void SnapshotDriver::post(std::function<void(SnapshotCore&)> request) {
  loop_.post([self = shared_from_this(), request = std::move(request)] { request(self->wake()); });
}

SnapshotCore& SnapshotDriver::wake() {
  core_->set_time(Clock::now());
  if (std::exchange(advance_posted_, true)) return *core_;
  loop_.post([this, self = shared_from_this()] {
    advance_posted_ = false;
    core_->set_time(Clock::now());
    if (const Instant next = core_->advance(); next != Instant::max()) timer_->start_at(next);
  });
  return *core_;
}

void SnapshotDriver::dial(LinkId link, const std::string& address) {
  transport::Connection::Handlers handlers;
  handlers.on_frame = [this, link](std::string_view frame) { wake().on_frame(link, frame); };
  const auto on_end = [this, link](const LinkEnd& end) { wake().on_end(link, end); };
  try {
    links_[link] = key_.connect(loop_, address, std::move(handlers), on_end);
  } catch (const Error& error) {
    post([link, end = LinkEnd{.message = error.what()}](SnapshotCore& core) {
      core.on_end(link, end);
    });
  }
}

void SnapshotDriver::send(LinkId link, std::span<const transport::SharedBytes> parts) {
  if (const auto found = links_.find(link); found != links_.end()) found->second->send(parts);
}

// The core is still running, but so is a posted task that owns this.
void SnapshotDriver::release() {
  timer_ = nullptr;
  self_ = nullptr;
}

}  // namespace farheap::client
