#include "coordinator/recovery/membership.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace farheap::coordinator {
namespace {

std::string describe_pool(const PoolIdentity& pool, const protocol::PoolHome& home) {
  return fmt::format("pool {}, which has {} secret and the etcd prefix '{}'", hex_id(pool.id),
                     pool.home.secret == home.secret ? "the same" : "another",
                     pool.home.etcd_prefix);
}

}  // namespace

Membership::Membership(protocol::PoolHome home) : home_(std::move(home)) {}

std::optional<PoolId> Membership::take_id_to_note() {
  return std::exchange(note_due_, false) ? std::optional(agreed_) : std::nullopt;
}

void Membership::store_shows(PoolIdentity identity, protocol::Roll roll, std::string claim) {
  is_led_ = roll.term != 0 && roll.term == stored_roll_.term && (is_led_ || claim != claim_);
  claim_ = std::move(claim);
  has_read_store_ = true;
  stored_ = std::move(identity);
  stored_roll_ = std::move(roll);
  proposed_ = 0;
}

bool Membership::may_be_successor(const PoolIdentity& pool) const {
  return agreed_ != 0 && pool.id != 0 && pool.id != agreed_ && pool == stored_ &&
         pool.home == home_ && is_led_;
}

// A server with no disk has a new ID after each start, so its address counts too.
bool Membership::is_store_of_strangers(const ServerList& known) const {
  const auto is_same = [](const protocol::ServerAddress& one,
                          const protocol::ServerAddress& other) {
    return one.server == other.server || one.address == other.address;
  };
  return stored_.id == 0 && stored_roll_.has_had_heaps() && !stored_roll_.servers.empty() &&
         !known.empty() &&
         std::ranges::find_first_of(known, stored_roll_.servers, is_same) == known.end();
}

std::optional<std::string> Membership::objection_to_store(const ServerList& known) const {
  if (is_store_of_strangers(known)) {
    return fmt::format(
        "the prefix '{}' in its etcd holds a pool of release 0.5 or earlier that shares no server "
        "with this one; correct `etcd` or `etcd_prefix`, or delete that prefix if it is an old "
        "backup "
        "or its pool has ended for good",
        home_.etcd_prefix);
  }
  const bool is_own = agreed_ != 0 ? stored_.id == agreed_ : stored_.home.secret == home_.secret;
  if (stored_.id == 0 || is_own) return std::nullopt;
  return fmt::format(
      "the prefix '{}' in its etcd holds {}; correct `etcd`, `etcd_prefix` or `secret_file`, or {}",
      home_.etcd_prefix, describe_pool(stored_, home_),
      agreed_ == 0 ? "delete that prefix if that pool has ended for good"
                   : fmt::format("restart it with an empty `state_dir` if its own pool {} has "
                                 "ended for good",
                                 hex_id(agreed_)));
}

PoolIdentity Membership::identity() const {
  for (const PoolId id : {agreed_, stored_.id, proposed_}) {
    if (id != 0) return {id, home_};
  }
  return {};
}

Admission Membership::admit(const protocol::Roll& roll) {
  const PoolIdentity theirs = roll.pool();
  if (theirs.id == 0 || theirs.id == agreed_) return {};
  if (agreed_ == 0 && !has_read_store_) return {Admission::Kind::kAwaitsStore};
  const PoolId own = identity().id;
  if (own != 0 ? theirs.id != own : theirs.home != home_) return refuse(roll);
  if (is_store_of_strangers(roll.servers)) return refuse(roll);
  agreed_ = theirs.id;
  note_due_ = true;
  return {};
}

Admission Membership::admit_newcomer(ServerId server, const protocol::Roll& roll, bool holds_heaps,
                                     const ServerList& noted) {
  if (roll.pool().id != 0 || !roll.has_had_heaps()) return admit(roll);
  const auto is_named = [&](const protocol::ServerAddress& known) {
    return known.server == server || lists(roll.servers, known.server);
  };
  if (std::ranges::any_of(noted, is_named)) return {};
  if (!has_read_store_) return {Admission::Kind::kAwaitsStore};
  if (std::ranges::any_of(stored_roll_.servers, is_named)) return {};
  if (noted.empty() && stored_roll_.servers.empty()) return {};
  // Whoever's that roll is, this pool's will replace it.
  if (!holds_heaps && roll.number < stored_roll_.number) return {};
  return {Admission::Kind::kNamesake,
          "it comes from a pool of release 0.5 or earlier that shares no server with this one; "
          "start it with that pool's settings, or with an empty `data_dir` to give up what it "
          "holds. Only if it has heaps that this pool has lost, restart the coordinators with an "
          "empty etcd and `state_dir`"};
}

Admission Membership::refuse(const protocol::Roll& roll) const {
  const PoolIdentity theirs = roll.pool();
  if (const auto objection = objection_to_store(roll.servers); objection && agreed_ == 0) {
    return {Admission::Kind::kRefused, "this coordinator stands aside: " + *objection};
  }
  const PoolId own = identity().id;
  return {theirs.home == home_ ? Admission::Kind::kNamesake : Admission::Kind::kRefused,
          fmt::format("it belongs to {}, and this coordinator to {} with the prefix '{}'; correct "
                      "the settings of either, or restart the server with an empty `data_dir` to "
                      "give up what it holds",
                      describe_pool(theirs, home_), own != 0 ? "pool " + hex_id(own) : "a pool",
                      home_.etcd_prefix)};
}

}  // namespace farheap::coordinator
