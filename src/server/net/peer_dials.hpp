// Tries the address of each other server on the roll, until that server has answered there once.
//
// An address may work from the leader's machine alone, so the leader's own dial is not enough.
// Each report says whether another server can be reached, or the fault may be this one's.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "protocol/server_control.hpp"
#include "transport/connection.hpp"
#include "transport/keyring.hpp"

namespace farheap::server {

class PeerDials {
 public:
  PeerDials(transport::EventLoop& loop, const transport::Keyring& keyring, protocol::ServerId self)
      : loop_(loop), keyring_(keyring), self_(self) {}

  void follow(const std::vector<protocol::ServerAddress>& roll);
  /// Dials a few of those that have not answered. Call it with each heartbeat.
  void tick(Instant now);
  /// Empty while this server lacks descriptors.
  std::vector<protocol::UnreachedPeer> unreached() const;
  /// Whether it has lately had none to spare. It can then neither dial nor be dialled.
  bool lacks_descriptors() const { return ticked_at_ < lacks_descriptors_until_; }

 private:
  struct Peer {
    std::string address;
    bool has_answered = false;
    Instant first_dialled_at = Instant::max();
    Instant dialled_at;
    std::unique_ptr<transport::Connection> connection;
  };

  void dial(protocol::ServerId id, Peer& peer);

  transport::EventLoop& loop_;
  const transport::Keyring& keyring_;
  const protocol::ServerId self_;
  std::map<protocol::ServerId, Peer> peers_;
  Instant ticked_at_;
  Instant lacks_descriptors_until_;
  Instant got_through_at_;  // When the latest dial that was answered began.
};

}  // namespace farheap::server
