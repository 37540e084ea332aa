#include "server/net/control_link.hpp"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <utility>

#include "farheap/errors.hpp"
#include "protocol/control.hpp"
#include "protocol/heartbeat_lists.hpp"
#include "server/disk/disk_probe.hpp"
#include "server/net/time_slicer.hpp"

namespace farheap::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRedialPause = 200ms;
constexpr Duration kStopLogInterval = 5s;
// Long enough to gather a burst of events into one heartbeat.
constexpr Duration kEarlyHeartbeatDelay = 5ms;
// With thousands of fills, one ends every moment. Early heartbeats get a twentieth of the time.
constexpr int kRestsForEachEarlyHeartbeat = 19;
constexpr Duration kLongestRestFromEarlyHeartbeats = 2s;
// A coordinator whose host has vanished may be back under its name, elsewhere.
constexpr transport::StreamOptions kControlStreamOptions{.handshake_timeout = 5s,
                                                         .acknowledgement_timeout = 5s};
// So may one that hangs, while its kernel still acknowledges.
constexpr unsigned kPingAfterBeats = 1000 / protocol::kHeartbeatIntervalMs;
constexpr unsigned kHungAfterBeats = 6000 / protocol::kHeartbeatIntervalMs;
// A link also hangs if its path drops large packets, as with a wrong MTU.
constexpr int kSmallSegmentBytes = 1024;
constexpr std::size_t kMostHeldMessages = 16384;

}  // namespace

ControlLink::Link::Link(ControlLink& owner, const transport::Address& address)
    : coordinator(address),
      redial(owner.loop_, [this, &owner] { owner.dial(*this); }),
      gate(owner.archive_) {}

ControlLink::ControlLink(Holdings& holdings, const std::vector<transport::Address>& coordinators,
                         transport::Keyring& keyring, protocol::Join join, bool forwarded,
                         OnMessage on_message)
    : keyring_(keyring),
      join_(std::move(join)),
      on_message_(std::move(on_message)),
      holdings_(holdings),
      archive_(holdings.archive()),
      reporter_(holdings, forwarded),
      heartbeat_(loop_, [this] { beat_on_time(); }),
      early_heartbeat_(loop_, [this] { beat_early(); }) {
  if (archive_ != nullptr) {
    if (const auto& roll = archive_->roll()) rolls_.offer(*roll);
  }
  for (const transport::Address& address : coordinators) dial(links_.emplace_back(*this, address));
  heartbeat_.start_every(std::chrono::milliseconds(protocol::kHeartbeatIntervalMs));
}

void ControlLink::start() {
  thread_ = std::thread([this] { loop_.run(); });
  ::pthread_setname_np(thread_.native_handle(), "farheap-control");
}

ControlLink::~ControlLink() {
  loop_.stop();
  if (thread_.joinable()) thread_.join();
}

void ControlLink::tell(const protocol::ControlMessage& message) {
  loop_.post([this, frame = protocol::encode_control(message)] { broadcast(frame); });
}

void ControlLink::report_soon() {
  if (early_wanted_.exchange(true)) return;
  loop_.post([this] {
    const Duration rest = beats_early_from_ - Clock::now();
    early_heartbeat_.start_after(std::max(kEarlyHeartbeatDelay, rest));
  });
}

void ControlLink::release_synced() {
  if (!awaits_disk_) return;
  loop_.post([this] {
    for (Link& link : links_) link.gate.release();
    awaits_disk_ =
        std::ranges::any_of(links_, [](const Link& link) { return link.gate.held_count() != 0; });
  });
}

void ControlLink::hand_over() {
  std::future<void> done = may_leave_.get_future();
  loop_.post([this] {
    stop_logged_at_ = Clock::now();
    stop_.emplace(holdings_);
    follow_stop_request();
  });
  done.get();
}

