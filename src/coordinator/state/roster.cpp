#include "coordinator/state/roster.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/units.hpp"

namespace farheap::coordinator {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(protocol::kHeartbeatIntervalMs);
constexpr Duration kAudibleFor = 2 * kHeartbeatInterval + 50ms;
/// A longer gap between ticks was this coordinator's own stall.
constexpr Duration kLongestTick = 100ms;
constexpr Duration kBadPathShownFor = 3s;
constexpr Duration kFlappingWithin = 5min;
constexpr Duration kFirstAvoidance = 1min;
constexpr Duration kLongestAvoidance = 1h;
constexpr Duration kSuspectedFor = 2s;
constexpr Duration kWatchedFor = 1s;
/// Longer than a server waits for one dial.
constexpr Duration kPeersBelievedAfter = 4s;
constexpr Duration kLeastWaitForLoading = 15s;
/// Its disk most likely still has its copies, so this wait risks no data.
constexpr Duration kCrashedServerAwaitedFor = 10s;
/// A dead server's last heartbeats may come late, but not one after another for this long.
constexpr Duration kSteadyFor = 4 * kHeartbeatInterval;
/// More servers than one cut-off owner has, and more than a rack.
constexpr std::size_t kLeastOverloadedServers = 24;

std::pair<HeapId, protocol::ShardIndex> shard_named_in(const protocol::FillReport& fill) {
  return {fill.heap, fill.shard};
}

/// Averages over about a second, however often heartbeats come.
void blend(double& rate, std::uint64_t before, std::uint64_t after, double elapsed_s) {
  const double gained = after > before ? static_cast<double>(after - before) : 0;
  rate = elapsed_s >= 1 ? gained / elapsed_s : rate * (1 - elapsed_s) + gained;
}

}  // namespace

std::string hex_id(std::uint64_t id) { return fmt::format("{:016x}", id); }

bool Server::has_only_old_copies() const {
  const auto is_old = [this](const auto& entry) {
    return latest.heaps_from_old_disk.contains(entry.first);
  };
  return !latest.heaps_from_old_disk.empty() &&
         std::ranges::all_of(assigned.copies_by_heap, is_old);
}

double Server::settled_bytes() const {
  return std::max(0.0, static_cast<double>(latest.used_bytes + assigned.incoming_bytes) -
                           static_cast<double>(assigned.outgoing_bytes));
}

bool Server::steadily_heard_since(Instant since) const {
  return audible && heard_at >= std::max(audible_since, since) + kSteadyFor;
}

bool Server::shares_domain(const Server& other) const {
  return id() == other.id() ||
         (!about.failure_domain.empty() && about.failure_domain == other.about.failure_domain);
}

const protocol::HeapReport* Server::report_on(HeapId heap) const {
  const auto found = heaps.find(heap);
  return found == heaps.end() ? nullptr : &found->second;
}

std::span<const protocol::FillReport> Server::fills_of(HeapId heap,
                                                       protocol::ShardIndex shard) const {
  return std::ranges::equal_range(fills_by_shard, std::pair(heap, shard), {}, shard_named_in);
}

const protocol::CopyReport& Server::copy_report(HeapId heap, protocol::ShardIndex shard) const {
  static constexpr protocol::CopyReport kNothingToSay;
  const auto found = latest.copies.find({heap, shard});
  return found != latest.copies.end() ? found->second : kNothingToSay;
}

protocol::Epoch Server::recorded_since(HeapId heap, protocol::ShardIndex shard) const {
  return copy_report(heap, shard).recorded_since;
}

std::uint64_t Server::credit_per_shard(HeapId heap) const {
  const protocol::HeapReport* report = report_on(heap);
  return report == nullptr || report->shards.empty() ? 0
                                                     : report->credit_bytes / report->shards.size();
}

std::uint64_t Server::bytes_in(HeapId heap, protocol::ShardIndex shard) const {
  const protocol::HeapReport* report = report_on(heap);
  if (report == nullptr) return 0;
  // Servers list them in order.
  const auto found =
      std::ranges::lower_bound(report->shards, shard, {}, &protocol::ShardUsage::shard);
  return found == report->shards.end() || found->shard != shard ? 0 : found->bytes;
}

