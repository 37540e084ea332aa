// The leader's copy of the store: heap records, tenants' quotas and drains, with the changes that
// are on their way to it.
//
// Decisions build on the latest record, but nobody outside sees a record until it is published,
// which takes the store and the witnesses. Changes go in order and in batches, and all edits to a
// heap between two batches share one epoch.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <string_view>
#include <unordered_map>
#include <utility>
#include <variant>
#include <vector>

#include "coordinator/state/actions.hpp"
#include "coordinator/state/disputed_heaps.hpp"
#include "coordinator/state/frozen_heaps.hpp"
#include "coordinator/state/roster.hpp"
#include "coordinator/state/settings.hpp"
#include "coordinator/state/snapshot_holders.hpp"

namespace farheap::coordinator {

using protocol::Epoch;
using protocol::HeapRecord;
using protocol::ShardIndex;

/// Starts the log's line for a change that the leader should never have drafted.
inline constexpr std::string_view kRefusedChange = "internal error";

/// Who asks for a change. Only an operator may give up a copy that its shard cannot spare.
enum class Authority : std::uint8_t { kLeader, kOperator };

/// A run of events, each within a second of the last unless that said otherwise.
class Streak {
 public:
  /// Returns how long the run has lasted.
  Duration extend(Instant now);
  void expect_next_within(Duration gap) { gap_ = gap; }
  Duration length(Instant now) const { return active(now) ? *last_ - first_ : Duration{}; }
  bool active(Instant now) const { return within(gap_, now); }
  bool within(Duration span, Instant now) const { return last_ && now - *last_ < span; }

 private:
  Duration gap_ = std::chrono::seconds(1);
  Instant first_;
  std::optional<Instant> last_;
};

/// To an owner, before a shard is called lost: in which epochs did it save nothing there?
struct Question {
  Instant arose_at;
  Epoch epoch = 0;  // In which it was put.
  bool answered = false;
  bool never_written = false;
};

/// A member's pull of all that an ousted copy holds, unsaved writes included.
struct Merge {
  ShardIndex shard = 0;
  ServerId member = 0;
  ServerId source = 0;

  auto operator<=>(const Merge&) const = default;
};

/// What a server has missed, since a record was published while it was not up. Sending it one ends
/// this. So does hearing it again, since it may have had them from another leader.
struct Absence {
  Instant audible_since;  // The server's.
  Epoch first_unseen = 0;
  /// For shards of which it is a member: the first shard epoch that it has missed as one.
  std::map<ShardIndex, Epoch> stalled_since;
};

struct Heap {
  HeapRecord record;
  std::optional<HeapRecord> published;
  protocol::RecordId in_digest = 0;
  bool queued = false;  // For the next batch.
  bool draft = false;   // The record's epoch is open to more edits.
  bool closed_before_draft = false;
  Epoch owner_seen_through = 0;  // No owner can have been sent a later epoch.
  /// Spans have grown up to this epoch on that account, so no owner may be sent an earlier one.
  Epoch owner_resumes_at = 0;
  Epoch servers_resume_at = 0;  // It has thawed, and no server may be sent an earlier epoch.
  Epoch seen_through = 0;       // No server can have been sent a later epoch.

