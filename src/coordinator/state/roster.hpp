// The servers that one coordinator knows of, and its verdict on whether each is alive.
//
// Silence counts against a server only while this coordinator runs and hears the others, so neither
// a pause of its own nor a stall of the whole machine condemns anyone. A wrong verdict costs a
// repair, never data.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "base/clock.hpp"
#include "coordinator/state/actions.hpp"
#include "coordinator/state/disk_watch.hpp"
#include "coordinator/state/policy.hpp"
#include "protocol/disk_id.hpp"

namespace farheap::coordinator {

using protocol::HeapId;
using protocol::ServerId;

/// How long a server that has ended stays in the status, and is waited for by one that is stopping.
inline constexpr Duration kExpectedBackFor = std::chrono::minutes(10);

enum class Liveness : std::uint8_t {
  kUp,
  kDown,  // Silent, or its disk alone has stalled. It may come back with its data.
  kGone,  // Its port refuses connections, or another server has it. It may yet be alive.
};

/// What one copy's digests have shown.
struct Walks {
  LinkId asked_on = 0;  // While one is awaited.
  protocol::WantDigest asked;
  Instant ask_at;
  std::optional<std::uint64_t> corrupt;
  Instant first_at;  // When that count was first given, and last.
  Instant last_at;
};

/// The walks that come before one server gives up its copies (twin_checks.hpp).
struct PartingWalks {
  std::map<std::tuple<ServerId, HeapId, protocol::ShardIndex>, Walks> by_copy;
  Instant round_at;
  std::size_t asked_in_round = 0;
};

/// What the leader has put on a server.
struct Assignment {
  std::map<HeapId, std::uint32_t> copies_by_heap;
  std::uint64_t copies = 0;
  std::uint64_t preferred = 0;       // Those of them that reads go to first.
  std::uint64_t incoming_bytes = 0;  // Still to arrive by repairs and moves.
  std::uint64_t outgoing_bytes = 0;  // To be dropped when moves end.
  std::uint64_t ousted_bytes = 0;    // The same, when repairs do.
  std::uint32_t transfers = 0;       // Fills that it is the target or the source of.
  Instant transferring_at;           // When it last had any.
  bool repairing = false;            // One of those fills is a repair, and has a source.
  bool is_substitute = false;        // One waits for the server that it has replaced.
  bool draining = false;
  Instant found_no_room_at;  // When its drain last had a shard that no server would take.
  bool steps_out = false;    // It is giving its places to substitutes, to stop with its copies.
  Instant stepped_out_at;
  bool let_go = false;  // It has been told that it may stop, or is about to be.
  LinkId told_on = 0;   // Zero unless that word may have reached it, or yet may.
  PartingWalks walks;
};

struct Rates {
  double reads_per_s = 0;
  double writes_per_s = 0;
  double repaired_bytes_per_s = 0;  // Zero once it has copied nothing for a second.
  Instant repaired_at;
  double busy_share = 0;  // Of its workers' time, over about the last two heartbeats.
};

/// The roll that a server last showed.
struct ShownRoll {
  std::uint64_t term = 0;
  std::uint64_t number = 0;
  Instant term_since;
};

/// An owner's last word that its datagrams to a server get no answer.
struct BadPath {
  Instant reported_at;
  bool only_large = false;
};

struct Server {
  protocol::Join about;  // Only the ID and address, for a server known from records alone.
  LinkId link = 0;
  Liveness liveness = Liveness::kUp;
  bool reported = false;     // `heaps` is complete.
  bool audible = false;      // Its heartbeats are on time.
  bool reached = false;      // It answers at its address, and not this coordinator alone.
  bool unreachable = false;  // It keeps failing to, though it is heard.
  /// That, while at least two servers can be reached, and half if it fails this coordinator's
  /// dials. Otherwise there is hardly anywhere to move its copies, or the fault is likelier to be
  /// here.
  bool unreachable_by_own_fault = false;
  bool answered_dial = false;  // This coordinator's last one.
  bool keeps_failing_dials = false;
  std::optional<Instant> dial_failed_at;
  /// Since when most other servers have had no answer at its address, though this coordinator has.
  std::optional<Instant> unproven_since;
  bool superseded = false;  // A later server has its address.
  bool outlived = false;    // And that one has been heard since, so its join was no late one.
  bool forgotten = false;   // An operator has given up what it holds.
  /// A lost shard's erasures, or a stop, have since waited for its return, and it was then
  /// forgotten again.
  bool holds_up_others = false;
  bool written_off = false;
  bool restarting = false;  // It has started from its disk, and awaits its briefing.
  bool has_doubts = false;  // That, or some copy is still unchecked or missing.
  /// When it last began to after a crash, with heaps to load, and when it had fallen silent.
  Instant returned_at;
  Instant left_at;
  /// Servers that lost power along with it may take until then to load theirs.
  Instant others_expected_until;
  std::optional<Instant> ended_at;  // Its lifeline has. That is proof once its link has too.
  Instant joined_at;
  Instant heard_at;
  Instant audible_since;
  Instant adopted_at;  // When it last reported a record that was new to it.
  Instant probe_at;
  Instant suspected_until;      // A client has lately failed to reach it.
  Instant complained_of_until;  // That, or has had answers only to its pings.
  Instant watched_until;        // The leader is waiting for it, whether or not it holds copies.
  std::optional<Instant> stop_asked_at;  // It wants to leave.
  bool wants_to_stop = false;            // The same, which a standby knows too.
  Instant awaited_until;                 // Its shards' repairs may wait for its return.
  Instant went_down_at;
  Instant avoided_until;   // It has been slow or flapping, and gets shards only in need.
  Duration avoided_for{};  // The last time.
  Duration silence{};      // Since its last heartbeat or answer to a probe.
  Duration lateness{};     // Since its last heartbeat.
  DiskPace disk_pace;
  DiskVerdict disk;
  Duration was_away_for{};  // Before its last join.
  ShownRoll shown_roll;
  protocol::Heartbeat latest;                        // Less its heaps.
  std::vector<protocol::FillReport> fills_by_shard;  // Those of `latest`, sorted.
  std::unordered_map<HeapId, protocol::HeapReport> heaps;
  std::map<HeapId, BadPath> bad_paths;  // Each is forgotten 3 s after its last report.
  Rates rates;
  Assignment assigned;

