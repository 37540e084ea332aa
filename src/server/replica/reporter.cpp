#include "server/replica/reporter.hpp"

#include <algorithm>
#include <utility>

#include "protocol/drop_note.hpp"
#include "protocol/idle_note.hpp"
#include "protocol/release_note.hpp"
#include "protocol/released_copy.hpp"
#include "protocol/restart.hpp"
#include "protocol/rollback_note.hpp"
#include "protocol/tombstone_note.hpp"

namespace farheap::server {
namespace {

constexpr std::uint32_t kLeastReportedMillicores = 100;
constexpr Duration kActiveFor = std::chrono::seconds(1);
constexpr Duration kShortestMeasurement = std::chrono::milliseconds(100);

bool has_released_copy(const protocol::HeapRecord& record, protocol::ShardIndex shard,
                       protocol::ServerId self) {
  const auto* own = record.removed ? nullptr : record.shards[shard].find_ousted(self);
  return own != nullptr && is_released(*own);
}

}  // namespace

protocol::Heartbeat Reporter::heartbeat(Instant now, FunctionRef<void()> between_heaps) {
  measure_load(now);
  drop_count_ = holdings_.ledger().drop_count();
  protocol::Heartbeat beat = totals();
  for (const auto heaps = holdings_.heaps(); const auto& heap : *heaps) {
    between_heaps();
    const bool changed = heap->take_changed();
    const auto known = reported_.find(heap->id());
    if (known == reported_.end() && !changed) continue;
    Reported& last = known != reported_.end() ? known->second : reported_[heap->id()];
    if (heap->take_owner_activity()) last.last_active = now;
    const bool active = last.last_active && now - *last.last_active < kActiveFor;
    if (!changed && active == last.report.owner_active && last.shard_notes.empty()) continue;

    protocol::HeapReport report = heap->report();
    report.owner_active = active;
    if (report != last.report) beat.heaps.push_back(report);
    if (report.shards.empty()) {
      reported_.erase(heap->id());
    } else {
      last.shard_notes.clear();
      last.kept_for_silent_bytes = 0;
      const auto record = heap->record();
      for (const protocol::ShardUsage& usage : report.shards) {
        if (!active) last.kept_for_silent_bytes += heap->shard(usage.shard).bytes_kept_for_owner();
        if (heap->shard(usage.shard).is_choked()) {
          last.shard_notes.push_back(
              {heap->id(), usage.shard, 0, 0, protocol::FillState::kStalled});
        }
        if (const protocol::Epoch since = heap->shard(usage.shard).idle_since(); since != 0) {
          last.shard_notes.push_back(protocol::idle_note(heap->id(), usage.shard, since));
        }
        if (has_released_copy(*record, usage.shard, holdings_.self())) {
          last.shard_notes.push_back(protocol::release_note(heap->id(), usage.shard));
        }
        const Rollback rollback = heap->shard(usage.shard).rollback();
        if (rollback == Rollback::kNone) continue;
        last.shard_notes.push_back(protocol::rollback_note(
            heap->id(), usage.shard, holdings_.self(), rollback == Rollback::kWhole,
            heap->shard(usage.shard).level_through()));
      }
      last.report = std::move(report);
    }
  }
  count_kept_for_silent();
  add_notes(beat);
  return beat;
}

void Reporter::count_kept_for_silent() {
  std::int64_t bytes = 0;
  for (const auto& [heap, last] : reported_) bytes += last.kept_for_silent_bytes;
  holdings_.ledger().set_kept_for_silent(bytes);
}

protocol::Heartbeat Reporter::full_heartbeat() const {
  protocol::Heartbeat beat = totals();
  for (const auto& [heap, last] : reported_) beat.heaps.push_back(last.report);
  add_notes(beat);
  return beat;
}

void Reporter::add_notes(protocol::Heartbeat& beat) const {
  std::ranges::copy(holdings_.doubts(), std::back_inserter(beat.fills));
  if (!holdings_.ledger().has_ample_room_for_tombstones())
    beat.fills.push_back(protocol::tombstone_note());
  beat.fills.push_back(protocol::drop_note(drop_count_));
  if (holdings_.run() != 0) beat.fills.push_back(protocol::run_note(holdings_.run()));
  if (forwarded_) beat.fills.push_back(protocol::FillReport::forwarded());
  for (const auto& [heap, last] : reported_) {
    beat.fills.insert(beat.fills.end(), last.shard_notes.begin(), last.shard_notes.end());
  }
}

std::optional<protocol::LoadReport> Reporter::load_report(Instant now,
                                                          FunctionRef<void()> between_heaps) {
  const auto elapsed_us = static_cast<std::uint64_t>(std::max<std::int64_t>(
      (now - std::exchange(load_reported_at_, now)) / std::chrono::microseconds(1), 1));
  // Rounded up, or a thousand light heaps would add up to nothing.
  const auto millicores = [&](std::uint64_t ns) {
    return static_cast<std::uint32_t>((ns + elapsed_us - 1) / elapsed_us);
  };
  const auto gain = [&](WorkerCounts::Count WorkerCounts::* count, std::uint64_t& last) {
    const std::uint64_t total = holdings_.total(count);
    return millicores(total - std::exchange(last, total));
  };
  protocol::LoadReport load{gain(&WorkerCounts::awake_ns, awake_ns_),
                            gain(&WorkerCounts::starved_ns, starved_ns_)};
  for (const auto heaps = holdings_.heaps(); const auto& heap : *heaps) {
    between_heaps();
    const std::uint64_t read_ns = heap->take_read_ns();
    if (read_ns > 0 && busy_percent_ >= protocol::kLeastHotPercent) {
      load.heaps.push_back({heap->id(), millicores(read_ns)});
    }
  }
  if (load.awake_millicores < kLeastReportedMillicores && load.heaps.empty()) return std::nullopt;
  return load;
}

std::optional<protocol::TrafficReport> Reporter::traffic_report(Instant now,
                                                                FunctionRef<void()> between_heaps) {
  if (now - traffic_reported_at_ < protocol::TrafficReport::kInterval) return std::nullopt;
  const auto elapsed_ms = static_cast<std::uint64_t>(
      (now - std::exchange(traffic_reported_at_, now)) / std::chrono::milliseconds(1));
  const auto per_s = [&](std::uint64_t count) {
    return ((count * 1000) + elapsed_ms - 1) / elapsed_ms;
  };
  protocol::TrafficReport report;
  for (const auto heaps = holdings_.heaps(); const auto& heap : *heaps) {
    between_heaps();
    if (const protocol::Traffic sums = heap->take_traffic(); sums != protocol::Traffic{})
      report.heaps[heap->id()] = {per_s(sums.reads), per_s(sums.writes), per_s(sums.pages)};
  }
  if (report.heaps.empty()) return std::nullopt;
  return report;
}

protocol::Heartbeat Reporter::totals() const {
  const protocol::Balance balance = holdings_.ledger().server_balance();
  return {.used_bytes = balance.used_bytes,
          .credit_bytes = balance.credit_bytes,
          .objects_read = holdings_.total(&WorkerCounts::objects_read),
          .objects_written = holdings_.total(&WorkerCounts::objects_written),
          .repaired_bytes = holdings_.total(&WorkerCounts::repaired_bytes),
          .busy_percent = busy_percent_,
          .fills = holdings_.fills().reports()};
}

void Reporter::measure_load(Instant now) {
  if (now - measured_at_ < kShortestMeasurement) return;
  const std::uint64_t busy_ns = holdings_.total(&WorkerCounts::busy_ns);
  const auto elapsed_ns =
      static_cast<std::uint64_t>(std::chrono::nanoseconds(now - measured_at_).count());
  busy_percent_ = static_cast<std::uint32_t>(std::min<std::uint64_t>(
      (busy_ns - busy_ns_) * 100 / holdings_.worker_count() / elapsed_ns, 100));
  busy_ns_ = busy_ns;
  measured_at_ = now;
}

}  // namespace farheap::server
