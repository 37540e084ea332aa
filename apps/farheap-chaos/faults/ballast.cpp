#include "faults/ballast.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "faults/inspection.hpp"
#include "workload/dice.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {

Ballast::Ballast(cluster::LocalCluster& pool, const std::string& name, std::size_t least_bytes,
                 std::size_t most_bytes)
    : least_bytes_(least_bytes),
      most_bytes_(most_bytes),
      heap_(open_here(pool, name, {.runtime = Runtime({32 * kMiB + 4 * most_bytes})})) {}

std::string Ballast::value_at(std::uint32_t index, std::uint32_t rewrites) const {
  const std::size_t bytes = least_bytes_ == most_bytes_
                                ? least_bytes_
                                : Dice(index, 0).between(least_bytes_, most_bytes_);
  return make_value({}, (Token{rewrites} << 32) + index + 1, bytes);
}

void Ballast::fill() {
  try {
    if (!values_) values_ = heap_.root<Values>("values");
    for (;; ++count_) values_->put(count_, value_at(count_, rewrites_));
  } catch (const PoolFull&) {
    heap_.flush();
  }
}

void Ballast::read_and_rewrite() {
  for (std::uint32_t index = 0; index < count_; ++index) {
    WriteGuard<std::string> guard = values_->find_for_write(index);
    if (guard && std::ranges::equal(*guard, value_at(index, rewrites_))) {
      std::ranges::copy(value_at(index, rewrites_ + 1), (*guard).begin());
    } else {
      ++wrong_reads_;
    }
  }
  ++rewrites_;
}

void Ballast::check_and_destroy(Report& report) {
  std::uint32_t found = 0;
  repeat_while_unavailable([&] {
    found = 0;
    if (!values_) return;
    for (const auto& [index, value] : *values_)
      found += value == value_at(index, rewrites_) ? 1 : 0;
  });
  if (found != count_ || wrong_reads_ != 0) {
    report.add(Violation::kLostSave,
               fmt::format("{}: {} values were saved, and {} read; {} earlier reads were wrong",
                           heap_.name(), count_, found, wrong_reads_));
  }
  repeat_while_unavailable([&] { heap_.destroy(); });
}

}  // namespace farheap::chaos
