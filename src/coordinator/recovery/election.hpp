// Decides which coordinator leads, and carries the leader's reads and writes to the store.
//
// Every step replaces the claim, on condition that it is still the last one that this coordinator
// wrote. So writes form one chain, and a deposed or paused leader can change nothing. Timers decide
// only when a standby tries to take over; safety does not depend on them.
//
// A claim also says where etcd's own log stood. That shows a restore from a snapshot, and whether
// etcd has run ever since, in which case its files cannot have been replaced either.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.hpp"
#include "coordinator/state/actions.hpp"
#include "coordinator/state/doubt.hpp"

namespace farheap::coordinator {

/// What a claim says of the latest roll. Each claim carries it on.
struct Stamp {
  std::uint64_t number = 0;
  std::string witnesses;  // One word.
  Doubt doubt = Doubt::kNone;

  static Stamp in(const std::string& claim);
  static Stamp of(const protocol::Roll& roll, Doubt doubt = Doubt::kNone);
  protocol::Roll roll() const;
};

class Election {
 public:
  enum class Outcome : std::uint8_t {
    kNothing,
    kElected,    // `take_entries` has all that the store holds.
    kCommitted,  // The last step's writes are in the store.
    kDeposed,
  };

  /// `name` is the coordinator's address, and `run` differs for each start.
  Election(std::string name, std::uint64_t run, Instant now);

  /// Whether `next_request` would take writes now.
  bool accepts_writes() const { return phase_ == Phase::kLeading && !pending_; }
  /// `audible` is how many servers this coordinator hears and reaches.
  std::optional<StoreRequest> next_request(std::vector<StoreEntry> writes, std::size_t audible,
                                           Instant now);
  /// An empty reply is a failure, after which the step may or may not have happened.
  Outcome answered(std::optional<StoreReply> reply, Instant now);
  std::vector<StoreEntry> take_entries();

  bool store_reachable(Instant now) const;
  std::string claim() const { return claim_.value_or(""); }
  /// The address in the last claim seen.
  std::string leader() const;
  /// The one in the last claim seen.
  Stamp stamp() const;
  /// Whether the last claim seen is of a pool that has been started, and gives no cause for doubt.
  bool is_store_sound() const;
  /// The coordinator has a note, so a restart of etcd is no cause.
  void rely_on_note() { has_note_ = true; }
  /// As the store had it at its last answer.
  const protocol::PoolIdentity& identity() const { return identity_; }
  /// The leader's next step stores it.
  void identify(protocol::PoolIdentity identity) { new_identity_ = std::move(identity); }
  /// As the store had them at the election.
  const std::string& sync_counts() const { return sync_counts_; }
  /// They go with a step that is due anyway, and with at most about three a second.
  void store_sync_counts(std::string counts) { new_sync_counts_ = std::move(counts); }
  /// While it abstains, a standby only reads.
  void abstain(bool abstains) { abstains_ = abstains; }
  /// Only while `accepts_writes`.
  void resign() { phase_ = Phase::kStandby; }
  /// Makes a step due, which carries it. Only while `accepts_writes`.
  void restamp(Stamp stamp) { new_stamp_ = std::move(stamp); }

 private:
  enum class Phase : std::uint8_t { kStandby, kLoading, kLeading };
  struct Step {
    std::string run;
    std::uint64_t number = 0;
  };

  bool should_take_over(std::size_t audible, Instant now);
  void note_live_step();
  /// What etcd's log says of the last claim seen.
  Doubt doubt_about_store() const;
  Outcome step_applied(StoreReply reply, bool was_read);

  std::string name_;
  std::uint64_t run_;
  std::uint64_t steps_ = 0;
  std::optional<Stamp> new_stamp_;
  protocol::PoolIdentity identity_;
  protocol::PoolIdentity new_identity_;
  std::string sync_counts_;
  std::string new_sync_counts_;
  Instant sync_counts_due_at_;
  bool abstains_ = false;
  bool has_note_ = false;
  /// The last claim seen in an etcd that had run ever since. This coordinator was listening to the
  /// servers during any later step of that run, so it knows all that a note of that time would.
  std::optional<Step> live_step_;
  RaftPosition raft_;  // In the last answer.
  std::uint64_t last_known_index_ = 0;
  Phase phase_ = Phase::kStandby;
  std::optional<std::string> claim_;  // The last one seen.
  std::optional<StoreRequest> pending_;
  bool in_flight_ = false;
  std::vector<StoreEntry> entries_;
  std::size_t page_entries_ = kStorePageEntries;
  Instant due_at_;
  Instant claim_since_;
  Instant outheard_since_;
  std::optional<Instant> answered_at_;
};

}  // namespace farheap::coordinator
