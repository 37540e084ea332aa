#include "runtime/write_back/deferred_frees.hpp"

#include <algorithm>
#include <bit>
#include <cstddef>
#include <mutex>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "farheap/codec.hpp"

namespace farheap::runtime {

bool DeferredFrees::is_listed(std::string_view key) const {
  if (key.size() != sizeof(std::uint64_t)) return false;
  const std::uint64_t number = Stored<std::uint64_t>::load(key);
  const auto has_it = [&](std::uint64_t bits) {
    return ((bits >> (number % kRunLength)) & 1) != 0;
  };
  Lane& lane = lane_of(number);
  const std::lock_guard lock(lane.lock);
  return std::ranges::any_of(lane.by_age, [&](const Runs& runs) {
    const auto run = runs.find(number / kRunLength);
    return run != runs.end() && std::ranges::any_of(run->second, has_it);
  });
}

void DeferredFrees::cancel(std::string_view key) {
  if (key.size() != sizeof(std::uint64_t)) return;
  const std::uint64_t number = Stored<std::uint64_t>::load(key);
  Lane& lane = lane_of(number);
  const std::lock_guard lock(lane.lock);
  for (Runs& runs : lane.by_age) {
    const auto run = runs.find(number / kRunLength);
    if (run == runs.end()) continue;
    for (std::uint64_t& bits : run->second) bits &= ~(std::uint64_t{1} << (number % kRunLength));
  }
}

void DeferredFrees::add(Age age, std::uint64_t number, PlainFree kind) {
  if (!any(age)) ages_ |= bit_of(age);
  if (kind == PlainFree::kWithOwned) ages_with_owned_ |= bit_of(age);
  Lane& lane = lane_of(number);
  std::unique_lock lock(lane.lock);
  Runs& runs = lane.by_age.at(static_cast<std::size_t>(age));
  const std::int64_t before = bytes_of(runs);
  Run& run = runs[number / kRunLength];
  run.at(static_cast<std::size_t>(kind)) |= std::uint64_t{1} << (number % kRunLength);
  const std::int64_t growth = bytes_of(runs) - before;
  lock.unlock();
  if (growth != 0) charged_.add(growth);
}

void DeferredFrees::for_each(Age age, FunctionRef<void(std::uint64_t, PlainFree)> visit) const {
  for (Lane& lane : lanes_) {
    std::unique_lock lock(lane.lock);
    const Runs& runs = lane.by_age.at(static_cast<std::size_t>(age));
    const std::vector<std::pair<std::uint64_t, Run>> copies(runs.begin(), runs.end());
    lock.unlock();
    for (const auto& [place, run] : copies) {
      for (std::size_t kind = 0; kind < run.size(); ++kind) {
        for (std::uint64_t bits = run.at(kind); bits != 0; bits &= bits - 1) {
          visit((place * kRunLength) + static_cast<std::uint64_t>(std::countr_zero(bits)),
                static_cast<PlainFree>(kind));
        }
      }
    }
  }
}

void DeferredFrees::clear(Age age) {
  for (Lane& lane : lanes_) {
    Runs runs;
    {
      const std::lock_guard lock(lane.lock);
      runs.swap(lane.by_age.at(static_cast<std::size_t>(age)));
    }
    charged_.add(-bytes_of(runs));
  }
  ages_with_owned_ &= ~bit_of(age);
  ages_ &= ~bit_of(age);
}

void DeferredFrees::set_young_aside() {
  FARHEAP_CHECK(!any(Age::kSetAside));
  if (!any()) return;
  for (Lane& lane : lanes_) {
    const std::lock_guard lock(lane.lock);
    lane.by_age[0].swap(lane.by_age[1]);
  }
  if (any_with_owned()) ages_with_owned_ = bit_of(Age::kSetAside);
  ages_ = bit_of(Age::kSetAside);
}

}  // namespace farheap::runtime
