#include "job/job.hpp"

#include <fmt/format.h>
#include <algorithm>
#include <atomic>
#include <numeric>
#include <optional>
#include <string>

#include "farheap/errors.hpp"
#include "farheap/task.hpp"
#include "job/warm_up.hpp"

namespace farheap::bench {
namespace {

// Steps of this size visit every rank once, with hot ones far apart. A store that lays values out
// in the order of the load then gains nothing from it.
std::uint64_t scattering_step(std::uint64_t keys) {
  auto step = static_cast<std::uint64_t>(static_cast<double>(keys) * 0.618);
  while (std::gcd(step, keys) != 1) ++step;
  return step;
}

}  // namespace

Bookkeeping::Bookkeeping(std::uint64_t data_bytes, std::uint64_t mean_value_bytes) {
  const std::uint64_t keys = keys_for(data_bytes, mean_value_bytes);
  if (keys == 0) throw InvalidArgument("--data is too small to hold one value");
  memory_ = Mapping(keys * sizeof(Checker::Version));
  versions_ = {reinterpret_cast<Checker::Version*>(memory_.data()), keys};
  memory_.populate(0, versions_.size_bytes());
}

Job::Job(Store& store, std::span<Checker::Version> versions, const CrewOptions& options,
         std::uint64_t mean_value_bytes, double size_sigma)
    : store_(store),
      checker_(versions, mean_value_bytes, size_sigma),
      crew_(Crew::form(store, options)) {}

void Job::for_each_batch(const Progress& progress, bool overlap,
                         const std::function<void(Batch&)>& visit) {
  constexpr std::size_t kBatchesInFlight = 8;
  const std::uint64_t keys = checker_.keys();
  const std::uint64_t step = scattering_step(keys);
  const auto visit_from = [&](std::uint64_t first) {
    Batch batch;
    batch.fetch = Batch::Fetch::kOnce;
    auto rank = static_cast<std::uint64_t>(__uint128_t{first} * step % keys);
    for (; batch.size < std::min(Batch::kMaxKeys, keys - first); rank = (rank + step) % keys) {
      batch.add(rank, false);
    }
    visit(batch);
  };
  std::atomic<std::uint64_t> next{0};
  run_threads(crew_.threads, crew_.cpus, [&](unsigned thread) {
    std::optional<TaskGroup> tasks;
    if (overlap) tasks.emplace();
    for (std::uint64_t first = 0; (first = next.fetch_add(Batch::kMaxKeys)) < keys;) {
      if (progress && thread == 0) progress(static_cast<double>(first) / static_cast<double>(keys));
      if (tasks) {
        tasks->spawn([&visit_from, first] { visit_from(first); });
        tasks->wait(kBatchesInFlight - 1);
      } else {
        visit_from(first);
      }
    }
    if (tasks) tasks->wait();
  });
  if (progress) progress(1);
}

std::uint64_t Job::load(const Progress& progress) {
  std::atomic<std::uint64_t> value_bytes{0};
  for_each_batch(progress, false, [&](const Batch& batch) {
    std::string buffer;
    std::uint64_t bytes = 0;
    for (const std::uint64_t key : std::span(batch.keys).first(batch.size)) {
      const std::string_view value = checker_.first_value(key, buffer);
      store_.load(key, value);
      bytes += value.size();
    }
    value_bytes += bytes;
  });
  store_.flush();
  return value_bytes;
}

double Job::warm_up(const Mix& mix, std::uint64_t bytes) {
  return bench::warm_up(
      [&] { return run(mix, {.length = std::chrono::seconds(1), .lead_in = {}}); },
      bytes / checker_.mean_value_bytes());
}

RunResult Job::run(const Mix& mix, RunPlan plan) {
  const Traffic traffic(store_, checker_, mix);
  plan.query = [&traffic](std::uint64_t seed) { traffic.query(seed); };
  plan.open_line = [&](const QueryLine::Done& done) {
    return store_.open_line(traffic, mix.workers, done);
  };
  plan.workers = mix.workers;
  plan.flush = mix.flush;
  plan.stalls = mix.stalls;
  plan.bursts = mix.bursts;
  plan.overloaded_first = mix.overloaded_first;
  plan.seed = ++runs_;
  return timed_run(store_, crew_, plan);
}

void Job::check_every_key(const Progress& progress) {
  for_each_batch(progress, store_.yields(), [&](Batch& batch) {
    for (std::size_t i = 0; i < batch.size; ++i) checker_.prefetch(batch.ranks[i]);
    store_.serve(batch, checker_);
  });
  if (const std::uint64_t count = store_.count(); count != checker_.keys()) {
    checker_.complain(fmt::format("the table counts {} keys of {}", count, checker_.keys()));
  }
}

}  // namespace farheap::bench