void ControlLink::follow_stop_request() {
  const Instant now = Clock::now();
  // Until its briefing a server serves nothing, so nobody can be counting on one that is refused.
  const bool is_unwanted =
      holdings_.is_restarting() &&
      std::ranges::any_of(links_, [](const Link& link) { return !link.refusal.empty(); });
  if (!replaced_.empty()) {
    stop_.reset();
    may_leave_.set_exception(std::make_exception_ptr(Error(replaced_)));
  } else if (!ever_joined_ || is_unwanted || stop_->may_leave()) {
    stop_.reset();
    may_leave_.set_value();
  } else if (now - stop_logged_at_ >= kStopLogInterval) {
    stop_logged_at_ = now;
    spdlog::info("not stopping yet: {}", stop_->waiting_for());
  }
}

void ControlLink::refused(Link& link, const protocol::RefuseServer& refusal) {
  const std::string line = fmt::format("the coordinator at {} refuses this server: {}",
                                       link.coordinator.text(), refusal.reason);
  if (std::exchange(link.refusal, line) != line) spdlog::error("{}", line);
  link.complained = true;
  if (stop_) stop_->refused(line);
  lose(link, line);
  if (refusal.is_replaced && std::exchange(replaced_, line).empty()) {
    ::kill(::getpid(), SIGTERM);
  }
}

void ControlLink::receive(Link& link, protocol::ControlMessage message) {
  link.silent_beats = 0;
  if (const auto* refusal = std::get_if<protocol::RefuseServer>(&message))
    return refused(link, *refusal);
  if (const auto* roll = std::get_if<protocol::Roll>(&message)) {
    link.refusal.clear();
    link.term = rolls_.offer(*roll);
    const protocol::Roll held = rolls_.held().value_or(*roll);
    if (archive_ != nullptr) archive_->keep(held);
    peers_.follow(held.servers);
    broadcast(protocol::encode_control(held));
  } else if (const auto* reply = std::get_if<protocol::OperatorReply>(&message)) {
    link.refusal.clear();
    // A ping is answered at once, and none follows a request to stop.
    if (std::exchange(link.pinged, false)) return;
    if (!stop_ || !rolls_.obeys(link.term)) return;
    stop_->answered(*reply);
    follow_stop_request();
  } else if (const auto* update = std::get_if<protocol::KeyUpdate>(&message)) {
    hear_key_news(link, update->news);
  } else if (const auto* probe = std::get_if<protocol::DiskProbe>(&message)) {
    awaits_disk_ = true;
    answer_probe(*probe, link.gate,
                 [&link](std::string frame) { link.connection->send(std::move(frame)); });
  } else if (rolls_.obeys(link.term) || !protocol::is_leaders_order(message)) {
    on_message_(std::move(message));
  }
}

void ControlLink::hear_key_news(Link& link, std::string_view text) {
  const auto news = transport::KeyNews::parse(text);
  if (!news) return;
  keyring_.hear(news->latest);
  keyring_.note_coordinator(link.coordinator.text(), news->own_step);
  if (!link.key_news) link.key_news.emplace();
  for (Link& each : links_) tell_key_news(each);
}

void ControlLink::tell_key_news(Link& link) {
  if (!link.key_news) return;
  std::string news = keyring_.news();
  if (std::exchange(link.key_news, news) == news) return;
  send(link, protocol::encode_control(protocol::KeyUpdate{std::move(news)}));
}

void ControlLink::dial(Link& link) {
  if (keyring_.lacks_secret_in_use()) keyring_.catch_up_with_file();
  if (keyring_.lacks_secret_in_use()) return link.redial.start_after(kRedialPause);
  transport::Connection::Handlers handlers{
      .on_open = [this, &link] { join(link); },
      .on_frame =
          [this, &link](std::string_view frame) {
            if (auto message = protocol::decode_control(frame)) {
              receive(link, std::move(*message));
            } else {
              lose(link, "it sent a message that this version cannot read");
            }
          },
      .on_close = [this,
                   &link](const transport::CloseReason& reason) { lose(link, reason.message); }};
  transport::StreamOptions options = kControlStreamOptions;
  if (link.has_hung) options.segment_bytes = kSmallSegmentBytes;
  link.connection = transport::Connection::connect(loop_, link.coordinator, keyring_.in_use(),
                                                   std::move(handlers), options);
}

