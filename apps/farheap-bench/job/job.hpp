// The steps of the main job on one store: load, warm up, run, and check every key.
#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "base/mapping.hpp"
#include "job/timed_run.hpp"
#include "job/traffic.hpp"

namespace farheap::bench {

/// The checker's versions. Make it before the store, whose budget is what the rest leaves.
class Bookkeeping {
 public:
  static std::uint64_t keys_for(std::uint64_t data_bytes,
                                std::uint64_t mean_value_bytes = Checker::kMeanValueBytes) {
    return data_bytes / mean_value_bytes;
  }
  static std::uint64_t bytes_for(std::uint64_t data_bytes,
                                 std::uint64_t mean_value_bytes = Checker::kMeanValueBytes) {
    return keys_for(data_bytes, mean_value_bytes) * sizeof(Checker::Version);
  }

  explicit Bookkeeping(std::uint64_t data_bytes,
                       std::uint64_t mean_value_bytes = Checker::kMeanValueBytes);
  std::span<Checker::Version> versions() const { return versions_; }

 private:
  Mapping memory_;
  std::span<Checker::Version> versions_;
};

class Job {
 public:
  Job(Store& store, std::span<Checker::Version> versions, const CrewOptions& options = {},
      std::uint64_t mean_value_bytes = Checker::kMeanValueBytes,
      double size_sigma = Checker::kSizeSigma);

  /// Hears what fraction of a load or a check is done, from one of its threads.
  using Progress = std::function<void(double fraction)>;

  /// Stores and flushes every key. Returns the bytes of their values.
  std::uint64_t load(const Progress& progress = {});
  /// Runs flat out until misses have brought in `bytes` of values, or have all but stopped.
  /// Returns the rate at the end.
  double warm_up(const Mix& mix, std::uint64_t bytes);
  /// `plan` is completed from `mix`.
  RunResult run(const Mix& mix, RunPlan plan);
  void check_every_key(const Progress& progress = {});

  Checker& checker() { return checker_; }
  const Crew& crew() const { return crew_; }

 private:
  void for_each_batch(const Progress& progress, bool overlap,
                      const std::function<void(Batch&)>& visit);

  Store& store_;
  Checker checker_;
  Crew crew_;
  std::uint64_t runs_ = 0;
};

}  // namespace farheap::bench
