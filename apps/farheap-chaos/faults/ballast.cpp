#include "faults/ballast.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "faults/inspection.hpp"
#include "faults/scenarios.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

using namespace std::chrono_literals;

/// Of the space outside the repair headroom.
constexpr double kLeastFullness = 0.85;
/// The pool's figures are up to a quarter of a second old.
constexpr auto kStatusAge = 500ms;
/// After this, and once the pool is whole, the clients may get no more `PoolFull`.
constexpr auto kRoomReturnLimit = 2s;

double fullness(cluster::LocalCluster& pool, std::size_t clients) {
  const auto status = nlohmann::json::parse(pool.status().json);
  const auto bytes = [&](const char* name) { return status.at(name).get<double>(); };
  const double unsaved =
      std::min(bytes("credit_bytes"), static_cast<double>(2 * clients * kClientBudgetBytes));
  return (bytes("used_bytes") + unsaved) / (bytes("capacity_bytes") - bytes("headroom_bytes"));
}

}  // namespace

Ballast::Ballast(cluster::LocalCluster& pool, Report& report)
    : pool_(pool), report_(report), heap_(open_here(pool, "ballast", {})) {}

std::string Ballast::value_at(std::uint32_t index) const {
  return make_value({}, Token{index} + 1, value_bytes_);
}

void Ballast::fill(std::size_t clients, Dice& dice) {
  value_bytes_ = dice.between(2 * kKiB, 80 * kKiB);
  try {
    values_ = heap_.root<Values>("values");
    for (;; ++count_) values_->put(count_, value_at(count_));
  } catch (const PoolFull&) {
    heap_.flush();
  }
  std::this_thread::sleep_for(kStatusAge);
  const double share = fullness(pool_, clients);
  fmt::print(stderr, "  (PoolFull at {:.1f}%)\n", 100 * share);
  if (share < kLeastFullness) {
    report_.add(Violation::kEarlyPoolFull,
                fmt::format("{} B were refused at {:.1f}% full", value_bytes_, 100 * share));
  }
}

void Ballast::check_and_destroy() {
  std::uint32_t found = 0;
  repeat_while_unavailable([&] {
    found = 0;
    if (!values_) return;
    for (const auto& [index, value] : *values_) found += value == value_at(index) ? 1 : 0;
  });
  if (found != count_) {
    report_.add(Violation::kLostSave,
                fmt::format("ballast: {} values were saved, and {} read", count_, found));
  }
  repeat_while_unavailable([&] { heap_.destroy(); });
  std::this_thread::sleep_for(kRoomReturnLimit);
}

}  // namespace farheap::chaos
