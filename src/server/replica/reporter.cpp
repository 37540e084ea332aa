#include "server/replica/reporter.hpp"

#include <algorithm>
#include <span>
#include <utility>

#include "protocol/heartbeat_lists.hpp"

namespace farheap::server {
namespace {

constexpr std::uint32_t kLeastReportedMillicores = 100;
constexpr Duration kActiveFor = std::chrono::seconds(1);
constexpr Duration kShortestMeasurement = std::chrono::milliseconds(100);

protocol::CopyReport report_on(ShardCopy& copy) {
  protocol::CopyReport report{.idle_since = copy.idle_since(), .is_out_of_room = copy.is_choked()};
  if (const Rollback rollback = copy.rollback(); rollback != Rollback::kNone) {
    report.rollback = {rollback == Rollback::kWhole, copy.level_through()};
  }
  return report;
}

/// Visits the heaps in the order of their IDs. A thousand of them have long left the cache.
void visit_heaps(const Holdings& holdings, FunctionRef<void()> give_way,
                 FunctionRef<void(HeapCopy&)> visit) {
  constexpr std::size_t kFetchedTogether = 16;
  const auto heaps = holdings.heaps();
  for (std::span rest = *heaps; !rest.empty();) {
    const std::span some = rest.first(std::min(rest.size(), kFetchedTogether));
    rest = rest.subspan(some.size());
    give_way();
    for (const auto& heap : some) heap->prefetch_for_reports();
    for (const auto& heap : some) visit(*heap);
  }
}

}  // namespace

protocol::Heartbeat Reporter::heartbeat(Instant now, FunctionRef<void()> give_way) {
  protocol::Heartbeat beat = gather(now, give_way);
  add_copies(beat);
  return beat;
}

Reporter::SplitHeartbeat Reporter::split_heartbeat(Instant now, FunctionRef<void()> give_way) {
  protocol::Heartbeat beat = gather(now, give_way);
  if (!lists_ || beat.fills != listed_fills_ || beat.copies != listed_copies_) {
    listed_fills_ = beat.fills;
    listed_copies_ = beat.copies;
    add_copies(beat);
    give_way();
    lists_ = std::make_shared<const std::string>(protocol::encode_lists(beat));
  }
  beat.fills.clear();
  beat.copies.clear();
  return {std::move(beat), lists_};
}

protocol::Heartbeat Reporter::gather(Instant now, FunctionRef<void()> give_way) {
  give_way();
  measure_load(now);
  drop_count_ = holdings_.ledger().drop_count();
  protocol::Heartbeat beat = totals();
  idle_heaps_.begin_round();
  auto next = reported_.begin();
  visit_heaps(holdings_, give_way, [&](HeapCopy& heap) {
    const bool changed = heap.take_changed();
    while (next != reported_.end() && next->first < heap.id()) ++next;
    if (changed) next = reported_.try_emplace(next, heap.id());
    if (next == reported_.end() || next->first != heap.id()) return;
    Reported& last = next->second;
    if (heap.take_owner_activity()) last.last_active = now;
    const bool active = last.last_active && now - *last.last_active < kActiveFor;
    const bool are_copies_due =
        !last.copies.empty() && (!last.are_only_idle || idle_heaps_.is_turn_of(heap.id()));
    if (!changed && active == last.report.owner_active && !are_copies_due) return;

    give_way();
    protocol::HeapReport report = heap.report();
    report.owner_active = active;
    if (report != last.report) beat.heaps.push_back(report);
    if (report.shards.empty()) {
      if (!last.copies.empty()) lists_.reset();
      next = reported_.erase(next);
    } else {
      last.report = std::move(report);
      report_on_copies(heap, last, give_way);
    }
  });
  give_way();
  count_kept_for_silent();
  add_standing(beat);
  give_way();
  return beat;
}

void Reporter::report_on_copies(const HeapCopy& heap, Reported& last,
                                FunctionRef<void()> give_way) {
  protocol::CopyReports copies;
  last.are_only_idle = true;
  last.kept_for_silent_bytes = 0;
  for (const protocol::ShardUsage& usage : last.report.shards) {
    give_way();
    ShardCopy& shard = heap.shard(usage.shard);
    if (!last.report.owner_active) last.kept_for_silent_bytes += shard.bytes_kept_for_owner();
    const protocol::CopyReport copy = report_on(shard);
    if (copy == protocol::CopyReport{}) continue;
    copies.emplace_hint(copies.end(), protocol::ShardName{heap.id(), usage.shard}, copy);
    if (copy != protocol::CopyReport{.idle_since = copy.idle_since}) last.are_only_idle = false;
  }
  if (copies == last.copies) return;
  last.copies = std::move(copies);
  lists_.reset();
}

void Reporter::count_kept_for_silent() {
  std::int64_t bytes = 0;
  for (const auto& [heap, last] : reported_) bytes += last.kept_for_silent_bytes;
  holdings_.ledger().set_kept_for_silent(bytes);
}

protocol::Heartbeat Reporter::full_heartbeat() const {
  protocol::Heartbeat beat = totals();
  for (const auto& [heap, last] : reported_) beat.heaps.push_back(last.report);
  add_standing(beat);
  add_copies(beat);
  return beat;
}

void Reporter::add_copies(protocol::Heartbeat& beat) const {
  for (const auto& [heap, last] : reported_) {
    for (const auto& [name, copy] : last.copies) {
      protocol::CopyReport& report = beat.copies.try_emplace(beat.copies.end(), name)->second;
      report.idle_since = copy.idle_since;
      report.is_out_of_room = copy.is_out_of_room;
      report.rollback = copy.rollback;
    }
  }
}

void Reporter::add_standing(protocol::Heartbeat& beat) const {
  const std::optional<protocol::CopyReports> doubts = holdings_.doubts();
  beat.is_restarting = !doubts;
  for (const auto& [name, doubt] : doubts.value_or(protocol::CopyReports{})) {
    beat.copies[name].is_unchecked = doubt.is_unchecked;
    beat.copies[name].is_behind = doubt.is_behind;
    beat.copies[name].missing = doubt.missing;
  }
  beat.is_short_of_tombstone_room = !holdings_.ledger().has_ample_room_for_tombstones();
  beat.drop_count = drop_count_;
  if (Archive* archive = holdings_.archive()) {
    beat.sync_count = archive->sync_count();
    beat.heaps_from_old_disk = archive->heaps_from_old_disk();
  }
  beat.run = holdings_.run();
  beat.is_forwarded = forwarded_;
}

std::optional<protocol::LoadReport> Reporter::load_report(Instant now,
                                                          FunctionRef<void()> give_way) {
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
  visit_heaps(holdings_, give_way, [&](HeapCopy& heap) {
    const std::uint64_t read_ns = heap.take_read_ns();
    if (read_ns > 0 && busy_percent_ >= protocol::kLeastHotPercent) {
      load.heaps.push_back({heap.id(), millicores(read_ns)});
    }
  });
  if (load.awake_millicores < kLeastReportedMillicores && load.heaps.empty()) return std::nullopt;
  return load;
}

std::optional<protocol::TrafficReport> Reporter::traffic_report(Instant now,
                                                                FunctionRef<void()> give_way) {
  if (now - traffic_reported_at_ < protocol::TrafficReport::kInterval) return std::nullopt;
  const auto elapsed_ms = static_cast<std::uint64_t>(
      (now - std::exchange(traffic_reported_at_, now)) / std::chrono::milliseconds(1));
  const auto per_s = [&](std::uint64_t count) {
    return ((count * 1000) + elapsed_ms - 1) / elapsed_ms;
  };
  protocol::TrafficReport report;
  visit_heaps(holdings_, give_way, [&](HeapCopy& heap) {
    if (const protocol::Traffic sums = heap.take_traffic(); sums != protocol::Traffic{})
      report.heaps[heap.id()] = {per_s(sums.reads), per_s(sums.writes), per_s(sums.pages)};
  });
  if (report.heaps.empty()) return std::nullopt;
  return report;
}

protocol::Heartbeat Reporter::totals() const {
  const protocol::Balance balance = holdings_.ledger().server_balance();
  protocol::Heartbeat beat{.used_bytes = balance.used_bytes,
                           .credit_bytes = balance.credit_bytes,
                           .objects_read = holdings_.total(&WorkerCounts::objects_read),
                           .objects_written = holdings_.total(&WorkerCounts::objects_written),
                           .repaired_bytes = holdings_.total(&WorkerCounts::repaired_bytes),
                           .busy_percent = busy_percent_};
  beat.flash = holdings_.flash_report();
  beat.disk_failed = holdings_.has_given_up_disk();
  beat.disk_is_only_full = beat.disk_failed && holdings_.archive()->log().has_failed_for_room();
  if (!beat.disk_failed) holdings_.fills().report(beat);
  return beat;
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
