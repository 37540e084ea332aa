// `farheap-bench readers`: many processes read one published table, through a server's death and a
// change of version.
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <atomic>
#include <deque>
#include <future>
#include <latch>
#include <memory>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/units.hpp"
#include "cluster/local_cluster.hpp"
#include "farheap/farheap.hpp"
#include "harness/child_process.hpp"
#include "harness/scenario.hpp"
#include "scenarios/readers/table.hpp"

namespace farheap::bench::readers {
namespace {

class PublishedReaders : public Scenario {
  void declare(Flags& flags) override {
    shape_.declare(flags);
    flags.add("--phase", phase_, "How long each stage of the run lasts");
  }

  HeapOptions options_for(const cluster::LocalCluster& pool) const {
    return {.pool = pool.pool(),
            .key_file = pool.key_file(),
            .runtime = Runtime({.budget_bytes = shape_.budget_bytes})};
  }

  void build(const cluster::LocalCluster& pool, std::uint64_t version) const {
    Heap heap = Heap::open("draft", options_for(pool));
    fill_table(heap, shape_, version);
    heap.close();
  }

  /// The reads a second of one thread alone, on the first version.
  double read_flat_out(Heap heap, std::uint64_t& wrong) const {
    Reader reader(std::move(heap), shape_, 0);
    const Instant began = Clock::now();
    while (Clock::now() - began < phase_) reader.query();
    wrong += reader.wrong();
    return static_cast<double>(reader.reads()) / to_seconds(Clock::now() - began);
  }

  /// It ends a phase after it has switched to the second version.
  Report read(Parent& parent, std::uint64_t seed) const {
    Reader reader(Heap::open_published(kTableName,
                                       {.runtime = Runtime({.budget_bytes = shape_.budget_bytes})}),
                  shape_, seed);
    Instant look_at = Clock::now() + from_seconds(Random(~seed).unit());
    for (Instant end = Instant::max(); Clock::now() < end;) {
      reader.query();
      reader.pause();
      if (Clock::now() < look_at) continue;
      if (parent.ask("go on?").number("stop") != 0) break;
      look_at = Clock::now() + kBetweenLooksForNewer;
      if (reader.switch_to_newer()) end = Clock::now() + phase_;
    }
    return reader.report();
  }

  Report run() override {
    std::deque<ChildProcess> readers;
    for (std::uint64_t index = 1; index <= shape_.readers; ++index)
      readers.emplace_back([this, index](Parent& parent) { return read(parent, index); });
    cluster::LocalCluster pool(
        {.servers = 4, .server = {.capacity_bytes = (256 * kMiB) + (4 * shape_.data_bytes)}});

    std::uint64_t wrong = 0;
    Report report;
    build(pool, 1);
    report.set("owner_reads_per_s", read_flat_out(Heap::open("draft", options_for(pool)), wrong));
    Heap::open("draft", options_for(pool)).publish(kTableName);
    report.set("reader_reads_per_s",
               read_flat_out(Heap::open_published(kTableName, options_for(pool)), wrong));
    report.set("pool_bytes_with_no_reader", pool.status().used_bytes);

    const std::vector<std::string> environment = pool.client_environment();
    std::latch opened(shape_.readers);
    std::atomic<bool> has_failed = false;
    std::vector<std::future<Report>> results;
    results.reserve(readers.size());
    for (ChildProcess& reader : readers) {
      results.push_back(std::async(std::launch::async, [&] {
        std::unique_ptr<std::latch, void (*)(std::latch*)> unless_opened(
            &opened, [](std::latch* latch) { latch->count_down(); });
        return reader.run(environment, [&](const std::string& /*request*/) {
          unless_opened.reset();
          return Report().set("stop", has_failed.load());
        });
      }));
    }
    // Their threads must end, even if a step below throws.
    absl::Cleanup stop_readers = [&] { has_failed = true; };
    opened.wait();
    note(fmt::format("{} readers have the first version", shape_.readers));
    std::this_thread::sleep_for(phase_);
    report.set("pool_bytes_with_readers", pool.status().used_bytes);
    pool.kill(cluster::NodeKind::kServer, 0);
    std::this_thread::sleep_for(phase_);
    build(pool, 2);
    Heap::open("draft", options_for(pool)).publish(kTableName);
    std::move(stop_readers).Cancel();

    report.set("wrong", wrong);
    for (std::future<Report>& result : results) add_reader(report, result.get());
    // A reader whose farewell was lost keeps the first version until its lease ends.
    const cluster::ClusterStatus last =
        pool.wait_until([](const cluster::ClusterStatus& status) { return status.heaps == 1; },
                        std::chrono::minutes(3));
    return report.set("pool_bytes_at_the_end", last.used_bytes);
  }

  Shape shape_;
  Duration phase_ = std::chrono::seconds(3);
};

const Registered<PublishedReaders> kPublishedReaders("readers",
                                                     "Many processes read one published table");

}  // namespace
}  // namespace farheap::bench::readers
