// `farheap-bench readers-load`: the processes of `readers` alone, against the pool in FARHEAP_POOL.
// Run one with --publish for each version, and one without on each client machine.
#include <algorithm>
#include <chrono>
#include <deque>
#include <future>
#include <limits>
#include <random>
#include <thread>
#include <vector>

#include "harness/child_process.hpp"
#include "harness/scenario.hpp"
#include "scenarios/readers/table.hpp"

namespace farheap::bench::readers {
namespace {

class ReadersLoad : public Scenario {
  using Calendar = std::chrono::system_clock;

  void declare(Flags& flags) override {
    shape_.declare(flags);
    flags.add("--publish", version_, "Only publish the table, which must become this version");
    flags.add("--read-width", read_width_, "With --publish: how many servers serve it");
    flags.add("--seconds", seconds_, "How long to read");
    flags.add("--start-at", start_at_s_, "The Unix time at which all machines start reading");
  }

  Report publish() const {
    Heap heap = Heap::open("draft");
    fill_table(heap, shape_, version_);
    heap.publish(kTableName, {.read_width = read_width_});
    return Report().set("version", version_);
  }

  Report read(std::uint64_t seed) const {
    Reader reader(Heap::open_published(kTableName,
                                       {.runtime = Runtime({.budget_bytes = shape_.budget_bytes})}),
                  shape_, seed);
    std::this_thread::sleep_until(Calendar::time_point(std::chrono::seconds(start_at_s_)));
    const Instant end = Clock::now() + from_seconds(seconds_);
    Instant look_at = Clock::now() + from_seconds(Random(seed).unit());
    while (Clock::now() < end) {
      reader.query();
      reader.pause();
      if (Clock::now() < look_at) continue;
      reader.switch_to_newer();
      look_at = Clock::now() + kBetweenLooksForNewer;
    }
    return reader.report();
  }

  Report run() override {
    if (version_ != 0) return publish();
    std::deque<ChildProcess> processes;
    std::random_device seeds;
    for (unsigned i = 0; i < shape_.readers; ++i)
      processes.emplace_back([this, seed = seeds()](Parent& /*parent*/) { return read(seed); });
    std::vector<std::future<Report>> results;
    results.reserve(processes.size());
    for (ChildProcess& process : processes)
      results.push_back(std::async(std::launch::async, [&] { return process.run({}); }));
    Report report;
    double oldest = std::numeric_limits<double>::max();
    for (std::future<Report>& result : results) {
      const Report reader = result.get();
      add_reader(report, reader);
      oldest = std::min(oldest, reader.number("version"));
    }
    return report.set("reads_per_s", report.number("reads") / seconds_)
        .set("oldest_last_version", oldest);
  }

  Shape shape_;
  std::uint64_t version_ = 0;
  unsigned read_width_ = 0;
  double seconds_ = 10;
  std::uint64_t start_at_s_ = 0;
};

const Registered<ReadersLoad> kReadersLoad("readers-load", "Runs the readers on an existing pool");

}  // namespace
}  // namespace farheap::bench::readers