Server& Roster::join(LinkId link, const protocol::Join& join, Instant now) {
  for (auto& [id, other] : servers_) {
    if (other.about.address == join.address) other.superseded = id != join.server;
  }
  Server& server = servers_[join.server];
  if (server.about.address != join.address) {
    server.reached = server.unreachable = server.unreachable_by_own_fault = false;
    server.answered_dial = server.keeps_failing_dials = server.superseded = false;
    server.dial_failed_at.reset();
    server.unproven_since.reset();
  }
  server.about = join;
  if (join.failure_domain.empty()) {
    server.about.failure_domain = join.address.substr(0, join.address.rfind(':'));
  }
  server.link = link;
  server.disk_pace = {};
  server.reported = false;
  server.was_away_for = now - std::max(server.last_heartbeat_at(), started_at_);
  server.joined_at = server.heard_at = now;
  actions_.events.push_back(
      fmt::format("server {} at {} joined", hex_id(join.server), join.address));
  return server;
}

void Roster::heartbeat(Server& server, protocol::Heartbeat heartbeat, Instant now) {
  const auto has_new_record = [&](const protocol::HeapReport& report) {
    const protocol::HeapReport* last = server.report_on(report.heap);
    return last == nullptr || last->epoch != report.epoch;
  };
  if (std::ranges::any_of(heartbeat.heaps, has_new_record)) server.adopted_at = now;
  if (server.reported) {
    const double elapsed_s = std::chrono::duration<double>(now - server.heard_at).count();
    const protocol::Heartbeat& last = server.latest;
    Rates& rates = server.rates;
    blend(rates.reads_per_s, last.objects_read, heartbeat.objects_read, elapsed_s);
    blend(rates.writes_per_s, last.objects_written, heartbeat.objects_written, elapsed_s);
    blend(rates.repaired_bytes_per_s, last.repaired_bytes, heartbeat.repaired_bytes, elapsed_s);
    if (heartbeat.repaired_bytes > last.repaired_bytes) rates.repaired_at = now;
    if (now - rates.repaired_at >= 1s) rates.repaired_bytes_per_s = 0;
    rates.busy_share +=
        std::min(2 * elapsed_s, 1.0) * ((heartbeat.busy_percent / 100.0) - rates.busy_share);
  } else {
    server.heaps.clear();
    changes_.push_back(server.id());
  }
  for (protocol::HeapReport& report : std::exchange(heartbeat.heaps, {})) {
    if (report.shards.empty()) {
      server.heaps.erase(report.heap);
    } else {
      server.heaps[report.heap] = std::move(report);
    }
  }
  const bool had_failed_flash = server.has_failed_flash();
  server.latest = std::move(heartbeat);
  if (server.has_failed_flash() != had_failed_flash) {
    changes_.push_back(server.id());
    avoid(server, had_failed_flash ? "can read its flash again" : "cannot read its flash");
  }
  server.fills_by_shard = server.latest.fills;
  if (!std::ranges::is_sorted(server.fills_by_shard, {}, shard_named_in))
    std::ranges::stable_sort(server.fills_by_shard, {}, shard_named_in);
  note_restart(server, now);
  if (!server.audible) server.audible_since = now;
  server.reported = server.audible = true;
  server.forgotten = server.holds_up_others = server.written_off = server.outlived = false;
  if (server.ended_at && now - *server.ended_at >= kSteadyFor) server.ended_at.reset();
  server.heard_at = now;
  server.silence = server.lateness = {};
  set_liveness(server, Liveness::kUp, "is back");
}

void Roster::note_probe_answer(Server& server, const protocol::DiskProbeAnswer& answer,
                               Instant now) {
  server.disk_pace.note(answer, now);
  server.silence = {};
}

void Roster::note_restart(Server& server, Instant now) {
  server.restarting = server.latest.is_restarting;
  server.has_doubts =
      server.restarting || std::ranges::any_of(server.latest.copies, [](const auto& entry) {
        return entry.second.is_unchecked || entry.second.missing;
      });
  if (server.reported) return;
  // The link may have missed a restart. A server that still wants to stop asks again.
  const bool wanted_to_stop = std::exchange(server.wants_to_stop, false);
  if (!server.restarting) return;
  server.ended_at.reset();
  server.stop_asked_at.reset();
  server.assigned.steps_out = false;
  if (wanted_to_stop) server.avoided_until = {};
  if (server.heaps.empty() || server.assigned.let_go) return;
  server.returned_at = now;
  server.left_at = now - server.was_away_for;
  server.others_expected_until =
      now + std::clamp(server.was_away_for / 2, kLeastWaitForLoading, kExpectedBackFor);
}

void Roster::disconnect(Server& server, Instant now) {
  server.link = 0;
  server.audible = false;
  server.disk_pace = {};
  server.disk = {};
  server.probe_at = now;
  if (server.ended_at) changes_.push_back(server.id());
  judge(server, now);
}

