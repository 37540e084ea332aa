// Which pool a coordinator belongs to, and so which etcd it may lead and which servers it may hear.
// Rolls and records of different pools must never be compared, so this is asked first.
//
// It takes two of the coordinator's settings, etcd and a server to agree on the pool. No single
// wrong prefix, secret or disk can then decide it. Once decided it goes into the note, and stays
// unless all three agree on another.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "coordinator/state/witnesses.hpp"
#include "protocol/pool_identity.hpp"

namespace farheap::coordinator {

using protocol::PoolId;
using protocol::PoolIdentity;

struct Admission {
  enum class Kind : std::uint8_t {
    kAdmitted,
    kAwaitsStore,
    kRefused,
    /// Refused, but its pool has these very settings, or does not say. So it may be this one, from
    /// before an init or the loss of etcd.
    kNamesake,
  };

  Kind kind = Kind::kAdmitted;
  std::string reason;
};

class Membership {
 public:
  explicit Membership(protocol::PoolHome home);

  void recall(PoolId id) { agreed_ = id; }
  /// The ID, once, when it has been agreed on.
  std::optional<PoolId> take_id_to_note();

  /// What etcd holds now: an identity, and a claim with that roll.
  void store_shows(PoolIdentity identity, protocol::Roll roll, std::string claim);
  /// Whether another pool has this one's very settings, and a leader at work in its etcd.
  bool may_be_successor(const PoolIdentity& pool) const;
  /// Why this coordinator may not write to etcd, if it may not. `known` are its pool's servers.
  std::optional<std::string> objection_to_store(const ServerList& known) const;

  /// For a server that shows this roll.
  Admission admit(const protocol::Roll& roll);
  /// The same as it joins, when a roll of 0.5 or earlier must name a server that this pool knows,
  /// unless nothing can come of it.
  Admission admit_newcomer(ServerId server, const protocol::Roll& roll, bool holds_heaps,
                           const ServerList& noted);

  /// Its ID is zero while the pool has none.
  PoolIdentity identity() const;
  /// For a leader whose pool has heaps and no ID. It lasts only if etcd's next answer has it.
  void propose(PoolId id) { proposed_ = id; }

 private:
  /// Whether etcd has heaps and no identity, and names none of these servers.
  bool is_store_of_strangers(const ServerList& known) const;
  Admission refuse(const protocol::Roll& roll) const;

  protocol::PoolHome home_;
  PoolId agreed_ = 0;
  PoolId proposed_ = 0;
  bool note_due_ = false;
  bool has_read_store_ = false;
  PoolIdentity stored_;
  protocol::Roll stored_roll_;
  std::string claim_;
  bool is_led_ = false;  // The claim has been seen to change within its term.
};

}  // namespace farheap::coordinator