  // The rest is lost with the leader, and learnt again.
  std::vector<std::uint64_t> deposed_tokens;  // Of the last few owners.
  LinkId owner_link = 0;
  Epoch owner_link_epoch = 0;   // The owner's, whose link that is.
  Epoch leaver_changed_in = 0;  // The last in which a move was told to drop another member.
  Streak contest;               // Someone keeps asking for the heap.
  bool owner_answered = false;
  Streak answers;  // It keeps doing so, as it does while someone waits for it.
  Streak handover_requests;
  std::optional<Instant> deposed_told_at;  // When that link's owner was sent its fencing.
  Streak taker_requests;            // The new owner has no link here while the last is being told.
  Streak silence;                   // The owner is asked for, and nobody hears from it.
  Streak unheard_owner;             // It could thaw, but for its owner.
  Streak handover_notices;          // They keep going out to the owner.
  Streak handing_over;              // The owner keeps saying so.
  Streak refusals;                  // The owner keeps being refused credit.
  std::uint64_t refused_bytes = 0;  // The least that it has been refused in that time.
  Streak found_full;                // It has been told that there is no room.
  std::map<ServerId, Streak> complaints;      // Servers that the owner cannot reach.
  std::map<ServerId, Streak> stalls;          // Servers whose fills get nowhere.
  std::map<ServerId, Streak> unheard_orders;  // Fillers that lack the published record.
  std::map<ServerId, Streak> slow_reports;    // Servers that keep the owner waiting.
  Streak surges;                              // It is growing fast for the size of its servers.
  SnapshotHolders snapshots;
  Instant moved_for_load_at;
  /// Members that have restarted, and get no answer from holders that the leader hears.
  std::map<std::pair<ServerId, ShardIndex>, Streak> stuck_checks;
  /// Shards that an operator keeps asking to accept, and whose unchecked copies are on old disks.
  std::map<ShardIndex, Streak> waivers_for_old_disks;
  std::map<ShardIndex, Question> questions;
  /// Shards whose members may have awaited a mend. A restart makes them forget that, so one of them
  /// is walked before an ousted copy goes.
  std::set<ShardIndex> maybe_unmended;
  /// Copies that did not load, and that an operator has told this leader not to wait for.
  std::set<std::pair<ShardIndex, ServerId>> abandoned_copies;
  /// Copies in lost shards that the owner has shown this leader to have missed no write.
  std::set<std::pair<ShardIndex, ServerId>> vouched_copies;
  std::set<Merge> merges;  // Running or done. Each ends when either copy changes its part.
  Instant released_at;     // When a copy last was.
  std::map<ServerId, Absence> absences;

  HeapId id() const { return record.heap; }
  /// Whether the owner has failed to reach the server, or a fill there has stalled, so lately.
  bool had_trouble_with(ServerId server, Duration within, Instant now) const;
  /// The first epoch from which no owner has been there to save anything. At most `next_epoch()`.
  Epoch ownerless_since() const;
  /// The server has been sent no record of this epoch, nor a later one.
  Epoch first_unseen_by(const Server& server) const;
  /// Null unless it lasts.
  const Absence* absence_of(const Server& server) const;
  Epoch next_epoch() const { return draft ? record.epoch : record.epoch + 1; }
};

class Catalog {
 public:
  Catalog(Roster& roster, const DisputedHeaps& disputed, const FrozenHeaps& frozen,
          Actions& actions, std::mt19937_64& random);

  /// Throws `Error` for an entry that this version cannot read.
  void load(const std::vector<StoreEntry>& entries, Instant now);

  /// Finds removed heaps too.
  Heap* find(HeapId id);
  /// More than one only after the store has lost records and a name was used again.
  std::vector<Heap*> named(const std::string& tenant, const std::string& name);
  /// The heaps that exist, by tenant and name.
  const std::multimap<std::pair<std::string, std::string>, HeapId>& names() const { return names_; }

  /// The highest number of any version of that public name that has been removed, or zero.
  std::uint64_t last_removed_version(const std::string& tenant, const std::string& name) const;
  /// The highest number, under any name, that was removed while it was the current one.
  std::uint64_t highest_withdrawn_version() const { return highest_withdrawn_version_; }
  void note_withdrawn_version(std::uint64_t version);

  /// Whether the owner has a link to this leader, or to a server that is heard.
  bool owner_is_in_sight(const Heap& heap) const;

  /// The first epoch from which a member that has ended and is given up has kept the shard from
  /// saving, if one has. It must have ended without seeing the shard's epoch: under a record that
  /// leaves that alone, it took writes. Should its disk return, a briefing ends that epoch first.
  std::optional<Epoch> stalled_since(const Heap& heap, ShardIndex index) const;
  /// Sends the published record, unless it is frozen, or is disputed and no server has it. It is
  /// the only way by which a server gets one.
  void send_record(Heap& heap, const Server& server);

