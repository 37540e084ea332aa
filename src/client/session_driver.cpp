#include "client/session_driver.hpp"

#include <algorithm>
#include <utility>

#include "client/pool_access.hpp"
#include "farheap/errors.hpp"
#include "protocol/control.hpp"
#include "protocol/owner_lifeline.hpp"
#include "protocol/returned_copy.hpp"
#include "protocol/safety_rules.hpp"

namespace farheap::client {
namespace {

constexpr transport::StreamOptions kLinkOptions{.slice_bytes = 192 * kKiB, .shares_sending = true};
constexpr Duration kUnhurriedAdvance = std::chrono::microseconds(500);
constexpr int kMostFramesBeforeAdvance = 32;

template <class Answer>
bool has_answer(std::string_view frame) {
  protocol::WireReader reader(frame);
  protocol::DataReply reply{.body = Answer{}};
  std::uint8_t kind = 0;
  return reader.get(reply.id) && reader.get(kind) && kind == reply.body.index();
}

}  // namespace

SessionDriver::SessionDriver(transport::EventLoop& loop, ProgramKey key, Presence presence,
                             std::function<void(const ReadRoutes&)> on_routes)
    : loop_(loop),
      key_(std::move(key)),
      presence_(std::move(presence)),
      on_routes_(std::move(on_routes)) {}

void SessionDriver::start(CoreOptions options, Done opened) {
  self_ = shared_from_this();
  timer_ = std::make_unique<transport::Timer>(loop_, [this] { wake(); });
  options.on_low_credit = [this] { post([](SessionCore&) {}); };
  core_ = std::make_unique<SessionCore>(*this, std::move(options), Clock::now(), std::move(opened));
  wake();
}

SessionCore& SessionDriver::wake() {
  core_->set_time(Clock::now());
  if (!std::exchange(advance_posted_, true)) {
    loop_.post([self = shared_from_this()] { self->advance(); });
  }
  return *core_;
}

SessionCore& SessionDriver::wake_without_hurry() {
  const Instant now = Clock::now();
  core_->set_time(now);
  if (timer_ && timer_due_ > now + kUnhurriedAdvance) {
    timer_due_ = now + kUnhurriedAdvance;
    timer_->start_at(timer_due_);
  }
  return *core_;
}

void SessionDriver::advance() {
  advance_posted_ = false;
  if (ended()) return;
  core_->set_time(Clock::now());
  // A whole batch's frames would take too long for a brief run.
  if (loop_.is_brief() && ++frames_since_advance_ <= kMostFramesBeforeAdvance &&
      core_->send_one_frame()) {
    return static_cast<void>(wake());
  }
  frames_since_advance_ = 0;
  timer_due_ = core_->advance();
  if (timer_due_ != Instant::max()) {
    timer_->start_at(timer_due_);
  } else if (timer_) {
    timer_->cancel();
  }
}

void SessionDriver::release() {
  timer_ = nullptr;
  on_routes_ = nullptr;
  presence_ = {};
  ended_ = true;
  // The core is still running, but so is a task, or a pending `advance`, that owns this.
  self_ = nullptr;
}

void SessionDriver::dial(LinkId link, const std::string& address) {
  connect(link, address, kLinkOptions);
}

void SessionDriver::dial_lifeline(LinkId link, const std::string& address) {
  connect(link, address, {.segment_bytes = protocol::kLifelineSegmentBytes});
}

void SessionDriver::connect(LinkId link, const std::string& address,
                            const transport::StreamOptions& options) {
  transport::Connection::Handlers handlers;
  handlers.on_frame = [this, link](std::string_view frame) {
    bytes_received_.fetch_add(frame.size(), std::memory_order_relaxed);
    const bool can_wait = has_answer<protocol::ReadResult>(frame) ||
                          (loop_.is_brief() && has_answer<protocol::Written>(frame));
    (can_wait ? wake_without_hurry() : wake()).on_frame(link, frame);
  };
  const auto on_end = [this, link](const LinkEnd& end) { wake().on_end(link, end); };
  try {
    auto connection = key_.connect(loop_, address, std::move(handlers), on_end, options);
    links_[link].connection = std::move(connection);
  } catch (const Error& error) {
    post([link, end = LinkEnd{.message = error.what()}](SessionCore& core) {
      core.on_end(link, end);
    });
  }
}

void SessionDriver::send(LinkId link, std::span<const transport::SharedBytes> parts) {
  const auto found = links_.find(link);
  if (found == links_.end()) return;
  transport::Connection& connection = *found->second.connection;
  const std::size_t queued = connection.queued_bytes();
  connection.send(parts);
  std::size_t bytes = 0;
  for (const transport::SharedBytes& part : parts) bytes += part.bytes.size();
  bytes_sent_.fetch_add(bytes, std::memory_order_relaxed);
  // Frames that are queued together go out a slice to a system call.
  const std::size_t slice = kLinkOptions.slice_bytes;
  const auto slices = [&](std::size_t size) { return (size + slice - 1) / slice; };
  sends_.fetch_add(slices(queued + bytes) - slices(queued), std::memory_order_relaxed);
}

Upload SessionDriver::upload(LinkId link) const {
  const transport::Connection& connection = *links_.at(link).connection;
  const std::size_t unacknowledged = connection.unacknowledged_bytes();
  return {connection.sent_bytes() - unacknowledged, connection.queued_bytes() + unacknowledged};
}

std::uint64_t SessionDriver::received_bytes(LinkId link) const {
  const auto found = links_.find(link);  // A dial that failed has none.
  return found != links_.end() ? found->second.connection->received_bytes() : 0;
}

void SessionDriver::hang_up(LinkId link) { links_.erase(link); }

void SessionDriver::publish(const RouteTable& table) {
  if (!on_routes_) return;
  ReadRoutes routes{.heap = table.heap, .shards = table.shards};
  for (std::size_t shard = 0; shard < routes.shards.size(); ++shard) {
    const protocol::Shard& recorded = core_->record().shards[shard];
    routes.shards[shard].lost = recorded.lost;
    routes.shards[shard].may_return =
        recorded.lost ? recorded.has_earliest_writes() : protocol::has_returned_copies(recorded);
    routes.holders.push_back(protocol::readable_members(recorded));
  }
  for (const RouteTable::Server& server : table.servers) {
    Link& link = links_.at(server.link);
    if (link.channels.empty()) {
      for (const protocol::ChannelOffer& offer : server.channels) {
        link.channels.push_back({link.connection->peer().with_port(offer.port),
                                 transport::ChannelKeys::derive(*link.connection, offer.id)});
      }
    }
    routes.servers.push_back({server.id, link.channels});
  }
  on_routes_(routes);
}

SessionStats SessionDriver::stats() const {
  return {.bytes_sent = bytes_sent_.load(std::memory_order_relaxed),
          .bytes_received = bytes_received_.load(std::memory_order_relaxed),
          .sends = sends_.load(std::memory_order_relaxed),
          .pool_bytes = core_->pool_bytes(),
          .runs_to_lost_shards = core_->runs_to_lost_shards(),
          .upload_progress = core_->upload_progress()};
}

}  // namespace farheap::client
