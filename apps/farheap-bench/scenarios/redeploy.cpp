// `farheap-bench redeploy`: one process hands a heap under load to another in the same cgroup.
//
// Each write adds one to its value's count, so the counts must sum to the writes that returned.
#include <fmt/format.h>

#include <array>
#include <atomic>
#include <future>
#include <thread>

#include "farheap/farheap.hpp"
#include "harness/histogram.hpp"
#include "harness/rig.hpp"
#include "job/zipf.hpp"

namespace farheap::bench {
namespace {

struct RedeployedValue {
  std::uint64_t key = 0;
  std::uint64_t count = 0;
  std::array<char, 496> rest{};
};
using RedeployedTable = HashMap<std::uint64_t, RedeployedValue>;

/// Runs batches of Zipf accesses at a steady rate, until it ends or the heap is handed over.
class RedeployLoad {
 public:
  struct Totals {
    double miss_share_since(const Totals& earlier) const {
      return static_cast<double>(misses - earlier.misses) /
             static_cast<double>(std::max<std::uint64_t>(accesses - earlier.accesses, 1));
    }

    std::uint64_t accesses = 0;
    std::uint64_t misses = 0;
  };

  RedeployLoad(RedeployedTable table, std::uint64_t keys, double rate, unsigned threads)
      : table_(std::move(table)), zipf_(keys, 0.99) {
    const std::chrono::duration<double> gap(kBatchKeys * threads / rate);
    for (unsigned index = 0; index < threads; ++index) {
      threads_.push_back(std::async(
          std::launch::async, [this, gap] { serve(std::chrono::duration_cast<Duration>(gap)); }));
    }
  }
  ~RedeployLoad() { stop(); }

  void stop() { is_stopping_ = true; }
  void join() {
    for (std::future<void>& thread : threads_) thread.get();
  }
  Totals totals() const { return {accesses_, misses_}; }
  double miss_share_over(Duration time) const {
    const Totals before = totals();
    std::this_thread::sleep_for(time);
    return totals().miss_share_since(before);
  }

  std::atomic<std::uint64_t> writes{0};
  std::atomic<std::uint64_t> wrong{0};
  std::atomic<Instant> first_write{};
  std::atomic<Instant> last_write{};

 private:
  static constexpr unsigned kBatchKeys = 20;

  void serve(Duration gap) try {
    Random random(static_cast<std::uint64_t>(Clock::now().time_since_epoch().count()));
    for (Instant due = Clock::now(); !is_stopping_; std::this_thread::sleep_until(due += gap)) {
      std::array<std::uint64_t, kBatchKeys> keys{};
      for (std::uint64_t& key : keys) key = zipf_.draw(random);
      misses_ += std::ranges::count_if(keys, [&](auto key) { return !table_.ref(key).is_local(); });
      accesses_ += kBatchKeys;
      table_.prefetch(keys);
      for (const std::uint64_t key : keys) {
        if (const auto value = table_.find(key); !value || value->key != key) ++wrong;
      }
      table_.update(keys.front(), [](RedeployedValue& value) { ++value.count; });
      last_write = Clock::now();
      if (writes++ == 0) first_write = last_write.load();
    }
  } catch (const Fenced&) {  // NOLINT(bugprone-empty-catch): that is how the old process ends.
  }

  RedeployedTable table_;
  const Zipf zipf_;
  std::atomic<std::uint64_t> accesses_{0};
  std::atomic<std::uint64_t> misses_{0};
  std::atomic<bool> is_stopping_{false};
  std::vector<std::future<void>> threads_;
};

class Redeploy : public Scenario {
  static constexpr Duration kWindow = std::chrono::milliseconds(100);

  void declare(Flags& flags) override {
    rig_.declare(flags);
    flags.add("--rate", rate_, "Accesses a second, of which one in 20 also writes");
    flags.add("--before", before_, "How long the old process serves");
    flags.add("--after", after_, "How long the new one does");
    flags.add("--abrupt", is_abrupt_, "Fences the old process at once, for comparison");
  }

