// `farheap-bench miss-ratio`: the product's misses on a real pool, beside S3-FIFO's on the same
// accesses in the same order.
#include <absl/strings/str_split.h>
#include <algorithm>
#include <span>

#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"
#include "harness/rig.hpp"
#include "job/checker.hpp"
#include "job/traffic.hpp"
#include "scenarios/miss_ratio/s3_fifo.hpp"
#include "scenarios/miss_ratio/workloads.hpp"

namespace farheap::bench {
namespace {

using Steps = std::span<const Workload::Step>;

// Plays a workload on one thread, in queries of 16 keys, and checks every value.
class Player {
 public:
  Player(const Workload& workload, std::uint64_t budget_bytes)
      : heap_(Heap::open("miss-ratio", {.runtime = Runtime({budget_bytes})})),
        table_(heap_.root<HashMap<std::uint64_t, std::string>>("table")),
        seeds_(workload.load.size()) {
    for (const Workload::Step& step : workload.load) table_.put(key_of(step), next_value(step));
  }

  void play(Steps steps) {
    std::vector<std::uint64_t> keys;
    for (; !steps.empty(); steps = steps.subspan(keys.size())) {
      const Steps query = steps.first(std::min(steps.size(), kKeysPerQuery));
      keys.resize(query.size());
      std::ranges::transform(query, keys.begin(), key_of);
      table_.prefetch(keys);
      for (const Workload::Step& step : query) access(step);
    }
  }

  Heap& heap() { return heap_; }
  std::uint64_t wrong() const { return wrong_; }

 private:
  static std::uint64_t key_of(const Workload::Step& step) { return Checker::key_of(step.key); }

  std::string_view next_value(const Workload::Step& step) {
    buffer_.resize(step.bytes);
    fill_content(buffer_, seeds_[step.key] = random_.next());
    return buffer_;
  }

  void access(const Workload::Step& step) {
    const std::uint64_t seed = seeds_[step.key];
    if (!step.writes) {
      const auto value = table_.find(key_of(step));
      wrong_ += !value || value->size() != step.bytes || !content_matches(*value, seed);
      return;
    }
    auto value = table_.find_for_write(key_of(step));
    wrong_ += !value || !content_matches({(*value).data(), (*value).size()}, seed);
    value.assign(next_value(step));
  }

  Heap heap_;
  HashMap<std::uint64_t, std::string> table_;
  std::vector<std::uint64_t> seeds_;
  Random random_{3};
  std::string buffer_;
  std::uint64_t wrong_ = 0;
};

// The better of the two published settings for promotion.
double reference_miss_ratio(const Workload& workload, std::uint64_t capacity_bytes) {
  std::array<std::uint64_t, 2> misses{};
  run_threads(misses.size(), {}, [&](unsigned setting) {
    S3Fifo cache(capacity_bytes, setting + 1);
    for (const Workload::Step& step : workload.load) cache.access(step.key, step.bytes);
    std::uint64_t counted = 0;
    for (std::size_t i = 0; i < workload.steps.size(); ++i) {
      const bool hit = cache.access(workload.steps[i].key, workload.steps[i].bytes);
      counted += !hit && i >= workload.first_counted;
    }
    misses[setting] = counted;
  });
  return static_cast<double>(std::ranges::min(misses)) /
         static_cast<double>(workload.steps.size() - workload.first_counted);
}

Report compare(const Workload& workload, std::uint64_t budget_bytes) {
  constexpr std::size_t kSamples = 16;
  Player player(workload, budget_bytes);
  const Steps counted = Steps(workload.steps).subspan(workload.first_counted);
  player.play(Steps(workload.steps).first(workload.first_counted));
  const HeapStats before = player.heap().stats();
  std::uint64_t resident_bytes = 0;
  for (std::size_t sample = 0; sample < kSamples; ++sample) {
    const std::size_t begin = counted.size() * sample / kSamples;
    player.play(counted.subspan(begin, (counted.size() * (sample + 1) / kSamples) - begin));
    resident_bytes += player.heap().residency().value_bytes / kSamples;
  }
  const HeapStats after = player.heap().stats();
  const double ratio = static_cast<double>(after.total.misses - before.total.misses) /
                       static_cast<double>(counted.size());
  player.heap().destroy();

  const double reference = reference_miss_ratio(workload, resident_bytes);
  Report report;
  report.set("workload", workload.name)
      .set("miss_ratio", ratio)
      .set("miss_ratio_at_half_budget", after.miss_ratio_at(after.budget_bytes / 2, before))
      .set("miss_ratio_at_twice_budget", after.miss_ratio_at(2 * after.budget_bytes, before))
      .set("miss_ratio_at_four_budgets", after.miss_ratio_at(4 * after.budget_bytes, before))
      .set("s3fifo_miss_ratio", reference)
      .set("ratio_to_s3fifo", ratio / reference)
      .set("s3fifo_miss_ratio_with_no_overhead", reference_miss_ratio(workload, budget_bytes))
      .set("resident_share",
           static_cast<double>(resident_bytes) / static_cast<double>(budget_bytes))
      .set("wrong", player.wrong());
  note(report.json());
  return report;
}

class MissRatio : public Scenario {
  void declare(Flags& flags) override {
    flags.add_bytes("--budget", budget_bytes_, "The runtime's local budget");
    flags.add_bytes("--data", rig_.data_bytes, "Bytes of values");
    flags.add("--workloads", names_, "Any of main, flat, shifting, recent, scans and drifting");
    flags.add("--accesses", accesses_, "For each workload; the first half is not counted");
    flags.add("--trace", trace_, "Play this file of 32-bit keys, plain or .xz, in their place");
  }

  Report run() override {
    if (accesses_ < 2 || accesses_ > 4e9) throw InvalidArgument("--accesses is from 2 to 4e9");
    return rig_.run({.measure = [&](Parent&) { return measure(); }});
  }

  Report measure() const {
    std::vector<Report> results;
    if (trace_.empty()) {
      const std::vector<std::string> names = absl::StrSplit(names_, ',');
      for (const std::string& name : names) {
        const auto steps = static_cast<std::size_t>(accesses_);
        results.push_back(compare(Workload::generate(name, rig_.data_bytes, steps), budget_bytes_));
      }
    } else {
      results.push_back(compare(Workload::from_trace(trace_, rig_.data_bytes), budget_bytes_));
    }
    double wrong = 0;
    double worst = 0;
    for (const Report& result : results) {
      wrong += result.number("wrong");
      worst = std::max(worst, result.number("ratio_to_s3fifo"));
    }
    return Report().set("wrong", wrong).set("ratio_to_s3fifo", worst).set("workloads", results);
  }

  // The accesses and the simulation need memory too, so there is a budget in place of a cap.
  Rig rig_{.cap_bytes = 0, .data_bytes = 800 * kMiB, .cores = 4, .servers = 2, .delay = {}};
  std::uint64_t budget_bytes_ = 64 * kMiB;
  std::string names_ = "main,flat,shifting,recent,scans,drifting";
  double accesses_ = 12e6;
  std::string trace_;
};

const Registered<MissRatio> kMissRatio("miss-ratio", "Misses beside a simulation of S3-FIFO");

}  // namespace
}  // namespace farheap::bench
