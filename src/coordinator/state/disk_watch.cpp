#include "coordinator/state/disk_watch.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "coordinator/state/roster.hpp"

namespace farheap::coordinator {
namespace {

using namespace std::chrono_literals;

/// A little under two ticks.
constexpr Duration kProbeInterval = 90ms;
constexpr Duration kProbeCountsFor = 550ms;
constexpr Duration kSlowSync = 100ms;
/// A probe waits for one or two syncs, so equal disks differ by up to twice.
constexpr int kFarFaster = 4;
/// A slow sync is remembered for one or two of these, so that the first disk to recover does not
/// condemn the others.
constexpr Duration kSyncPeriod = 2s;
constexpr Duration kAllTimedFor = 2s;

/// Whether something that may wait for its disk is late, and that matters.
bool is_late(const Server& server, Instant now) {
  const bool matters =
      server.assigned.copies > 0 || (server.up() && !server.disk_pace.is_condemned());
  return matters && (!server.audible || now < server.complained_of_until);
}

DiskVerdict verdict_on(const Server& server, Instant now) {
  if (!server.has_disk()) return {.proven_sync_time = Duration{}};
  DiskVerdict verdict{.sync_time = server.disk_pace.sync_time(now)};
  verdict.is_slow = server.disk_pace.answers(now) && verdict.sync_time >= kSlowSync;
  if (server.disk_pace.has_synced(now)) verdict.proven_sync_time = verdict.sync_time;
  return verdict;
}

void compare_disks(std::map<ServerId, Server>& servers, Instant now) {
  std::vector<Duration> times;
  for (const auto& [id, server] : servers) {
    if (server.audible || server.disk_pace.answers(now))
      times.push_back(server.disk.proven_sync_time.value_or(Duration::max()));
  }
  if (times.size() < 2) return;
  // Half of a slow server's others are at least this fast.
  const auto middle = times.begin() + (std::ssize(times) / 2) - 1;
  std::ranges::nth_element(times, middle);
  const DiskVerdict typical{.proven_sync_time = *middle};
  std::size_t outpaced = 0;
  for (auto& [id, server] : servers) {
    server.disk.is_outpaced = server.disk.is_slow && typical.outpaces(server.disk);
    if (server.disk.is_outpaced) ++outpaced;
  }
  FARHEAP_CHECK(2 * outpaced <= times.size() + 1);
}

}  // namespace

std::optional<protocol::DiskProbe> DiskPace::next_probe() {
  if (std::exchange(awaits_answer_, true)) return std::nullopt;
  return protocol::DiskProbe{.wants_sync = !std::exchange(awaits_sync_, true)};
}

// A sync is timed from the first answer to the second, which leaves the network out.
void DiskPace::note(const protocol::DiskProbeAnswer& answer, Instant now) {
  answered_at_ = now;
  if (answer.kind != protocol::DiskProbeAnswer::Kind::kSynced) {
    awaits_answer_ = false;
    if (answer.kind == protocol::DiskProbeAnswer::Kind::kSyncing) sync_began_at_ = now;
    return;
  }
  if (now - period_start_ >= kSyncPeriod) {
    longest_before_ = period_age(now) < 2 * kSyncPeriod ? longest_ : Duration{};
    longest_ = {};
    period_start_ = now;
  }
  const Duration took = now - sync_began_at_.value_or(now);
  longest_ = std::max(longest_, took);
  if (took < kSlowSync) is_condemned_ = false;
  sync_began_at_.reset();
  awaits_sync_ = false;
  synced_at_ = now;
}

bool DiskPace::answers(Instant now) const {
  return answered_at_ && now - *answered_at_ <= kProbeCountsFor;
}

bool DiskPace::has_synced(Instant now) const {
  return synced_at_ && now - *synced_at_ <= kProbeCountsFor;
}

Duration DiskPace::sync_time(Instant now) const {
  const Duration age = period_age(now);
  return std::max({now - sync_began_at_.value_or(now),
                   age < 2 * kSyncPeriod ? longest_ : Duration{},
                   age < kSyncPeriod ? longest_before_ : Duration{}});
}

bool DiskVerdict::outpaces(const DiskVerdict& slow) const {
  return proven_sync_time && *proven_sync_time <= slow.sync_time / kFarFaster;
}

void DiskWatch::tick(std::map<ServerId, Server>& servers, Instant now) {
  const Server* waiting = nullptr;
  for (auto& [id, server] : servers) {
    server.disk = verdict_on(server, now);
    if (server.disk.is_slow && is_late(server, now)) waiting = &server;
  }
  if (waiting != nullptr && std::exchange(times_all_until_, now + kAllTimedFor) <= now) {
    actions_.events.push_back(
        fmt::format("server {} at {} waits for its disk, so every server's disk is being timed",
                    hex_id(waiting->id()), waiting->about.address));
    next_round_ = now;
  }
  if (now < times_all_until_) compare_disks(servers, now);
  if (now >= next_round_) probe(servers, now);
}

void DiskWatch::probe(std::map<ServerId, Server>& servers, Instant now) {
  for (auto& [id, server] : servers) {
    const bool is_due =
        now < times_all_until_ || is_late(server, now) || server.disk_pace.is_condemned();
    if (!is_due || !server.has_disk() || server.link == 0 || !server.reported) continue;
    if (const auto probe = server.disk_pace.next_probe()) {
      actions_.send(server.link, *probe);
      next_round_ = now + kProbeInterval;
    }
  }
}

}  // namespace farheap::coordinator