void Roster::mention(const protocol::ServerAddress& named, Instant now) {
  if (servers_.contains(named.server)) return;
  Server server;
  server.about.server = named.server;
  server.about.address = named.address;
  server.heard_at = now;
  server.superseded = hears_at(named.address);
  servers_.emplace(named.server, std::move(server));
}

void Roster::keep_watching(const protocol::ServerAddress& named, Instant now) {
  mention(named, now);
  Server& server = at(named.server);
  server.watched_until = now + kWatchedFor;
  // Its successor may have been silent when it was first mentioned.
  if (server.link == 0 && !server.superseded) server.superseded = hears_at(named.address);
}

void Roster::suspect(Server& server, bool answers_pings) {
  server.complained_of_until = ticked_at_ + kSuspectedFor;
  const bool fresh = !answers_pings && std::exchange(server.suspected_until,
                                                     server.complained_of_until) <= ticked_at_;
  // Not left to the next tick, which a flood of complaints can hold up for seconds.
  if (fresh) count_suspects(ticked_at_);
  if (!overloaded())
    judge_silence(server, policy_.server_timeout / 4, "is silent, and a client cannot reach it");
}

void Roster::judge_silence(Server& server, Duration limit, const std::string& reason) {
  if (!server.up()) return;
  if (server.silence >= limit) {
    set_liveness(server, Liveness::kDown, reason);
  } else if (server.lateness >= limit && server.disk.is_outpaced) {
    server.disk_pace.condemn();
    set_liveness(server, Liveness::kDown,
                 "is down: its disk has stalled, and most others have not");
  }
}

void Roster::avoid(Server& server, const std::string& reason) {
  if (ticked_at_ < server.avoided_until) return;
  const bool relapse =
      server.avoided_for > Duration{} && ticked_at_ - server.avoided_until < kLongestAvoidance;
  server.avoided_for =
      relapse ? std::min(2 * server.avoided_for, kLongestAvoidance) : kFirstAvoidance;
  server.avoided_until = ticked_at_ + server.avoided_for;
  actions_.events.push_back(fmt::format("server {} at {} {}, and is avoided for {}",
                                        hex_id(server.id()), server.about.address, reason,
                                        format_duration(server.avoided_for)));
}

void Roster::declare_gone(Server& server, const std::string& reason) {
  if (!server.audible) set_liveness(server, Liveness::kGone, "is gone: " + reason);
}

void Roster::note_dial(Server& server, bool answered, Instant now) {
  server.answered_dial = answered;
  const auto last =
      std::exchange(server.dial_failed_at, answered ? std::nullopt : std::optional(now));
  // One that is dying or paused fails too, but is not heard all the way from one failure to the
  // next.
  const bool was_heard = last && server.audible && server.audible_since <= *last &&
                         server.heard_at > *last + (2 * kHeartbeatInterval);
  server.keeps_failing_dials =
      !answered && (server.unreachable || (was_heard && !server.latest.lacks_descriptors));
  judge_address(server, now);
}

void Roster::count_peers_dials(Instant now) {
  std::map<ServerId, std::set<ServerId>> failed_by_target;
  std::map<ServerId, std::set<ServerId>> blamers_by_target;
  for (const auto& [id, peer] : servers_) {
    for (const protocol::UnreachedPeer& target : peer.latest.unreached) {
      failed_by_target[target.server].insert(id);
      if (target.reaches_others) blamers_by_target[target.server].insert(id);
    }
  }
  // Of two groups that cannot reach each other, the one with less data must give way.
  std::vector<Server*> lightest_first;
  for (auto& [id, server] : servers_) lightest_first.push_back(&server);
  std::ranges::stable_sort(lightest_first, {},
                           [](const Server* one) { return one->latest.used_bytes; });
  std::set<ServerId> unproven;
  for (Server* next : lightest_first) {
    Server& server = *next;
    const ServerId id = server.id();
    const auto failed = failed_by_target.find(id);
    if (failed == failed_by_target.end() || !server.answered_dial || !server.up() ||
        !(is_unreached_by_all(server, failed->second) ||
          is_unreached_by_most(server, blamers_by_target[id], unproven))) {
      server.unproven_since.reset();
    } else if (!server.unproven_since ||
               ((!server.audible || server.latest.lacks_descriptors) && !server.unreachable)) {
      server.unproven_since = now;
    }
    if (server.unproven_since) unproven.insert(id);
    judge_address(server, now);
  }
}

// Whose fault that is cannot be told, and does not matter: no other server could pull its copies.
// But a newcomer with little of the data must not condemn the last server.
bool Roster::is_unreached_by_all(const Server& server, const std::set<ServerId>& failed) const {
  bool has_twin = false;
  for (const auto& [id, peer] : servers_) {
    if (&peer == &server || !peer.up()) continue;
    if (!failed.contains(id)) return false;
    has_twin = has_twin || 2 * peer.latest.used_bytes >= server.latest.used_bytes;
  }
  return has_twin;
}

