#include "job/run_result.hpp"

#include <fmt/format.h>
#include <algorithm>
#include <vector>

namespace farheap::bench {

double RunResult::accesses_per_s() const {
  return accesses == 0 ? 0 : static_cast<double>(accesses) / to_seconds(elapsed);
}

double RunResult::per_access(std::uint64_t count) const {
  return static_cast<double>(count) / static_cast<double>(accesses);
}

bool RunResult::within_budget() const {
  return !lost && tally.latency.count() > 0 && tally.within_budget() &&
         longest_flush <= std::chrono::seconds(1);
}

Report RunResult::report(bool each_second) const {
  const double misses = std::max(static_cast<double>(counters.misses), 1.0);
  Report report;
  report.set("offered_per_s", offered_per_s)
      .set("accesses_per_s", accesses_per_s())
      .set("within_budget", offered_per_s > 0 && within_budget())
      .merge(tally.latency.report())
      .set("seconds", tally.seconds.size())
      .set("bad_seconds", tally.bad_seconds())
      .set("unserved_queries", tally.unserved)
      .set("flush_max_ms", to_ms(longest_flush))
      .set("miss_ratio", miss_ratio())
      .set("budget_bytes", counters.heap.budget_bytes)
      .set("miss_ratio_at_twice_budget", counters.miss_ratio_at_twice_budget)
      .set("mean_miss_us", counters.miss_s * 1e6 / misses)
      .set("write_backs_per_access", per_access(counters.write_backs))
      .set("packets_per_access", per_access(packets))
      .set("bytes_per_access", per_access(counters.bytes))
      .set("cores_used", cpu_s / to_seconds(elapsed))
      .set("hedged_reads", counters.hedged_reads)
      .set("paced_ms", counters.paced_s * 1e3);
  if (each_second) {
    std::vector<double> p99s;
    std::vector<double> queries;
    for (const Tally::Second& one : tally.seconds) {
      p99s.push_back(one.latency.quantile_us(0.99));
      queries.push_back(static_cast<double>(one.latency.count()));
    }
    report.set("p99_us_each_second", p99s).set("queries_each_second", queries);
  }
  return report;
}

std::string RunResult::summary() const {
  const Histogram& latency = tally.latency;
  const char* verdict = within_budget() ? "within budget" : "OVER BUDGET";
  return fmt::format(
      "{:.2f} M/s, p50 {:.0f}, p99 {:.0f}, p99.9 {:.0f} us, {}/{} bad seconds, flush {:.0f} ms, "
      "{:.1f}% misses, {:.3f} packets an access: {}",
      accesses_per_s() / 1e6, latency.quantile_us(0.5), latency.quantile_us(0.99),
      latency.quantile_us(0.999), tally.bad_seconds(), tally.seconds.size(), to_ms(longest_flush),
      100 * miss_ratio(), per_access(packets), offered_per_s > 0 ? verdict : "flat out");
}

}  // namespace farheap::bench
