// The estimate of the miss ratio at other budgets. See journal/insight.md.
#include "farheap/stats.hpp"

#include <algorithm>
#include <array>
#include <cmath>

#include "farheap/errors.hpp"

namespace farheap {
namespace {

constexpr std::size_t kOwnBudget = 1;
static_assert(HeapStats::kBudgetFactors == std::array{0.5, 1.0, 2.0, 4.0});

// Threads that share a counter can set it back a little.
double rise(std::uint64_t from, std::uint64_t to) {
  return static_cast<double>(to - std::min(from, to));
}

// The models give the shape, and the real misses the level. Sampled accesses are never counted, so
// it does not matter whether the most popular keys are in the sample.
auto miss_ratio_curve(const HeapStats& now, const HeapStats& since) {
  const double misses = rise(since.total.misses, now.total.misses);
  const double accesses = std::max({rise(since.total.accesses, now.total.accesses), misses, 1.0});
  const auto modelled = [&](std::size_t i) {
    return rise(since.modelled_misses[i], now.modelled_misses[i]) / accesses;
  };
  const double real = misses / accesses;
  std::array<double, HeapStats::kBudgetFactors.size()> curve{};
  curve.fill(real);
  curve[0] = std::clamp(real + modelled(0) - modelled(kOwnBudget), real, 1.0);
  // With no miss in the sample, nothing says that more room would help.
  for (std::size_t i = kOwnBudget + 1; i < curve.size() && modelled(0) > 0; ++i) {
    const double share_left = modelled(kOwnBudget) > 0 ? modelled(i) / modelled(kOwnBudget) : 0;
    curve[i] = std::min(real * share_left, curve[i - 1]);
  }
  return curve;
}

}  // namespace

double HeapStats::miss_ratio_at(std::uint64_t other_budget_bytes) const {
  return miss_ratio_at(other_budget_bytes, HeapStats());
}

double HeapStats::miss_ratio_at(std::uint64_t other_budget_bytes, const HeapStats& since) const {
  if (budget_bytes == 0 || other_budget_bytes < budget_bytes / 2 ||
      other_budget_bytes > 4 * budget_bytes) {
    throw InvalidArgument("a miss ratio can be estimated for half to four times the budget");
  }
  const auto curve = miss_ratio_curve(*this, since);
  const double factor = static_cast<double>(other_budget_bytes) / static_cast<double>(budget_bytes);
  const double place = std::max(std::log2(factor / kBudgetFactors.front()), 0.0);
  const std::size_t below = std::min(static_cast<std::size_t>(place), curve.size() - 2);
  return std::lerp(curve[below], curve[below + 1], place - static_cast<double>(below));
}

}  // namespace farheap