// Its own domain may be just where the address works, so that counts only if there is no other.
bool Roster::is_unreached_by_most(const Server& server, const std::set<ServerId>& failed,
                                  const std::set<ServerId>& unproven) const {
  std::uint64_t oldest_roll = UINT64_MAX;
  for (const ServerId id : failed)
    oldest_roll = std::min(oldest_roll, servers_.at(id).shown_roll.number);
  std::uint64_t pool_bytes = 0;
  for (const auto& [id, any] : servers_) pool_bytes += any.up() ? 1 + any.latest.used_bytes : 0;
  for (const bool in_own_domain : {false, true}) {
    std::uint64_t tried = 0;
    std::uint64_t in_vain = 0;
    std::uint64_t tried_bytes = 0;
    std::uint64_t in_vain_bytes = 0;
    for (const auto& [id, peer] : servers_) {
      if (&peer == &server || !peer.up() || unproven.contains(id) ||
          peer.shown_roll.number < oldest_roll || peer.shares_domain(server) != in_own_domain) {
        continue;
      }
      const std::uint64_t bytes = 1 + peer.latest.used_bytes;
      ++tried;
      tried_bytes += bytes;
      in_vain += failed.count(id);
      in_vain_bytes += failed.count(id) * bytes;
    }
    // Neither one large server nor many empty ones may decide it. The servers of one rack never
    // have this share of the pool's data if another rack has the second copies.
    if (in_vain >= 2 && 4 * in_vain_bytes > 3 * pool_bytes) return true;
    if (in_vain >= 2 && 2 * in_vain == tried) return 4 * in_vain_bytes > 3 * tried_bytes;
    if (tried > 0) return 2 * in_vain > tried && 2 * in_vain_bytes > tried_bytes;
  }
  return false;
}

void Roster::judge_address(Server& server, Instant now) {
  const bool fails_peers =
      server.unproven_since && now - *server.unproven_since >= kPeersBelievedAfter;
  server.reached = server.answered_dial && !fails_peers;
  const bool unreachable = server.keeps_failing_dials || fails_peers;
  if (std::exchange(server.unreachable, unreachable) == unreachable) return;
  judge_dials();
  changes_.push_back(server.id());
  actions_.events.push_back(fmt::format(
      "server {} at {} {}", hex_id(server.id()), server.about.address,
      unreachable ? "cannot be reached there, and counts for nothing: check its `advertise`, and "
                    "the firewalls"
                  : "can be reached"));
}

void Roster::note_ended(Server& server, Instant now) {
  if (server.latest.is_forwarded) return;
  server.ended_at = now;
  server.audible = false;
  changes_.push_back(server.id());
  declare_gone(server, "its port is closed");
}

void Roster::tick(Instant now) {
  count_silence(std::min(now - std::exchange(ticked_at_, now), kLongestTick), now);
  disks_.tick(servers_, now);
  count_suspects(now);
  count_peers_dials(now);
  judge_dials();
  for (auto& [id, server] : servers_) {
    judge(server, now);
    std::erase_if(server.bad_paths, [&](const auto& path) {
      return now - path.second.reported_at >= kBadPathShownFor;
    });
  }
}

void Roster::drop_departed(Instant now) {
  std::erase_if(servers_, [&](const auto& entry) {
    const Server& server = entry.second;
    return !server.up() && server.link == 0 && server.assigned.copies == 0 &&
           now >= server.watched_until && now - server.heard_at > kExpectedBackFor;
  });
}

void Roster::count_silence(Duration elapsed, Instant now) {
  std::size_t up = 0;
  std::size_t heard = 0;
  for (auto& [id, server] : servers_) {
    server.audible = server.audible && now - server.heard_at <= kAudibleFor;
    if (server.up()) ++up;
    if (server.audible || server.disk_pace.answers(now)) ++heard;
  }
  // When most fall silent together, the fault is likelier to be here, so be slow to judge.
  const Duration counted = 2 * heard >= up ? elapsed : elapsed / 4;
  for (auto& [id, server] : servers_) {
    server.silence = heard == 0 ? Duration{} : server.silence + counted;
    server.lateness = heard == 0 ? Duration{} : server.lateness + counted;
  }
}