  Heap& create(std::string tenant, std::string name, std::uint32_t shard_count);
  /// For changes to anything but the name and the shards. The heap must not be frozen.
  HeapRecord& edit(Heap& heap);
  /// Starts a record that descends both from the present one and from a later one that only the
  /// owner has. It takes nothing else from that, and lists any between them as zero.
  void follow_lost_record(Heap& heap, Epoch epoch, protocol::RecordId id);
  /// The same, and the heap's records that are not yet published never will be.
  HeapRecord& retract(Heap& heap);
  void rename(Heap& heap, std::string name);
  /// A change that would breach an invariant (shard_invariants.hpp) is not made, but logged with
  /// its reason.
  void set_shard(Heap& heap, ShardIndex index, protocol::Shard shard, std::string_view reason,
                 Authority authority = Authority::kLeader);
  /// From then on, no acknowledgement of an unsaved write counts.
  void end_epoch(Heap& heap, ShardIndex index);
  void remove(Heap& heap);
  /// The heaps that have been removed since the last call.
  std::vector<HeapId> take_removals() { return std::exchange(removals_, {}); }
  /// Stores a record as it is, in place of any other for its heap. If that is frozen, it must
  /// descend from the other.
  Heap& adopt(HeapRecord record, Instant now);
  /// Takes the heap out of the store, and tells no server. It must have no change on its way.
  void discard(Heap& heap);

  const std::map<std::string, std::uint64_t>& quotas() const { return quotas_; }
  void set_quota(const std::string& tenant, std::optional<std::uint64_t> bytes);
  void set_draining(Server& server, bool draining);
  /// The same, with a write to the store even if nothing changes.
  void store_draining(Server& server, bool draining);
  Settings settings() const { return {quotas_, drains_}; }
  /// Stores these in place of its own.
  void restore(const Settings& settings);
  /// Applies a stored drain to a server that has just appeared.
  void restore_draining(Server& server) const;

  /// Runs `done` once every change so far is in the store and published.
  void when_stored(std::function<void()> done);
  /// The same, after a write that only the present leader could make.
  void when_still_leading(std::function<void()> done);
  std::vector<StoreEntry> take_batch();
  bool all_taken() const { return queue_.empty(); }
  bool all_published() const { return stored_ == queued_; }
  /// Of the records loaded or taken. It differs whenever they do, but leaves out removed heaps.
  std::uint64_t digest() const { return digest_; }
  /// Publishes all that has been loaded or taken, which must be in the store.
  void publish_stored();
  std::uint64_t changes_stored() const { return stored_; }

 private:
  Heap& install(HeapRecord record, Instant now);
  void uninstall(Heap& heap);
  void unname(const Heap& heap);
  void count_copies(HeapId heap, const protocol::Shard& shard, int step);
  void enqueue(Heap& heap);
  void enqueue(std::string key, std::string value);
  StoreEntry seal(Heap& heap);
  void update_digest(Heap& heap);
  void publish(HeapRecord record);
  std::vector<protocol::ServerAddress> absent_holders(const HeapRecord& record) const;
  void remember_removed(const HeapRecord& record);

  Roster& roster_;
  const DisputedHeaps& disputed_;
  const FrozenHeaps& frozen_;
  Actions& actions_;
  std::mt19937_64& random_;
  std::unordered_map<HeapId, Heap> heaps_;
  std::multimap<std::pair<std::string, std::string>, HeapId> names_;
  std::deque<HeapId> removed_;
  std::deque<HeapId> removed_in_absence_;  // Of a holder, which the record then names.
  std::map<std::pair<std::string, std::string>, std::uint64_t> last_removed_versions_;
  std::uint64_t highest_withdrawn_version_ = 0;
  std::vector<HeapId> removals_;
  std::map<std::string, std::uint64_t> quotas_;
  std::vector<ServerId> drains_;

  std::deque<std::variant<HeapId, StoreEntry>> queue_;
  std::vector<HeapRecord> loaded_;
  std::map<HeapId, HeapRecord> sealed_;
  std::uint64_t digest_ = 0;
  // Counts of changes: ever queued, ever taken in a batch, and ever published.
  std::uint64_t queued_ = 0;
  std::uint64_t taken_ = 0;
  std::uint64_t stored_ = 0;
  std::uint64_t retracted_through_ = 0;  // Nothing is published until so many have been taken.
  std::deque<std::pair<std::uint64_t, std::function<void()>>> waiters_;
};

/// Whether the record is whole and consistent, as one from outside must be before it is used.
bool well_formed(const HeapRecord& record);

}  // namespace farheap::coordinator
