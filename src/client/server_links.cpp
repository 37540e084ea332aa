#include "client/server_links.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "base/units.hpp"
#include "client/heap_session.hpp"
#include "farheap/errors.hpp"
#include "protocol/disk_id.hpp"

namespace farheap::client {
namespace {

using namespace std::chrono_literals;
using protocol::DataReply;
using protocol::DataStatus;
using protocol::ServerId;

constexpr Duration kPingAfter = 25ms;
constexpr Duration kSuspectAfter = 50ms;
constexpr Duration kReportAfter = 250ms;
/// The leader takes reports that are a second apart for separate complaints.
constexpr Duration kReportAfterWhenBusy = 700ms;
constexpr Duration kRedialAfter = 10s;
/// A firewall may silently forget a connection that has been idle, and only a new one gets through.
constexpr Duration kIdleAfter = 250ms;
constexpr Duration kRedialIdleAfter = 200ms;
/// Notes come about four times a second. One proves nothing: a server that has just woken may
/// answer its stream first.
constexpr int kBadPathNotesToReport = 3;
constexpr Duration kBadPathNoteLasts = 1s;
constexpr Duration kFirstRedialPause = 2ms;
constexpr Duration kLongestRedialPause = 200ms;
/// Thousands of readers may be turned away, and each try costs the server a handshake.
constexpr Duration kRedialPauseWithNoPlace = 2s;
/// A server cannot answer a large request before it has all of it. This allows for 50 MB/s.
constexpr Duration kTimePerByte = 20ns;
constexpr std::size_t kLargestTimedBytes = kMiB;

}  // namespace

const ServerLinks::Peer* ServerLinks::find(ServerId server) const {
  const auto found = peers_.find(server);
  return found == peers_.end() ? nullptr : &found->second;
}

ServerLinks::Peer* ServerLinks::find_link(LinkId link) {
  const auto found =
      std::ranges::find_if(peers_, [&](const auto& entry) { return entry.second.link == link; });
  return found == peers_.end() ? nullptr : &found->second;
}

Instant ServerLinks::overdue_at(const Peer& peer, Duration limit) {
  const std::size_t bytes = peer.pending.empty() ? 0 : peer.pending.begin()->second.bytes;
  return peer.owing_since + limit + kTimePerByte * bytes;
}

Instant ServerLinks::silent_at(const Peer& peer, Duration limit) {
  const Duration heard_later = peer.welcomed ? peer.heard_at - peer.owing_since : Duration{};
  return overdue_at(peer, limit) + std::max(heard_later, Duration{});
}

bool ServerLinks::ready(ServerId server) const {
  const Peer* peer = find(server);
  return peer != nullptr && peer->welcomed;
}

LinkId ServerLinks::ready_link(ServerId server) const {
  return ready(server) ? find(server)->link : 0;
}

bool ServerLinks::responsive(ServerId server) const {
  const Peer* peer = find(server);
  return peer != nullptr && peer->welcomed &&
         !(owes(*peer) && context_.due(silent_at(*peer, kSuspectAfter)));
}

bool ServerLinks::unreachable(ServerId server) const {
  const Peer* peer = find(server);
  return peer != nullptr && owes(*peer) && overdue_at(*peer, kReportAfter) <= context_.now;
}

bool ServerLinks::silent(ServerId server) const {
  const Peer* peer = find(server);
  return peer != nullptr && owes(*peer) && silent_at(*peer, kReportAfter) <= context_.now;
}

bool ServerLinks::leader_knows_of(ServerId server) const {
  const Peer* peer = find(server);
  return peer != nullptr && context_.now < peer->known_until;
}

bool ServerLinks::withholds_answer(ServerId server) const {
  const Peer& peer = peers_.at(server);
  const auto next =
      std::ranges::find_if(peer.pending, [](const auto& one) { return one.second.in_turn; });
  return next != peer.pending.end() && next->first < peer.newest_answered &&
         context_.now - peer.answered_write_at >= kReportAfter;
}

bool ServerLinks::crawls(ServerId server) const {
  const Peer* peer = find(server);
  return peer != nullptr && peer->download.crawls();
}

bool ServerLinks::may_outpace(ServerId other, ServerId slow) const {
  if (!crawls(slow) || !responsive(other) || crawls(other)) return false;
  const DownloadRate& rate = peers_.at(other).download;
  return !rate.is_known(waking_time()) || rate.is_far_above(peers_.at(slow).download);
}

bool ServerLinks::is_outpaced(const Peer& peer) const {
  return peer.download.crawls() && std::ranges::any_of(peers_, [&](const auto& other) {
           const DownloadRate& rate = other.second.download;
           return rate.was_measured_beside(peer.download) && rate.is_far_above(peer.download);
         });
}

std::size_t ServerLinks::unanswered_requests(ServerId server) const {
  return peers_.at(server).pending.size();
}

std::size_t ServerLinks::unanswered_bytes(ServerId server) const {
  return peers_.at(server).unanswered_bytes;
}

void ServerLinks::request(ServerId server, protocol::DataRequest::Body body, OnReply on_reply) {
  const bool in_turn = !std::holds_alternative<protocol::Scan>(body) &&
                       !std::holds_alternative<protocol::CallAgent>(body);
  const std::uint64_t id = next_request_id();
  const auto frame =
      transport::SharedBytes::from(protocol::encode(protocol::DataRequest{id, std::move(body)}));
  request(server, id, {&frame, 1}, std::move(on_reply));
  peers_.at(server).pending.at(id).in_turn = in_turn;
}

void ServerLinks::request_relayed(ServerId server, protocol::DataRequest::Body body,
                                  OnReply on_reply) {
  request(server, std::move(body), std::move(on_reply));
  peers_.at(server).pending.at(last_request_).in_turn = false;
}

void ServerLinks::request(ServerId server, std::uint64_t id,
                          std::span<const transport::SharedBytes> frame, OnReply on_reply) {
  Peer& peer = peers_.at(server);
  if (!owes(peer)) {
    peer.owing_since = context_.now;
    peer.download.restart(peer.received_bytes, waking_time());
    peer.may_be_forgotten = context_.now - peer.heard_at >= kIdleAfter;
  }
  std::size_t bytes = 0;
  for (const transport::SharedBytes& part : frame) bytes += part.bytes.size();
  peer.pending.emplace_hint(peer.pending.end(), id,
                            Pending{std::move(on_reply), bytes, context_.now});
  peer.unanswered_bytes += bytes;
  context_.io.send(peer.link, frame);
}

void ServerLinks::probe(ServerId server) {
  const auto found = peers_.find(server);
  if (found != peers_.end() && !owes(found->second)) ping(server, found->second);
}

void ServerLinks::ping(ServerId server, Peer& peer) {
  if (std::exchange(peer.pinged, true)) return;
  protocol::DataRequest::Body body = protocol::Ping{};
  if (protocol::has_disk(peer.server)) body = protocol::UrgentPing{};
  request(server, std::move(body), [&peer](const auto*) { peer.pinged = false; });
}

// A stopped server's host acknowledges bytes too, so only those of the next request to be answered
// count.
bool ServerLinks::is_taking_a_request(Peer& peer) const {
  std::size_t later_bytes = peer.unanswered_bytes;
  for (const auto& [id, pending] : peer.pending) {
    later_bytes -= pending.bytes;
    if (pending.in_turn) break;
  }
  const Upload upload = context_.io.upload(peer.link);
  const bool was_uploading = std::exchange(peer.uploading, upload.left_bytes > later_bytes);
  if (peer.uploading) context_.due(context_.now + kPingAfter);
  return std::exchange(peer.taken_bytes, upload.taken_bytes) != upload.taken_bytes && was_uploading;
}

// A server that is busy with a long request still answers a ping. One that is sending or receiving
// a long frame over a slow link cannot, but the bytes keep moving. Neither should be taken for
// dead.
void ServerLinks::seek_life(ServerId server, Peer& peer) {
  if (!peer.welcomed || !owes(peer) || !context_.due(silent_at(peer, kPingAfter))) return;
  const std::uint64_t received = context_.io.received_bytes(peer.link);
  if (received != peer.received_bytes) peer.download.note(received, waking_time());
  if (std::exchange(peer.received_bytes, received) != received || is_taking_a_request(peer)) {
    peer.owing_since = context_.now;
    peer.may_be_forgotten = false;
  } else if (std::ranges::none_of(peer.pending,
                                  [](const auto& one) { return one.second.in_turn; })) {
    // Behind any other request, a ping would only add to the work of a server that is late.
    ping(server, peer);
  } else if (!peer.pinged && protocol::has_disk(peer.server)) {
    // But this one may be idle, with its answers held until a sync ends.
    ping(server, peer);
    peer.pending.at(last_request_).only_shows_life = true;
  }
}

void ServerLinks::note_behind(ServerId server) {
  const auto found = peers_.find(server);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  if (context_.now - peer.last_behind > kReportAfter) peer.behind_since = context_.now;
  peer.last_behind = context_.now;
  if (context_.now >= std::max(peer.behind_since + kReportAfter, peer.report_at)) {
    report(server, peer);
  }
}

void ServerLinks::note_bad_path(ServerId server, bool only_large) {
  const auto found = peers_.find(server);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  const Instant last_note = std::exchange(peer.bad_path_noted_at, context_.now);
  const bool was_heard = peer.heard_at >= last_note && context_.now < last_note + kBadPathNoteLasts;
  peer.bad_path_notes = was_heard ? std::min(peer.bad_path_notes + 1, kBadPathNotesToReport) : 0;
  probe(server);
  if (peer.bad_path_notes < kBadPathNotesToReport || peer.path_report_pending) return;
  peer.bad_path_notes = 0;
  peer.path_report_pending = true;
  coordinator_.ask(
      protocol::ReportBadPath{
          .owner = coordinator_.ownership(), .server = server, .only_large = only_large},
      [this, server](const protocol::HeapReply& /*reply*/) {
        const auto asker = peers_.find(server);
        if (asker != peers_.end()) asker->second.path_report_pending = false;
      });
}

std::vector<RouteTable::Server> ServerLinks::ready_servers() const {
  std::vector<RouteTable::Server> servers;
  for (const auto& [server, peer] : peers_) {
    if (peer.welcomed && !peer.channels.empty()) {
      servers.push_back({server, peer.link, peer.channels});
    }
  }
  return servers;
}

std::exception_ptr ServerLinks::unavailable(const std::string& what) const {
  std::string cause = "the pool is busy or under repair";
  for (const auto& [server, peer] : peers_) {
    if (!unreachable(server)) continue;
    cause =
        "the server at " + peer.address +
        (peer.refusal.empty() ? " does not answer" : " is set up wrongly (" + peer.refusal + ")");
    if (!silent(server)) cause += " writes, for which it needs its disk";
  }
  for (const auto& [server, peer] : peers_) {
    if (!peer.local_trouble.empty()) cause = peer.local_trouble;
  }
  if (context_.is_leaderless) cause += kNoLeaderClause;
  return make_error<Unavailable>(what + " within " + format_duration(context_.timeout) + ": " +
                                 cause +
                                 "; nothing is lost, so see `farheap status` and try again");
}

void ServerLinks::follow_record() {
  std::set<ServerId> members;
  for (const protocol::Shard& shard : context_.record.shards) {
    for (const protocol::Member& member : shard.members) members.insert(member.server);
  }
  for (auto entry = peers_.begin(); entry != peers_.end();) {
    const bool stays = members.contains(entry->first);
    if (!stays) disconnect(entry->second);
    if (!stays) lag_.forget(entry->first);
    entry = stays ? std::next(entry) : peers_.erase(entry);
  }
  for (const ServerId server : members) {
    const std::string* address = context_.record.address_of(server);
    peers_.try_emplace(server, Peer{.server = server,
                                    .address = address == nullptr ? "" : *address,
                                    .owing_since = context_.now});
  }
}

void ServerLinks::on_frame(LinkId link, std::string_view frame) {
  Peer* peer = find_link(link);
  if (peer == nullptr) return;
  const auto reply = protocol::decode<DataReply>(frame);
  if (!reply) {
    on_end(link, {LinkEnd::Kind::kIncompatible,
                  "the server at " + peer->address + " speaks another version of the protocol"});
    return;
  }
  auto pending = peer->pending.extract(reply->id);
  const bool only_shows_life = !pending.empty() && pending.mapped().only_shows_life;
  if (peer->welcomed && !only_shows_life) peer->owing_since = context_.now;
  peer->heard_at = context_.now;
  peer->uploading = false;
  peer->may_be_forgotten = false;
  peer->received_bytes = context_.io.received_bytes(link);
  if (frame.size() > kLargestTimedBytes) peer->download.note(peer->received_bytes, waking_time());
  peer->download.restart(peer->received_bytes, waking_time());
  if (const auto* refusal = answer_in<protocol::Refusal>(&reply->body)) {
    context_.heed(refusal->status);
    if (reply->id == 0 && refusal->status == protocol::DataStatus::kStale) {
      context_.handed_record = protocol::decode<protocol::HeapRecord>(refusal->reason);
    }
  }
  if (pending.empty()) return;
  peer->unanswered_bytes -= pending.mapped().bytes;
  peer->newest_answered = std::max(peer->newest_answered, reply->id);
  if (std::holds_alternative<protocol::Written>(reply->body))
    peer->answered_write_at = context_.now;
  if (!only_shows_life) time_answer(*peer, pending.mapped(), frame.size());
  pending.mapped().on_reply(&reply->body);
}

void ServerLinks::time_answer(Peer& peer, const Pending& answered, std::size_t reply_bytes) {
  // A large message, and those that wait behind it, take long on any server.
  if (std::max(answered.bytes, reply_bytes) > kLargestTimedBytes) peer.timed_from = context_.now;
  if (!peer.welcomed || !answered.in_turn || answered.asked_at < peer.timed_from) return;
  if (lag_.answered(peer.server, answered.asked_at, context_.now)) report_slow(peer);
}

void ServerLinks::report_slow(Peer& peer) {
  if (context_.now < peer.report_slow_at || peer.slow_report_pending) return;
  peer.report_slow_at = context_.now + kReportAfter;
  peer.slow_report_pending = true;
  coordinator_.ask(protocol::ReportSlow{.owner = coordinator_.ownership(), .server = peer.server},
                   [this, server = peer.server](const protocol::HeapReply& /*reply*/) {
                     const auto found = peers_.find(server);
                     if (found != peers_.end()) found->second.slow_report_pending = false;
                   });
}

void ServerLinks::on_end(LinkId link, const LinkEnd& end) {
  if (Peer* peer = find_link(link)) {
    context_.heed(end);
    peer->local_trouble = end.kind == LinkEnd::Kind::kNoDescriptor ? end.message : "";
    peer->refusal = end.refused() ? end.message : "";
    disconnect(*peer);
  }
}

void ServerLinks::greet(ServerId server, Peer& peer) {
  if (peer.link == 0) {
    // A server with a disk may come back elsewhere.
    if (const std::string* address = context_.record.address_of(server)) peer.address = *address;
    peer.link = context_.dial(peer.address);
    peer.dialled_at = context_.now;
  }
  const protocol::HeapRecord& record = context_.record;
  const protocol::Hello hello{.server = server,
                              .heap = record.heap,
                              .owner_epoch = record.owner_epoch,
                              .owner_token = record.owner_token};
  request(server, hello, [this, &peer](const DataReply::Body* reply) {
    if (reply != nullptr) on_greeted(peer, *reply);
  });
}

void ServerLinks::on_greeted(Peer& peer, const DataReply::Body& reply) {
  if (const auto* welcome = answer_in<protocol::Welcome>(&reply)) {
    peer.welcomed = true;
    peer.greeting_time = context_.now - peer.dialled_at;
    peer.local_trouble.clear();
    peer.refusal.clear();
    peer.channels = welcome->channels;
    context_.heed(welcome->save_notice);
    peer.backoff = {};
    context_.routes_changed = true;
    return;
  }
  const auto* refusal = answer_in<protocol::Refusal>(&reply);
  const DataStatus status = refusal == nullptr ? DataStatus::kBadVersion : refusal->status;
  if (status == DataStatus::kBehind) {
    back_off(peer);
    return;
  }
  LinkEnd end{.message = "the server at " + peer.address + " refused this client: " +
                         std::string(refusal == nullptr ? "" : refusal->reason)};
  if (status == DataStatus::kDenied) end.kind = LinkEnd::Kind::kWrongKey;
  if (status == DataStatus::kBadVersion) end.kind = LinkEnd::Kind::kIncompatible;
  on_end(peer.link, end);
  if (status != DataStatus::kNoSpace) return;
  peer.local_trouble = end.message;
  peer.greet_at = context_.now + kRedialPauseWithNoPlace;
}

void ServerLinks::back_off(Peer& peer) const {
  peer.backoff = std::clamp(2 * peer.backoff, kFirstRedialPause, kLongestRedialPause);
  peer.greet_at = context_.now + peer.backoff;
}

void ServerLinks::disconnect(Peer& peer) {
  if (peer.link != 0) context_.io.hang_up(std::exchange(peer.link, 0));
  if (!owes(peer)) peer.owing_since = context_.now;
  if (peer.welcomed) context_.routes_changed = true;
  peer.may_be_forgotten = false;
  peer.uploading = false;
  peer.welcomed = false;
  peer.download.restart(0, waking_time());
  peer.unanswered_bytes = 0;
  back_off(peer);
  for (auto& [id, pending] : std::exchange(peer.pending, {})) pending.on_reply(nullptr);
}

bool ServerLinks::needs_new_link(const Peer& peer) {
  if (peer.link == 0 || !owes(peer)) return false;
  if (peer.may_be_forgotten) {
    return context_.due(overdue_at(peer, std::max(kRedialIdleAfter, 2 * peer.greeting_time)));
  }
  return context_.due(std::max(silent_at(peer, kRedialAfter), peer.dialled_at + kRedialAfter));
}

void ServerLinks::connect() {
  for (auto& [server, peer] : peers_) {
    seek_life(server, peer);
    if (needs_new_link(peer)) disconnect(peer);
    if (!peer.welcomed && peer.pending.empty() && context_.due(peer.greet_at)) greet(server, peer);
  }
}

void ServerLinks::watch() {
  for (auto& [server, peer] : peers_) {
    if (!peer.local_trouble.empty()) continue;  // The server is not to blame.
    if (is_outpaced(peer)) report_slow(peer);
    if (owes(peer)) context_.due(silent_at(peer, kPingAfter));
    if (owes(peer) && context_.due(overdue_at(peer, kReportAfter)) &&
        context_.due(peer.report_at)) {
      report(server, peer);
    }
  }
}

void ServerLinks::report(ServerId server, Peer& peer) {
  peer.report_at = context_.now + kReportAfter;
  context_.due(peer.report_at);
  if (std::exchange(peer.report_pending, true)) return;
  const bool answers_pings = unreachable(server) && !silent(server);
  coordinator_.ask(
      protocol::ReportUnreachable{
          .owner = coordinator_.ownership(), .server = server, .answers_pings = answers_pings},
      [this, server, asked = context_.now](const protocol::HeapReply& reply) {
        const auto found = peers_.find(server);
        if (found == peers_.end()) return;
        found->second.report_pending = false;
        found->second.known_until = context_.now + kReportAfter + kReportAfterWhenBusy;
        if (reply.verdict != protocol::Verdict::kRetry) return;
        found->second.report_at = asked + kReportAfterWhenBusy;
      });
}

void ServerLinks::hang_up() {
  for (const auto& [server, peer] : peers_) {
    if (peer.link != 0) context_.io.hang_up(peer.link);
  }
  peers_.clear();
}

}  // namespace farheap::client
