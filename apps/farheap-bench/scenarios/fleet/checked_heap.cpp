#include "scenarios/fleet/checked_heap.hpp"

#include <fmt/core.h>

#include <cmath>
#include <numeric>
#include <thread>

#include "farheap/errors.hpp"
#include "harness/histogram.hpp"

namespace farheap::bench::fleet {
namespace {

constexpr Duration kFlushInterval = std::chrono::seconds(1);
constexpr std::size_t kMostUnsaved = 1024;
constexpr double kWriteShare = 0.4;
/// A server holds about a quarter of a heap's shards, so these all avoid it once in 10^8 times.
constexpr int kProbeWrites = 64;

/// Log-uniform over a range of `spread`, with a mean of one.
double weight_of(double spread, std::uint64_t seed) {
  if (spread <= 1) return 1;
  return std::pow(spread, Random(~seed).unit()) * std::log(spread) / (spread - 1);
}

}  // namespace

CheckedHeap::CheckedHeap(const Workload& workload, unsigned index)
    : workload_(workload),
      seed_(scatter(std::hash<std::string>()(workload.name) + index)),
      weight_(weight_of(workload.spread, seed_)),
      random_(seed_),
      heap_(Heap::open(fmt::format("{}-{}", workload.name, index),
                       {.timeout = std::chrono::ceil<std::chrono::milliseconds>(workload.timeout),
                        .runtime = Runtime({.budget_bytes = 8 * kMiB})})),
      map_(heap_.root<Map>("map")) {
  if (!map_.empty()) throw InvalidArgument(heap_.name() + " has data; choose another --name");
}

Outcome CheckedHeap::obey(const Order& order) {
  outcome_ = {};
  if (order.verb == Order::Verb::kGrow) grow(order.objects);
  if (order.verb == Order::Verb::kServe) serve(order);
  if (order.verb == Order::Verb::kCheck) check();
  if (order.verb == Order::Verb::kDestroy) heap_.destroy();
  return outcome_;
}

CheckedHeap::Value CheckedHeap::value_of(std::uint64_t key, std::uint32_t version) const {
  Random words(scatter(seed_ + key) + version);
  Value value{};
  for (std::uint64_t& word : value) word = words.next();
  return value;
}

void CheckedHeap::write(std::uint64_t key) {
  const Entry before = key < entries_.size() ? entries_[key] : Entry{};
  map_.put(key, value_of(key, before.version + 1));
  if (key == entries_.size()) entries_.emplace_back();
  entries_[key] = {before.version + 1, true};
  if (!before.unsaved) unsaved_.push_back(key);
}

void CheckedHeap::read(std::span<const std::uint64_t> keys) {
  const std::vector<std::optional<Value>> values = map_.get_many(keys);
  for (std::size_t i = 0; i < keys.size(); ++i) {
    if (values[i] != value_of(keys[i], entries_[keys[i]].version)) ++outcome_.wrong;
  }
  outcome_.accesses += static_cast<double>(keys.size());
}

void CheckedHeap::evict_if_saved(std::uint64_t key) {
  if (!entries_[key].unsaved) map_.ref(key).evict();
}

Instant CheckedHeap::save() {
  const Instant start = Clock::now();
  heap_.flush();
  const Instant end = Clock::now();
  outcome_.longest_flush_ms = std::max(outcome_.longest_flush_ms, to_ms(end - start));
  for (const std::uint64_t key : std::exchange(unsaved_, {})) {
    entries_[key].unsaved = false;
    evict_if_saved(key);
  }
  return end;
}

void CheckedHeap::query() {
  std::vector<std::uint64_t> keys(workload_.batch);
  for (std::uint64_t& key : keys) key = random_.below(entries_.size());
  const Instant start = Clock::now();
  read(keys);
  for (const std::uint64_t key : keys) {
    if (random_.unit() < kWriteShare) write(key);
    evict_if_saved(key);
  }
  outcome_.longest_query_ms = std::max(outcome_.longest_query_ms, to_ms(Clock::now() - start));
}

void CheckedHeap::grow(std::uint64_t objects) {
  const auto wanted = static_cast<std::size_t>(std::ceil(static_cast<double>(objects) * weight_));
  try {
    while (entries_.size() < wanted) {
      write(entries_.size());
      if (unsaved_.size() >= kMostUnsaved) save();
    }
  } catch (const PoolFull&) {
    outcome_.refused_heaps = 1;
  }
  save();
}

void CheckedHeap::serve(const Order& order) {
  const HeapStats before = heap_.stats();
  const auto gap = [&] {
    if (workload_.rate == 0) return Duration{};
    return from_seconds(random_.exponential(workload_.batch / workload_.rate));
  };
  Instant query_at = Clock::now() + gap();
  Instant flush_at = Clock::now() + from_seconds(random_.unit() * to_seconds(kFlushInterval));
  Instant probe_at = order.probe_at == Instant{} ? Instant::max() : order.probe_at;
  while (Clock::now() < order.until || probe_at != Instant::max()) {
    std::this_thread::sleep_until(std::min({query_at, flush_at, probe_at, order.until}));
    const Instant now = Clock::now();
    if (now >= probe_at) {
      for (int i = 0; i < kProbeWrites; ++i) write(random_.below(entries_.size()));
      outcome_.longest_probe_ms = to_ms(save() - std::exchange(probe_at, Instant::max()));
    } else if (now >= flush_at || unsaved_.size() >= kMostUnsaved) {
      save();
      flush_at = now + kFlushInterval;
    } else if (now >= query_at) {
      query();
      query_at += gap();
    }
  }
  const HeapStats after = heap_.stats();
  const auto rise = [&](auto count) { return static_cast<double>(count(after) - count(before)); };
  outcome_.misses = rise([](const HeapStats& at) { return at.total.misses; });
  outcome_.hedged_reads = rise([](const HeapStats& at) { return at.hedged_reads; });
  outcome_.bytes = rise([](const HeapStats& at) { return at.bytes_sent + at.bytes_received; });
}

void CheckedHeap::check() {
  save();
  std::vector<std::uint64_t> keys;
  for (std::uint64_t first = 0; first < entries_.size(); first += keys.size()) {
    keys.resize(std::min<std::size_t>(256, entries_.size() - first));
    std::iota(keys.begin(), keys.end(), first);
    read(keys);
    for (const std::uint64_t key : keys) evict_if_saved(key);
  }
  if (map_.size() != entries_.size()) ++outcome_.wrong;
}

}  // namespace farheap::bench::fleet
