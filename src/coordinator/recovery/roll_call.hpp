// Makes sure that etcd cannot go back unnoticed: no record is published until servers can vouch
// that it was stored.
//
// Each transaction raises a number in the leader's claim. The leader then sends a roll with that
// number to the witnesses, and publishes the transaction's records once enough of them hold it. A
// term starts with a ballot, after which servers obey no earlier leader, and a check of the
// catalog.
//
// Whatever is sent has been stored first, and one roll is under way at a time.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "coordinator/recovery/catalog_check.hpp"
#include "coordinator/recovery/election.hpp"
#include "coordinator/recovery/membership.hpp"
#include "coordinator/recovery/rivalry.hpp"

namespace farheap::coordinator {

class RollCall {
 public:
  explicit RollCall(Membership& membership) : membership_(membership) {}

  void recall(ServerList servers, std::uint64_t roll_number);
  bool has_note() const { return has_note_; }
  /// For when etcd is known to be sound. A note made any earlier could vouch for an old one.
  void start_note() { has_note_ = note_due_ = true; }
  /// For a coordinator that has gone over to another pool.
  void forget_pool();
  const ServerList& noted_servers() const { return noted_; }
  /// The servers on the newest roll, if they have changed since the last call.
  std::optional<ServerList> take_servers_to_note();
  /// The same for the number of a roll on which those or the witnesses changed.
  std::optional<std::uint64_t> take_number_to_note();

  void begin_term(Pool& pool, const Stamp& stamp);
  /// A server has shown the roll that it holds. `pool` is null on a standby.
  void remember(Server& server, protocol::Roll roll, Instant now, Pool* pool);
  /// For a server's new link, before any record goes on it.
  void greet(Pool& pool, const Server& server) const;
  void tick(Pool& pool);
  /// Returns true when every server must be reviewed: the term's first records have just been
  /// published, or a rebuild has begun.
  bool advance(Pool& pool);

  /// As in the claim, or as the transaction under way will leave it.
  const protocol::Roll& stored_roll() const { return stored_; }
  /// Of the newest roll whose records the catalog is known to have.
  std::uint64_t catalogs_number() const {
    return has_checked_catalog() ? std::max(stored_.number, heard_.number) : stored_.number;
  }
  /// The highest that this coordinator has used, or heard of.
  std::uint64_t highest_generation() const { return highest_generation_; }
  /// Whether this term's check has ended, though nothing may have been published yet.
  bool has_checked_catalog() const { return step_ > Step::kCheckingCatalog; }
  /// Whether another has led since this coordinator last stored a ballot.
  bool has_been_followed() const { return has_been_followed_; }
  const Rivalry& rivalry() const { return rivalry_; }
  /// Whether the next transaction may carry records.
  bool accepts_writes() const;
  /// The new stamp, if any, for a transaction that is about to start, and that `stored` will end.
  std::optional<Stamp> stamp(Pool& pool, bool has_writes);
  void stored(Pool& pool);

 private:
  /// In the order in which a term goes through them. The last three then repeat.
  enum class Step : std::uint8_t {
    kBallotDue,
    kStoringBallot,
    kCheckingCatalog,
    kFirstRollDue,  // Once all that the check recovered is in etcd.
    kStoringRoll,
    kWitnessing,
    kIdle,
  };

  void start_ballot(Pool& pool);
  void check_catalog(Pool& pool, bool thorough);
  /// Each returns whether the check may go on.
  bool clears_doubts(Pool& pool, bool thorough);
  bool clears_init(Pool& pool) const;
  void end_check(Pool& pool);
  CatalogCheck catalog_check(Pool& pool) const {
    return {pool, term_, stored_, heard_, noted_, noted_number_};
  }
  void note_servers(const Server& shown_by, const protocol::Roll& roll);
  void recover_quotas(Pool& pool, const protocol::Roll& shown) const;
  void choose(Pool& pool);
  void draw_up(Pool& pool);
  /// The witnesses to wait for, or none once the roll has enough.
  ServerList awaited(Pool& pool) const;

  // These outlive terms.
  Membership& membership_;
  ServerList noted_;
  bool has_note_ = false;  // Until then, that list is not stored.
  bool note_due_ = false;
  std::uint64_t noted_number_ = 0;
  bool number_due_ = false;
  protocol::Roll heard_;
  std::uint64_t highest_generation_ = 0;
  Rivalry rivalry_;

  Step step_ = Step::kBallotDue;
  Instant step_since_;
  Instant logged_at_;
  Instant thaw_at_;
  std::uint64_t quotas_after_ = 0;  // As in `Roll::Note::kQuotasAfter`, or zero.
  std::uint64_t term_ = 0;
  protocol::Roll stored_;       // As in the claim.
  protocol::Roll offered_;      // What servers are sent, once it is stored.
  Witnesses witnesses_;         // Of the roll under way, or else of the next.
  Doubt doubt_ = Doubt::kNone;  // For the claim.
  bool doubt_due_ = false;
  bool review_due_ = false;
  bool has_been_followed_ = false;
  bool choice_due_ = false;
  bool witnesses_change_ = false;
  bool for_every_server_ = false;
};

}  // namespace farheap::coordinator
