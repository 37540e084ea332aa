// `farheap-bench outgrow`: one heap, placed as usual, is loaded until it needs most of the pool.
#include <algorithm>
#include <array>
#include <atomic>
#include <nlohmann/json.hpp>
#include <thread>
#include <vector>

#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"
#include "harness/histogram.hpp"
#include "harness/random.hpp"
#include "harness/rig.hpp"
#include "protocol/object.hpp"

namespace farheap::bench {
namespace {

using namespace std::chrono_literals;

class Outgrow : public Scenario {
  using Value = std::array<std::uint64_t, 32>;
  using Values = HashMap<std::uint64_t, Value>;
  static constexpr std::uint64_t kPutsPerLook = 64;
  static constexpr Duration kSlice = 250ms;

  void declare(Flags& flags) override {
    flags.add("--servers", rig_.servers, "Memory servers");
    flags.add_bytes("--capacity", capacity_bytes_, "Each server's");
    flags.add("--fill", fill_, "The share of the pool's capacity to load");
    flags.add_bytes("--budget", budget_bytes_, "The runtime's");
    flags.add("--threads", threads_, "Threads that put");
    flags.add("--rate", rate_, "Puts a second; 0 is flat out");
    flags.add("--delay", rig_.delay, "Injected into each round trip");
    flags.add("--coordinator-flags", rig_.coordinator_flags, "Such as '--read-width=12'");
  }

  Report run() override {
    if (threads_ == 0) throw InvalidArgument("--threads must be at least 1");
    return rig_.run(
        {.measure = [&](Parent& parent) { return measure(parent); },
         .answer = [](cluster::LocalCluster& pool,
                      const std::string&) { return spread_of_the_heap(pool); },
         .shape_pool =
             [&](cluster::ClusterOptions& pool) { pool.server.capacity_bytes = capacity_bytes_; }});
  }

  static Report spread_of_the_heap(const cluster::LocalCluster& pool) {
    const auto heap = nlohmann::json::parse(pool.call("heap.list")).at(0);
    return Report()
        .set("servers_used", heap.at("server_count").get<double>())
        .set("read_width", heap.at("read_width").get<double>());
  }

  static Value value_of(std::uint64_t key) {
    Value value{};
    value.fill(scatter(key));
    return value;
  }

  Report measure(Parent& parent) const {
    Heap heap = Heap::open("outgrow", {.runtime = Runtime({.budget_bytes = budget_bytes_})});
    auto values = heap.root<Values>("values");
    const auto objects = static_cast<std::uint64_t>(
        fill_ * rig_.servers * static_cast<double>(capacity_bytes_) / 2 /
        static_cast<double>(protocol::footprint(sizeof(std::uint64_t), sizeof(Value))));
    Report report = load(values, objects);
    heap.flush();
    report.merge(parent.ask("spread")).set("paced_s", to_seconds(heap.stats().total.time_paced));
    std::uint64_t found = 0;
    std::uint64_t wrong = 0;
    for (const auto& [key, value] : values)
      ++(key < objects && value == value_of(key) ? found : wrong);
    return report.set("objects", objects).set("wrong", wrong + (found == objects ? 0 : 1));
  }

  Report load(Values& values, std::uint64_t objects) const {
    std::atomic<std::uint64_t> next{0};
    std::vector<Duration> longest(threads_);
    std::vector<std::uint64_t> progress{0};  // At the end of each slice.
    const Instant began = Clock::now();
    {
      const std::jthread sampler([&](const std::stop_token& stop) {
        for (Instant due = began + kSlice; !stop.stop_requested(); due += kSlice) {
          std::this_thread::sleep_until(due);
          if (const std::uint64_t done = next; done < objects) progress.push_back(done);
        }
      });
      run_threads(threads_, {}, [&](unsigned thread) {
        for (std::uint64_t key = 0; (key = next.fetch_add(kPutsPerLook)) < objects;) {
          if (rate_ > 0) {
            std::this_thread::sleep_until(began + from_seconds(static_cast<double>(key) / rate_));
          }
          const Instant before = Clock::now();
          for (const std::uint64_t end = std::min(key + kPutsPerLook, objects); key < end; ++key) {
            values.put(key, value_of(key));
          }
          longest[thread] = std::max(longest[thread], Clock::now() - before);
        }
      });
    }
    const double seconds = to_seconds(Clock::now() - began);
    return Report()
        .set("load_s", seconds)
        .set("puts_per_s", static_cast<double>(objects) / seconds)
        .set("longest_64_puts_ms", to_ms(std::ranges::max(longest)))
        .set("stalled_s", stalled_seconds(progress));
  }

  /// The time in slices that got less than a quarter as far as the best quarter of them did.
  static double stalled_seconds(const std::vector<std::uint64_t>& progress) {
    std::vector<std::uint64_t> puts;
    for (std::size_t i = 1; i < progress.size(); ++i) puts.push_back(progress[i] - progress[i - 1]);
    if (puts.empty()) return 0;
    std::ranges::sort(puts);
    const auto usual = std::ranges::lower_bound(puts, puts[puts.size() * 3 / 4] / 4);
    return to_seconds(kSlice * (usual - puts.begin()));
  }

  Rig rig_{.cap_bytes = 0, .servers = 24};
  std::uint64_t capacity_bytes_ = 384 * kMiB;
  double fill_ = 0.8;
  std::uint64_t budget_bytes_ = 128 * kMiB;
  unsigned threads_ = 2;
  double rate_ = 0;
};

const Registered<Outgrow> kOutgrow("outgrow", "Loads one heap until it needs most of the pool");

}  // namespace
}  // namespace farheap::bench