  ServerId id() const { return about.server; }
  bool up() const { return liveness == Liveness::kUp; }
  /// Whether it has flash, and less memory than its capacity.
  bool may_spill() const {
    return latest.flash && latest.flash->memory_bytes < about.capacity_bytes;
  }
  bool has_disk() const { return protocol::has_disk(id()); }
  /// Whether its copies would outlast a stop.
  bool has_working_disk() const { return has_disk() && !latest.disk_failed; }
  bool has_failed_flash() const { return latest.flash && latest.flash->has_failed; }
  /// Whether it has said that its copies should go elsewhere.
  bool has_failed_drive() const { return latest.disk_failed || has_failed_flash(); }
  /// Whether its process is certainly over.
  bool ended() const {
    return liveness == Liveness::kGone && ((ended_at && link == 0) || outlived);
  }
  /// Whether what it held is certainly gone, and whether that or an operator's word says so.
  bool dead() const { return ended() && !has_disk(); }
  bool given_up() const { return dead() || forgotten; }
  bool may_return() const { return !dead() && !written_off; }
  /// Its disk is known to be old, and no heap has passed on it. It may have been mounted by
  /// mistake, and a write to it would make the right one old.
  bool has_only_old_copies() const;
  bool takes_shards() const {
    return audible && reached && !assigned.draining && !assigned.steps_out && !restarting &&
           !has_failed_drive() && !has_only_old_copies();
  }
  bool is_avoided(Instant now) const { return now < avoided_until || disk_pace.is_condemned(); }
  Instant last_heartbeat_at() const { return joined_at != Instant{} ? heard_at : Instant{}; }
  std::uint64_t committed_bytes() const { return latest.used_bytes + latest.credit_bytes; }
  /// What it will store once the transfers under way have ended.
  double settled_bytes() const;
  double capacity() const { return static_cast<double>(about.capacity_bytes); }
  /// Whether it has certainly been alive after that instant.
  bool steadily_heard_since(Instant since) const;
  bool shares_domain(const Server& other) const;
  const protocol::HeapReport* report_on(HeapId heap) const;
  std::span<const protocol::FillReport> fills_of(HeapId heap, protocol::ShardIndex shard) const;
  /// How far back a fill that is done may take its span (`CopyReport::recorded_since`).
  protocol::Epoch recorded_since(HeapId heap, protocol::ShardIndex shard) const;
  /// By its last heartbeat. If that said nothing of the copy, every field has its default.
  const protocol::CopyReport& copy_report(HeapId heap, protocol::ShardIndex shard) const;
  std::uint64_t credit_per_shard(HeapId heap) const;
  std::uint64_t bytes_in(HeapId heap, protocol::ShardIndex shard) const;
};

class Roster {
 public:
  Roster(const Policy& policy, Actions& actions, Instant now)
      : policy_(policy), actions_(actions), started_at_(now), ticked_at_(now) {}

