#include "sim/nodes/session_node.hpp"

#include "farheap/errors.hpp"

namespace farheap::sim {

Outcome outcome_of(const std::exception_ptr& error) {
  if (!error) return Outcome::kOk;
  try {
    std::rethrow_exception(error);
  } catch (const PoolFull&) {
    return Outcome::kPoolFull;
  } catch (const Unavailable&) {
    return Outcome::kUnavailable;
  } catch (const DataLost&) {
    return Outcome::kDataLost;
  } catch (const Fenced&) {
    return Outcome::kFenced;
  } catch (const HeapInUse&) {
    return Outcome::kInUse;
  } catch (const NotFound&) {
    return Outcome::kNotFound;
  } catch (const OutcomeUnknown&) {
    return Outcome::kUnknown;
  } catch (const UsageError&) {
    return Outcome::kClosed;
  } catch (const Error&) {
    return Outcome::kOther;
  }
}

SessionNode::SessionNode(Network& network, std::string address,
                         std::vector<std::string> coordinators, const OpenOptions& options)
    : Process(network, std::move(address)),
      coordinators_(std::move(coordinators)),
      servers_take_lifelines_(options.servers_take_lifelines),
      only_reads_(options.only_reads),
      create_(options.create) {
  client::CoreOptions settings{.coordinators = coordinators_,
                               .open = {.name = options.heap,
                                        .create = options.create,
                                        .take_over = options.take_over,
                                        .token = token_,
                                        .label = this->address(),
                                        .is_keeper = true},
                               .timeout = options.timeout,
                               .on_low_credit = [this] { advance_soon(); }};
  settings.manner.replace_silent_owner_after = options.replace_silent_owner_after;
  if (options.only_reads) settings.reads_other_than = 0;
  if (options.has_ended) {
    settings.manner.has_ended = [has_ended = options.has_ended](auto /*site*/,
                                                                std::uint64_t token) {
      return has_ended(token);
    };
  }
  client::SessionIo& io = *this;
  core_ = std::make_unique<client::SessionCore>(
      io, std::move(settings), world().now(),
      [this, on_open = options.on_open](const std::exception_ptr& error) {
        opened_ = outcome_of(error);
        if (!error && on_open) on_open(record());
        world().trace("{} opens as owner {}: outcome {}", this->address(), record().owner_epoch,
                      static_cast<int>(opened_));
      });
  advance_soon();
}

client::SessionCore& SessionNode::core() {
  core_->set_time(world().now());
  advance_soon();
  return *core_;
}

void SessionNode::advance_soon() {
  if (std::exchange(advance_due_, true)) return;
  after(world().up_to(30us), [this] {
    advance_due_ = false;
    advance();
  });
}

void SessionNode::advance() {
  core_->set_time(world().now());
  const Instant next = core_->advance();
  if (std::exchange(wake_at_, next) == next || next == Instant::max()) return;
  after(next - world().now(), [this, next] {
    if (wake_at_ != next) return;
    quiet_heartbeats_ = awaits_heartbeat() ? quiet_heartbeats_ + 1 : 0;
    advance_soon();
  });
}

template <class Message>
std::optional<Message> SessionNode::control_message(Socket socket, std::string_view frame) const {
  const auto message = socket == control_socket_ ? protocol::decode_control(frame) : std::nullopt;
  if (!message || !std::holds_alternative<Message>(*message)) return std::nullopt;
  return std::get<Message>(*message);
}

void SessionNode::on_frame(Socket socket, std::string_view frame) {
  const auto reply = control_message<protocol::HeapReply>(socket, frame);
  if (reply && reply->request != 0 && reply->request == heartbeat_) {
    heartbeat_answered_at_ = world().now();
  } else {
    ++frames_received_;
  }
  core().on_frame(links_.at(socket), frame);
}

void SessionNode::on_close(Socket socket) {
  core().on_end(links_.at(socket), {.message = "the connection closed"});
}

void SessionNode::dial(client::LinkId link, const std::string& address) {
  sockets_[link] = network().dial(*this, address);
  links_[sockets_[link]] = link;
  if (std::ranges::count(coordinators_, address) > 0) control_socket_ = sockets_[link];
}

void SessionNode::dial_lifeline(client::LinkId link, const std::string& address) {
  dial(link, address);
  last_lifeline_ = link;
}

void SessionNode::send(client::LinkId link, std::span<const transport::SharedBytes> parts) {
  std::string frame;
  for (const transport::SharedBytes& part : parts) frame += part.bytes;
  if (link == last_lifeline_ && !servers_take_lifelines_) {
    auto greeting = protocol::decode<protocol::DataRequest>(frame).value();
    std::get<protocol::Hello>(greeting.body).owner_token = 0;  // So it is refused.
    frame = protocol::encode(greeting);
  }
  const auto report = control_message<protocol::OwnerHeartbeat>(sockets_.at(link), frame);
  if (report) heartbeat_ = report->request;
  network().send(sockets_.at(link), std::move(frame));
}

void SessionNode::hang_up(client::LinkId link) {
  network().close(sockets_.at(link));
  links_.erase(sockets_.extract(link).mapped());
}

void SessionNode::release() {
  if (!sockets_.empty()) world().violate(address() + " ended with a link open");
}

}  // namespace farheap::sim