void ControlLink::join(Link& link) {
  if (link.refusal.empty())
    spdlog::info("linked to the coordinator at {}", link.coordinator.text());
  // The other links hear of the latest changes first, so that all of them go on from one report.
  beat();
  send(link, protocol::encode_control(join_));
  if (const auto& roll = rolls_.held()) send(link, protocol::encode_control(*roll));
  send(link, protocol::encode_control(with_peers(reporter_.full_heartbeat())));
  link.term = 0;
  link.joined = ever_joined_ = true;
  link.complained = link.pinged = false;
  link.silent_beats = 0;
  ++linked_count_;
}

void ControlLink::lose(Link& link, const std::string& why) {
  if (!std::exchange(link.complained, true)) {
    spdlog::warn("no link to the coordinator at {}, still trying: {}", link.coordinator.text(),
                 why);
  }
  if (std::exchange(link.joined, false)) --linked_count_;
  link.key_news.reset();
  keyring_.note_coordinator(link.coordinator.text(), std::nullopt);
  link.redial.start_after(kRedialPause);
  link.gate.drop_all();
  link.connection.reset();
}

void ControlLink::check_life(Link& link) {
  if (!link.joined) return;
  if (keyring_.lacks_secret_in_use()) {
    // Nobody could read its copies, so they must not be counted.
    lose(link, "the pool uses a secret that this server lacks; copy the new secret file here");
  } else if (++link.silent_beats >= kHungAfterBeats) {
    link.has_hung = true;
    lose(link, "it does not answer");
  } else if (link.gate.held_count() > kMostHeldMessages) {
    lose(link, "this server's disk is stuck");
  } else if (link.silent_beats >= kPingAfterBeats) {
    ping(link);
  }
}

void ControlLink::ping(Link& link) {
  if (stop_ || std::exchange(link.pinged, true)) return;
  send(link, protocol::encode_control(protocol::OperatorCall{"ping", "{}"}));
}

protocol::Heartbeat ControlLink::with_peers(protocol::Heartbeat beat) const {
  beat.unreached = peers_.unreached();
  beat.lacks_descriptors = peers_.lacks_descriptors();
  return beat;
}

std::string ControlLink::encode_heartbeat(Reporter::SplitHeartbeat beat) const {
  return protocol::encode_with_lists(with_peers(std::move(beat.rest)), *beat.lists);
}

void ControlLink::beat() { broadcast(encode_heartbeat(reporter_.split_heartbeat(Clock::now()))); }

void ControlLink::beat_early() {
  early_wanted_ = false;
  const Instant began = Clock::now();
  beat();
  const Instant now = Clock::now();
  beats_early_from_ =
      now + std::min(kRestsForEachEarlyHeartbeat * (now - began), kLongestRestFromEarlyHeartbeats);
}

void ControlLink::beat_on_time() {
  if (stop_ && stop_->give_up_failed_disk()) {
    spdlog::warn("the disk has failed, so this server hands its shards over from memory");
    for (Link& link : links_) lose(link, "the link starts again");
  }
  TimeSlicer give_way(slices_);
  broadcast(encode_heartbeat(reporter_.split_heartbeat(Clock::now(), give_way)));
  if (const auto load = reporter_.load_report(Clock::now(), give_way)) {
    broadcast(protocol::encode_control(*load));
  }
  if (const auto traffic = reporter_.traffic_report(Clock::now(), give_way)) {
    broadcast(protocol::encode_control(*traffic));
  }
  for (Link& link : links_) {
    give_way();
    tell_key_news(link);
    check_life(link);
    give_way();
    if (link.joined) link.connection->flush();
  }
  give_way();
  peers_.tick(Clock::now());
  give_way();
  if (!stop_) return;
  broadcast(protocol::encode_control(stop_->next_call()));
  follow_stop_request();
}

void ControlLink::send(Link& link, std::string frame) {
  if (link.gate.spares_nodes()) return link.connection->send(std::move(frame));
  awaits_disk_ = true;
  link.gate.pass([&link, frame = std::move(frame)] { link.connection->send(frame); });
}

void ControlLink::broadcast(const std::string& frame) {
  for (Link& link : links_) {
    if (link.joined) send(link, frame);
  }
}

}  // namespace farheap::server