  Server& join(LinkId link, const protocol::Join& join, Instant now);
  void heartbeat(Server& server, protocol::Heartbeat heartbeat, Instant now);
  void disconnect(Server& server, Instant now);
  /// Makes sure that a server named in a record is known.
  void mention(const protocol::ServerAddress& named, Instant now);
  /// The same, and goes on watching for its death for a while.
  void keep_watching(const protocol::ServerAddress& named, Instant now);
  static void note_probe_answer(Server& server, const protocol::DiskProbeAnswer& answer,
                                Instant now);
  /// A client gets no answer from it, or none but to pings.
  void suspect(Server& server, bool answers_pings = false);
  /// Keeps shards away from it for a minute, and for twice as long each time that it relapses.
  void avoid(Server& server, const std::string& reason);
  /// So many servers are suspected at once that overload is likelier than failure. Replacing them
  /// would only add to it.
  bool overloaded() const { return ticked_at_ < overloaded_until_; }
  void declare_gone(Server& server, const std::string& reason);
  void note_dial(Server& server, bool answered, Instant now);
  void note_ended(Server& server, Instant now);
  void tick(Instant now);
  /// Drops those long gone that have no copy. No record may name them, even one that is superseded.
  void drop_departed(Instant now);

  Server* find(ServerId id);
  /// For a server that a record names. Those are never forgotten.
  Server& at(ServerId id) { return servers_.at(id); }
  const Server& at(ServerId id) const { return servers_.at(id); }
  std::map<ServerId, Server>& servers() { return servers_; }
  std::size_t audible_count() const;
  /// How many servers it both hears and reaches, for the election. Hearing any counts for one.
  std::size_t fitness_to_lead() const;
  bool hears_at(const std::string& address) const;
  /// The servers whose liveness has changed since the last call.
  std::vector<ServerId> take_changes();

 private:
  void set_liveness(Server& server, Liveness liveness, const std::string& reason);
  void expect_back(Server& server) const;
  void count_silence(Duration elapsed, Instant now);
  void count_peers_dials(Instant now);
  bool is_unreached_by_all(const Server& server, const std::set<ServerId>& failed) const;
  bool is_unreached_by_most(const Server& server, const std::set<ServerId>& failed,
                            const std::set<ServerId>& unproven) const;
  void judge_address(Server& server, Instant now);
  void judge_dials();
  void count_suspects(Instant now);
  static void note_restart(Server& server, Instant now);
  bool is_steadily_displaced(const Server& server) const;
  void judge(Server& server, Instant now);
  void judge_silence(Server& server, Duration limit, const std::string& reason);

  const Policy& policy_;
  Actions& actions_;
  DiskWatch disks_{actions_};
  std::map<ServerId, Server> servers_;
  std::vector<ServerId> changes_;
  const Instant started_at_;
  Instant ticked_at_;
  Instant overloaded_until_;
};

/// How IDs appear in logs, status and store keys.
std::string hex_id(std::uint64_t id);

}  // namespace farheap::coordinator
