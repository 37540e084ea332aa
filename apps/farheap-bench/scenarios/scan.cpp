// `farheap-bench scan`: a remote `Vector` read in order, against what the transport can stream, or
// beside the main job.
#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "farheap/vector.hpp"
#include "harness/histogram.hpp"
#include "harness/random.hpp"
#include "harness/rig.hpp"
#include "job/farheap_store.hpp"
#include "job/job.hpp"
#include "scenarios/transport/costs.hpp"

namespace farheap::bench {
namespace {

using Numbers = Vector<std::uint64_t>;

class ScannedData {
 public:
  ScannedData(Heap& heap, std::uint64_t bytes) : numbers_(heap.root<Numbers>("scanned")) {
    const Instant began = Clock::now();
    std::vector<std::uint64_t> chunk(Numbers::kChunkElements);
    for (std::uint64_t next = 0; next * sizeof next < bytes;) {
      for (std::uint64_t& value : chunk) sum_ += value = scatter(next++);
      numbers_.append(chunk);
    }
    heap.flush();
    append_gb_per_s = gb_per_s_since(began);
  }

  /// Times one pass. `sum` adds up the elements in its own way.
  double time(const std::function<std::uint64_t(const Numbers&)>& sum) {
    const Instant began = Clock::now();
    wrong += sum(numbers_) == sum_ ? 0 : 1;
    return gb_per_s_since(began);
  }

  /// Returns the nanoseconds for each element.
  double time_sort(bool own) {
    const Instant began = Clock::now();
    own ? numbers_.sort() : numbers_.rearrange([](auto all) { std::sort(all.begin(), all.end()); });
    const double ns = to_us(Clock::now() - began) * 1e3 / static_cast<double>(numbers_.size());
    const bool right =
        std::is_sorted(numbers_.cbegin(), numbers_.cend()) &&
        std::accumulate(numbers_.cbegin(), numbers_.cend(), std::uint64_t{0}) == sum_;
    wrong += right ? 0 : 1;
    return ns;
  }

  double append_gb_per_s = 0;
  std::uint64_t wrong = 0;

 private:
  double gb_per_s_since(Instant began) const {
    return static_cast<double>(numbers_.size() * sizeof(std::uint64_t)) / 1e9 /
           to_seconds(Clock::now() - began);
  }

  Numbers numbers_;
  std::uint64_t sum_ = 0;
};

std::uint64_t sum_range(const Numbers& numbers, ItemRange range) {
  std::uint64_t sum = 0;
  numbers.for_each_chunk(range, [&](std::span<const std::uint64_t> values) {
    sum = std::accumulate(values.begin(), values.end(), sum);
  });
  return sum;
}
std::uint64_t sum_spans(const Numbers& numbers) { return sum_range(numbers, {0, numbers.size()}); }
std::uint64_t sum_scan(const Numbers& numbers) {
  std::uint64_t sum = 0;
  for (const std::uint64_t value : numbers.scan()) sum += value;
  return sum;
}
std::uint64_t sum_forward(const Numbers& numbers) {
  return std::accumulate(numbers.begin(), numbers.end(), std::uint64_t{0});
}
std::uint64_t sum_backward(const Numbers& numbers) {
  return std::accumulate(numbers.rbegin(), numbers.rend(), std::uint64_t{0});
}
// Three passes, each over every third chunk.
std::uint64_t sum_strided(const Numbers& numbers) {
  constexpr std::uint64_t kChunk = Numbers::kChunkElements;
  std::uint64_t sum = 0;
  for (std::uint64_t first = 0; first < 3 * kChunk; first += kChunk) {
    for (std::uint64_t at = first; at < numbers.size(); at += 3 * kChunk) {
      sum += sum_range(numbers, {at, at + kChunk});
    }
  }
  return sum;
}

Report median_by_p99(std::vector<Report> runs) {
  std::ranges::sort(runs, {}, [](const Report& run) { return run.number("p99_us"); });
  return runs[runs.size() / 2];
}

class Scan : public Scenario {
  void declare(Flags& flags) override {
    rig_.declare(flags);
    flags.add_bytes("--vector", vector_bytes_, "The size of the scanned vector");
    flags.add("--passes", passes_, "Passes of each kind; the median counts");
    flags.add("--sort", sort_, "Then sort it: 'own' for Vector::sort, or 'std' for std::sort");
    flags.add("--beside", beside_per_s_, "Scan beside the main job at this many accesses a second");
    flags.add("--seconds", seconds_, "The length of a run of the main job");
  }

