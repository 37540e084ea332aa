#include "coordinator/balance/starvation.hpp"

#include <algorithm>
#include <vector>

namespace farheap::coordinator {
namespace {

using namespace std::chrono_literals;

/// Of the time that its workers are awake.
constexpr double kStarvedShare = 0.35;
constexpr double kUnstarvedShare = 0.06;
constexpr std::uint32_t kLeastStarvedMillicores = 200;
/// A worker with no idle time reports well under 100%, since its empty looks for reads do not
/// count.
constexpr double kSaturatedShare = 0.55;
constexpr Duration kStarvationRememberedFor = 2s;
constexpr Duration kStarvedFor = 950ms;
constexpr Duration kReportStandsFor = 1s;

}  // namespace

bool StarvationWatch::note(ServerId server, const protocol::LoadReport& load, Instant now) {
  Report& report = reports_[server];
  report.at = now;
  report.starved_share = load.starved_millicores / std::max(1.0, 1.0 * load.awake_millicores);
  if (report.starved_share >= kStarvedShare) report.ever_starved.extend(now);
  if (report.starved_share < kStarvedShare || load.starved_millicores < kLeastStarvedMillicores) {
    report.starved = {};
    return false;
  }
  if (report.starved.extend(now) < kStarvedFor) return false;
  std::erase_if(reports_,
                [&](const auto& entry) { return now - entry.second.at > kReportStandsFor; });
  std::vector<double> others;
  for (const auto& [id, other] : reports_) {
    if (id != server) others.push_back(other.starved_share);
  }
  std::ranges::sort(others);
  return !others.empty() && others[others.size() / 2] <= kUnstarvedShare;
}

bool StarvationWatch::is_saturated(const Server& server, Instant now) const {
  const auto report = reports_.find(server.id());
  return server.rates.busy_share >= kSaturatedShare && report != reports_.end() &&
         now - report->second.at <= kReportStandsFor &&
         !report->second.ever_starved.within(kStarvationRememberedFor, now);
}

}  // namespace farheap::coordinator
