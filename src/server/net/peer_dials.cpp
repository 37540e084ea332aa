#include "server/net/peer_dials.hpp"

#include <sys/eventfd.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/file_descriptor.hpp"
#include "farheap/errors.hpp"
#include "protocol/data_messages.hpp"

namespace farheap::server {
namespace {

/// Handshakes take the time of the thread that sends heartbeats.
constexpr std::size_t kMostPeerDialsInATick = 16;
constexpr Duration kAnswerCountsFor = std::chrono::seconds(2);
constexpr transport::StreamOptions kPeerDialOptions{.handshake_timeout = std::chrono::seconds(3)};
/// Until the dials that met the shortage have ended, and others have followed.
constexpr Duration kShortageCountsFor = std::chrono::seconds(10);

}  // namespace

void PeerDials::follow(const std::vector<protocol::ServerAddress>& roll) {
  std::set<protocol::ServerId> listed;
  for (const auto& [id, address] : roll) {
    if (id == self_ || !listed.insert(id).second) continue;
    Peer& peer = peers_[id];
    if (peer.address != address) peer = {.address = address};
  }
  std::erase_if(peers_, [&](const auto& entry) { return !listed.contains(entry.first); });
}

void PeerDials::tick(Instant now) {
  ticked_at_ = now;
  if (!FileDescriptor(::eventfd(0, EFD_CLOEXEC)))
    lacks_descriptors_until_ = now + kShortageCountsFor;
  if (std::ranges::all_of(peers_, [](const auto& entry) { return entry.second.has_answered; }))
    return;
  std::vector<std::pair<Instant, protocol::ServerId>> due;
  std::vector<std::pair<Instant, protocol::ServerId>> known;
  for (const auto& [id, peer] : peers_) {
    const bool is_under_way =
        peer.connection && now - peer.dialled_at < 2 * kPeerDialOptions.handshake_timeout;
    if (!is_under_way) (peer.has_answered ? known : due).emplace_back(peer.dialled_at, id);
  }
  std::ranges::sort(due);
  due.resize(std::min(due.size(), kMostPeerDialsInATick));
  if (!known.empty()) due.push_back(std::ranges::min(known));
  for (const auto& [last, id] : due) dial(id, peers_.at(id));
}

void PeerDials::dial(protocol::ServerId id, Peer& peer) {
  peer.dialled_at = ticked_at_;
  peer.first_dialled_at = std::min(peer.first_dialled_at, ticked_at_);
  const auto on_frame = [this, &peer](std::string_view frame) {
    const auto reply = protocol::decode<protocol::DataReply>(frame);
    if (reply && std::holds_alternative<protocol::Welcome>(reply->body)) {
      peer.has_answered = true;
      got_through_at_ = std::max(got_through_at_, peer.dialled_at);
    }
    peer.connection.reset();
  };
  try {
    peer.connection = transport::Connection::connect(
        loop_, transport::Endpoint::parse(peer.address), keyring_.in_use(),
        {.on_frame = on_frame, .on_close = [&peer](const auto&) { peer.connection.reset(); }},
        kPeerDialOptions);
    peer.connection->send(
        protocol::encode(protocol::DataRequest{0, protocol::Hello{.server = id}}));
  } catch (const Error&) {
    peer.connection.reset();
  }
}

std::vector<protocol::UnreachedPeer> PeerDials::unreached() const {
  std::vector<protocol::UnreachedPeer> unreached;
  if (lacks_descriptors()) return unreached;
  const bool gets_through = ticked_at_ - got_through_at_ <= kAnswerCountsFor;
  for (const auto& [id, peer] : peers_) {
    if (peer.has_answered || peer.first_dialled_at > ticked_at_) continue;
    unreached.push_back({id, gets_through && peer.first_dialled_at <= got_through_at_});
  }
  return unreached;
}

}  // namespace farheap::server