  Report run() override {
    if (passes_ == 0) throw InvalidArgument("--passes must be above zero");
    if (!sort_.empty() && sort_ != "own" && sort_ != "std") {
      throw InvalidArgument("--sort is 'own' or 'std'");
    }
    const bool beside = beside_per_s_ > 0;
    const std::uint64_t table_bytes = beside ? rig_.data_bytes : 0;
    Rig rig = rig_;
    rig.data_bytes = table_bytes + vector_bytes_ * (sort_ == "own" ? 2 : 1);
    return rig.run({.measure = [&](Parent&) { return beside ? beside_main_job() : alone(); },
                    .bookkeeping_bytes = Bookkeeping::bytes_for(table_bytes)});
  }

  Report alone() const {
    Report report = transport_floor();
    Heap heap = Heap::open("scan");
    ScannedData data(heap, vector_bytes_);
    for (const auto& [name, sum] :
         {std::pair("spans", &sum_spans), std::pair("scan", &sum_scan),
          std::pair("forward", &sum_forward), std::pair("backward", &sum_backward),
          std::pair("strided", &sum_strided)}) {
      std::vector<double> rates(passes_);
      const std::uint64_t received_before = heap.stats().bytes_received;
      for (double& rate : rates) rate = data.time(sum);
      std::ranges::sort(rates);
      const double fetched = static_cast<double>(heap.stats().bytes_received - received_before) /
                             static_cast<double>(vector_bytes_ * passes_);
      const double median = rates[rates.size() / 2];
      note(fmt::format("{}: {:.2f} GB/s, fetching {:.2f} of it", name, median, fetched));
      // What was still resident from the last pass does not count.
      report.set(name, Report()
                           .set("gb_per_s", median)
                           .set("worst_gb_per_s", rates.front())
                           .set("fetched_share", fetched)
                           .set("ratio_to_transport", median * std::min(fetched, 1.0) /
                                                          report.number("transport_gb_per_s")));
    }
    if (!sort_.empty()) report.set("sort_ns_per_element", data.time_sort(sort_ == "own"));
    return report.set("append_gb_per_s", data.append_gb_per_s).set("wrong", data.wrong);
  }

  // The faster of a stream and pipelined datagrams, with one core at each end.
  static Report transport_floor() {
    const Trial trial{std::chrono::milliseconds(500), allowed_cpus()};
    const double stream = time_stream(trial, kMaxChunkBytes).number("gb_per_s");
    const double datagrams =
        time_datagrams(trial, kMaxChunkBytes, 4).number("requests_per_s") * kMaxChunkBytes / 1e9;
    return Report()
        .set("stream_gb_per_s", stream)
        .set("datagram_gb_per_s", datagrams)
        .set("transport_gb_per_s", std::max(stream, datagrams));
  }

  // The scan takes one of the job's cores.
  Report beside_main_job() const {
    const Bookkeeping bookkeeping(rig_.data_bytes);
    FarheapStore store;
    ScannedData data(store.heap(), vector_bytes_);
    Job job(store, bookkeeping.versions(), {.observer = true});
    job.load();
    job.warm_up({}, 2 * rig_.cap_bytes);

    const RunPlan plain{.accesses_per_s = beside_per_s_, .length = from_seconds(seconds_)};
    RunPlan scanning = plain;
    std::vector<double> rates;
    scanning.event = [&] {
      if (!job.crew().observer_cpu.empty()) pin_thread(job.crew().observer_cpu);
      for (const Instant end = Clock::now() + plain.length; Clock::now() < end;) {
        rates.push_back(data.time(sum_spans));
      }
    };
    const auto run = [&](const RunPlan& plan, std::string_view name) {
      const RunResult result = job.run({}, plan);
      note(fmt::format("{} the scan: {}; paced {:.0f} ms", name, result.summary(),
                       result.counters.paced_s * 1e3));
      return result.report();
    };
    std::vector<Report> without;
    std::vector<Report> with;
    while (with.size() < passes_) {
      without.push_back(run(plain, "without"));
      with.push_back(run(scanning, "with"));
    }
    return median_by_p99(with)
        .set("without_scan", median_by_p99(without))
        .set("runs", with)
        .set("scan_gb_per_s", rates)
        .set("wrong", data.wrong + job.checker().wrong());
  }

  Rig rig_;
  std::uint64_t vector_bytes_ = 4 * kGiB;
  std::string sort_;
  unsigned passes_ = 3;
  double beside_per_s_ = 0;
  double seconds_ = 20;
};

const Registered<Scan> kScan("scan",
                             "Reads a remote Vector in order, alone or beside the main job");

}  // namespace
}  // namespace farheap::bench
