// `farheap-bench readers`: many processes read one published table, through a server's death and a
// change of version. Every byte of every answer is checked against the reader's version.
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <future>
#include <latch>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/units.hpp"
#include "cluster/local_cluster.hpp"
#include "farheap/farheap.hpp"
#include "harness/child_process.hpp"
#include "harness/histogram.hpp"
#include "harness/scenario.hpp"
#include "job/content.hpp"
#include "job/zipf.hpp"

namespace farheap::bench {
namespace {

class PublishedReaders : public Scenario {
  using Table = HashMap<std::uint64_t, std::string>;
  static constexpr std::size_t kValueBytes = 256;
  static constexpr Duration kBetweenLooksForNewer = std::chrono::seconds(2);

  /// One open version, and the tally of the answers that it and those before it have given.
  struct Client {
    explicit Client(Heap opened) : heap(std::move(opened)) {}

    void query(const Zipf& ranks, Random& random, std::uint64_t version) {
      std::array<std::uint64_t, 16> keys{};
      for (std::uint64_t& key : keys) key = scatter(ranks.draw(random));
      const Instant began = Clock::now();
      const auto values = table.get_many(keys);
      latency.record(Clock::now() - began);
      for (std::size_t i = 0; i < keys.size(); ++i) {
        const std::string value = values[i].value_or("");
        if (value.size() != kValueBytes || !content_matches(value, keys[i] + version)) ++wrong;
      }
      reads += keys.size();
    }

    Heap heap;
    Table table = heap.root<Table>("table");
    Histogram latency;
    std::uint64_t reads = 0;
    std::uint64_t wrong = 0;
  };

  void declare(Flags& flags) override {
    flags.add("--readers", readers_, "Processes");
    flags.add("--rate", queries_per_s_, "Queries of 16 keys a second, for each reader");
    flags.add_bytes("--data", data_bytes_, "The table's values");
    flags.add_bytes("--budget", budget_bytes_, "Each process's local memory");
    flags.add("--phase", phase_, "How long each stage of the run lasts");
  }

  std::uint64_t key_count() const { return std::max<std::uint64_t>(data_bytes_ / kValueBytes, 1); }
  HeapOptions options_for(const cluster::LocalCluster& pool) const {
    return {.pool = pool.pool(),
            .key_file = pool.key_file(),
            .runtime = Runtime({.budget_bytes = budget_bytes_})};
  }

  void build(const cluster::LocalCluster& pool, std::uint64_t version) const {
    Heap heap = Heap::open("draft", options_for(pool));
    auto table = heap.root<Table>("table");
    std::string value(kValueBytes, '\0');
    for (std::uint64_t rank = 0; rank < key_count(); ++rank) {
      fill_content(value, scatter(rank) + version);
      table.put(scatter(rank), value);
    }
    heap.close();
  }

  /// The reads a second of one thread alone, on the first version.
  double read_flat_out(Heap heap, std::uint64_t& wrong) const {
    Client client(std::move(heap));
    const Zipf ranks(key_count(), 0.99);
    Random random(0);
    const Instant began = Clock::now();
    while (Clock::now() - began < phase_) client.query(ranks, random, 1);
    wrong += client.wrong;
    return static_cast<double>(client.reads) / to_seconds(Clock::now() - began);
  }

  /// It ends a phase after it has switched to the second version.
  Report read(Parent& parent, std::uint64_t seed) const {
    Client client(
        Heap::open_published("table", {.runtime = Runtime({.budget_bytes = budget_bytes_})}));
    const Zipf ranks(key_count(), 0.99);
    Random random(seed);
    Instant look_at = Clock::now() + from_seconds(random.unit());
    for (Instant end = Instant::max(); Clock::now() < end;) {
      client.query(ranks, random, client.heap.version());
      std::this_thread::sleep_for(from_seconds(random.exponential(1 / queries_per_s_)));
      if (Clock::now() < look_at) continue;
      if (parent.ask("go on?").number("stop") != 0) break;
      look_at = Clock::now() + kBetweenLooksForNewer;
      if (std::optional<Heap> newer = client.heap.open_newer()) {
        client.table = newer->root<Table>("table");
        client.heap = std::move(*newer);
        end = Clock::now() + phase_;
      }
    }
    return client.latency.report().set("reads", client.reads).set("wrong", client.wrong);
  }

  Report run() override {
    if (queries_per_s_ <= 0) throw InvalidArgument("--rate must be positive");
    std::deque<ChildProcess> readers;
    for (std::uint64_t index = 1; index <= readers_; ++index)
      readers.emplace_back([this, index](Parent& parent) { return read(parent, index); });
    cluster::LocalCluster pool(
        {.servers = 4, .server = {.capacity_bytes = (256 * kMiB) + (4 * data_bytes_)}});

    std::uint64_t wrong = 0;
    Report report;
    build(pool, 1);
    report.set("owner_reads_per_s", read_flat_out(Heap::open("draft", options_for(pool)), wrong));
    Heap::open("draft", options_for(pool)).publish("table");
    report.set("reader_reads_per_s",
               read_flat_out(Heap::open_published("table", options_for(pool)), wrong));
    report.set("pool_bytes_with_no_reader", pool.status().used_bytes);

    const std::vector<std::string> environment = pool.client_environment();
    std::latch opened(readers_);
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
    note(fmt::format("{} readers have the first version", readers_));
    std::this_thread::sleep_for(phase_);
    report.set("pool_bytes_with_readers", pool.status().used_bytes);
    pool.kill(cluster::NodeKind::kServer, 0);
    std::this_thread::sleep_for(phase_);
    build(pool, 2);
    Heap::open("draft", options_for(pool)).publish("table");
    std::move(stop_readers).Cancel();

    double reads = 0;
    double worst_p99_us = 0;
    double max_us = 0;
    for (std::future<Report>& result : results) {
      const Report reader = result.get();
      reads += reader.number("reads");
      wrong += static_cast<std::uint64_t>(reader.number("wrong"));
      worst_p99_us = std::max(worst_p99_us, reader.number("p99_us"));
      max_us = std::max(max_us, reader.number("max_us"));
    }
    // A reader whose farewell was lost keeps the first version until its lease ends.
    const cluster::ClusterStatus last =
        pool.wait_until([](const cluster::ClusterStatus& status) { return status.heaps == 1; },
                        std::chrono::minutes(3));
    return report.set("pool_bytes_at_the_end", last.used_bytes)
        .set("reads", reads)
        .set("worst_readers_p99_us", worst_p99_us)
        .set("max_us", max_us)
        .set("wrong", wrong);
  }

  unsigned readers_ = 300;
  double queries_per_s_ = 10;
  std::uint64_t data_bytes_ = 256 * kMiB;
  std::uint64_t budget_bytes_ = 16 * kMiB;
  Duration phase_ = std::chrono::seconds(3);
};

const Registered<PublishedReaders> kPublishedReaders("readers",
                                                     "Many processes read one published table");

}  // namespace
}  // namespace farheap::bench