void Roster::judge_dials() {
  std::size_t reached = 0;
  std::size_t unreached = 0;
  for (const auto& [id, server] : servers_) {
    if (server.up() && server.link != 0) ++(server.reached ? reached : unreached);
  }
  for (auto& [id, server] : servers_) {
    const bool is_at_fault =
        server.unreachable && reached >= 2 && (reached >= unreached || server.answered_dial);
    if (std::exchange(server.unreachable_by_own_fault, is_at_fault) != is_at_fault)
      changes_.push_back(id);
  }
}

void Roster::count_suspects(Instant now) {
  const auto suspects = static_cast<std::size_t>(std::ranges::count_if(
      servers_, [&](const auto& entry) { return now < entry.second.suspected_until; }));
  if (suspects < std::max(kLeastOverloadedServers, servers_.size() / 4)) return;
  if (!overloaded()) {
    actions_.events.push_back(fmt::format(
        "clients cannot reach {} servers, so the pool is taken to be overloaded", suspects));
  }
  overloaded_until_ = now + kSuspectedFor;
}

// Joins do not always show it: the successor may have been silent when this one was first
// mentioned, or this one's join may have arrived last.
bool Roster::is_steadily_displaced(const Server& server) const {
  return std::ranges::any_of(servers_, [&](const auto& entry) {
    const Server& other = entry.second;
    return other.about.address == server.about.address &&
           other.steadily_heard_since(server.heard_at);
  });
}

void Roster::judge(Server& server, Instant now) {
  if (server.audible || server.outlived || (server.ended() && !server.superseded)) return;
  if (!server.up() && !server.superseded) server.superseded = is_steadily_displaced(server);
  if (server.superseded) {
    // A dead predecessor's join can arrive late, so being gone takes a later sign of life.
    const auto outlives = [&](const auto& entry) {
      const Server& other = entry.second;
      return other.about.address == server.about.address && other.audible &&
             other.heard_at > std::max(other.joined_at, server.heard_at) + kHeartbeatInterval / 2;
    };
    if (std::ranges::any_of(servers_, outlives)) {
      server.outlived = true;
      changes_.push_back(server.id());
      declare_gone(server, "another server has its address");
    } else if (server.up()) {
      set_liveness(server, Liveness::kDown, "seems to have restarted");
    }
  }
  if (server.liveness == Liveness::kGone) return;
  judge_silence(server, policy_.server_timeout, "is silent");
  const bool matters = server.up() || server.assigned.copies > 0 || now < server.watched_until;
  if (matters && (server.link == 0 || !server.up()) && now >= server.probe_at) {
    actions_.probes.push_back({server.id(), server.about.address});
    // A dying process may close its link a moment before its port.
    server.probe_at = now + (now - server.heard_at < 1s ? 40ms : 1000ms);
  }
}

void Roster::expect_back(Server& server) const {
  Duration wait = policy_.server_timeout;
  if (server.has_disk())
    wait = server.wants_to_stop ? policy_.restart_wait : std::max(wait, kCrashedServerAwaitedFor);
  // One that keeps failing before its copies have passed must not hold repairs up for ever.
  if (!server.has_doubts) server.awaited_until = server.heard_at + wait;
}

void Roster::set_liveness(Server& server, Liveness liveness, const std::string& reason) {
  if (server.liveness == liveness) return;
  if (server.up()) expect_back(server);
  server.liveness = liveness;
  server.audible = server.audible && server.up();
  changes_.push_back(server.id());
  actions_.events.push_back(
      fmt::format("server {} at {} {}", hex_id(server.id()), server.about.address, reason));
  if (liveness != Liveness::kDown || server.superseded) return;
  const Instant last = std::exchange(server.went_down_at, ticked_at_);
  if (last != Instant{} && ticked_at_ - last < kFlappingWithin) avoid(server, "is flapping");
}

Server* Roster::find(ServerId id) {
  const auto found = servers_.find(id);
  return found == servers_.end() ? nullptr : &found->second;
}

std::size_t Roster::audible_count() const {
  return static_cast<std::size_t>(
      std::ranges::count_if(servers_, [](const auto& entry) { return entry.second.audible; }));
}

std::size_t Roster::fitness_to_lead() const {
  const auto reached = static_cast<std::size_t>(std::ranges::count_if(
      servers_, [](const auto& entry) { return entry.second.audible && entry.second.reached; }));
  return reached > 0 ? reached : std::min<std::size_t>(audible_count(), 1);
}

bool Roster::hears_at(const std::string& address) const {
  return std::ranges::any_of(servers_, [&](const auto& entry) {
    return entry.second.audible && entry.second.about.address == address;
  });
}

std::vector<ServerId> Roster::take_changes() { return std::exchange(changes_, {}); }

}  // namespace farheap::coordinator