  Report run() override {
    const MemoryCap cap(rig_.cap_bytes);
    ChildProcess old_process(rig_.confine(cap, [&](Parent& parent) { return serve_old(parent); }));
    ChildProcess new_process(rig_.confine(cap, [&](Parent& parent) { return serve_new(parent); }));
    const cluster::LocalCluster pool(rig_.pool_options());
    std::future<Report> new_run;
    const Report old = old_process.run(pool.client_environment(), [&](const std::string& request) {
      if (new_run.valid()) {
        new_run.wait();
      } else {
        new_run = std::async(std::launch::async, [&, usual = Report::parse(request)] {
          return new_process.run(pool.client_environment(), [&](const auto&) { return usual; });
        });
      }
      return Report();
    });
    Report report = new_run.get().merge(old);
    const double lost = report.number("old_writes") - report.number("old_writes_found");
    return report.set("lost_writes", lost)
        .set("pause_ms", (report.number("first_write_us") - report.number("last_write_us")) / 1e3)
        .set("wrong", report.number("old_wrong") + report.number("new_wrong") +
                          (is_abrupt_ ? 0 : std::abs(lost)));
  }

  std::uint64_t keys() const { return rig_.data_bytes / sizeof(RedeployedValue); }
  unsigned threads() const { return std::max(rig_.cores / 2, 1U); }
  static std::int64_t microseconds_of(Instant time) {
    return std::chrono::duration_cast<std::chrono::microseconds>(time.time_since_epoch()).count();
  }

  // It outlives the new process, so only the handover can have freed its memory.
  Report serve_old(Parent& parent) const {
    Heap heap = Heap::open("redeploy", {.flush_interval = std::chrono::seconds(1)});
    auto table = heap.root<RedeployedTable>("table");
    for (std::uint64_t key = keys(); key-- != 0;) table.put(key, {.key = key});
    heap.flush();
    RedeployLoad load(table.share(), keys(), rate_, threads());
    std::this_thread::sleep_for(before_ * 4 / 5);
    Report report = Report().set("usual_miss_share", load.miss_share_over(before_ / 5));
    report.set("old_budget_mib", heap.stats().budget_bytes / kMiB);
    parent.ask(report.json());
    load.join();
    if (is_abrupt_) {
      try {
        heap.close();
      } catch (const Fenced&) {  // NOLINT(bugprone-empty-catch): its exit frees its memory.
      }
    } else {
      parent.ask("wait");
      report.set("old_memory_after_mib", process_memory_bytes(::getpid(), "RssAnon") / kMiB);
    }
    return report.set("old_writes", load.writes.load())
        .set("old_wrong", load.wrong.load())
        .set("last_write_us", microseconds_of(load.last_write));
  }

  Report serve_new(Parent& parent) const {
    const Report old = parent.ask("usual");
    HeapOptions options{.take_over = true, .flush_interval = std::chrono::seconds(1)};
    if (is_abrupt_) options.wait_for_owner = Milliseconds(0);
    const Instant asked = Clock::now();
    Heap heap = Heap::open("redeploy", options);
    const Instant opened = Clock::now();
    const auto table = heap.root<RedeployedTable>("table");
    RedeployLoad load(table.share(), keys(), rate_, threads());
    Report report = Report().set("open_ms", 1e3 * to_seconds(opened - asked));
    const auto note_first = [&](const char* name, bool is_so) {
      if (is_so && report.number(name) == 0) report.set(name, to_seconds(Clock::now() - opened));
    };
    std::vector<double> shares;
    while (Clock::now() < opened + after_) {
      shares.push_back(load.miss_share_over(kWindow));
      note_first("warm_s",
                 shares.back() > 0 && shares.back() <= 1.1 * old.number("usual_miss_share"));
      note_first("full_budget_s", static_cast<double>(heap.stats().budget_bytes) >=
                                      0.9 * old.number("old_budget_mib") * kMiB);
    }
    load.stop();
    load.join();

    const Instant scan_began = Clock::now();
    std::uint64_t counted = 0;
    for (const auto& [key, value] : table) counted += value.count;
    const double budgets =
        static_cast<double>(rig_.data_bytes) / kMiB / old.number("old_budget_mib");
    return report.set("miss_shares", shares)
        .set("stream_one_budget_s", to_seconds(Clock::now() - scan_began) / budgets)
        .set("new_budget_mib", heap.stats().budget_bytes / kMiB)
        .set("old_writes_found", counted - load.writes)
        .set("new_wrong", load.wrong.load())
        .set("first_write_us", microseconds_of(load.first_write));
  }

  Rig rig_{.data_bytes = 3200 * kMiB, .servers = 4};
  double rate_ = 1e6;
  Duration before_ = std::chrono::seconds(15);
  Duration after_ = std::chrono::seconds(3);
  bool is_abrupt_ = false;
};

const Registered<Redeploy> kRedeploy("redeploy", "Hands a heap under load to a new process");

}  // namespace
}  // namespace farheap::bench
