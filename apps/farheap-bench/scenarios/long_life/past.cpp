// `farheap-bench past`: whether threads that have ended, or an object that has gone, still cost.
#include <algorithm>
#include <atomic>
#include <latch>
#include <string>
#include <thread>
#include <vector>

#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"
#include "harness/histogram.hpp"
#include "harness/random.hpp"
#include "harness/rig.hpp"
#include "job/content.hpp"

namespace farheap::bench {
namespace {

// A few resident counters, of which one access in twenty is a write.
class HotCounters {
 public:
  explicit HotCounters(Heap& heap) : map_(heap.root<HashMap<std::uint64_t, std::uint64_t>>("hot")) {
    for (std::uint64_t key = 0; key < counts_.size(); ++key) map_.put(key, 0);
  }

  /// The best of several rounds.
  double ns_per_access(std::uint64_t accesses) {
    Duration best = Duration::max();
    for (int round = 0; round < 9; ++round) {
      const Instant began = Clock::now();
      for (std::uint64_t i = 0; i < accesses; ++i) {
        const std::uint64_t key = random_.below(counts_.size());
        if (random_.below(20) != 0) {
          read(key);
        } else if ((*map_.find_for_write(key))++ != counts_[key]++) {
          ++wrong_;
        }
      }
      best = std::min(best, Clock::now() - began);
    }
    return to_us(best) * 1e3 / static_cast<double>(accesses);
  }
  /// They are all alive at once.
  void let_threads_come_and_go(unsigned count) {
    std::latch all_have_read(count);
    run_threads(count, {}, [&](unsigned thread) {
      read(thread % counts_.size());
      all_have_read.arrive_and_wait();
    });
  }
  std::uint64_t wrong() const { return wrong_; }

 private:
  void read(std::uint64_t key) {
    if (*map_.find(key) != counts_[key]) ++wrong_;
  }

  HashMap<std::uint64_t, std::uint64_t> map_;
  std::vector<std::uint64_t> counts_ = std::vector<std::uint64_t>(1024);
  Random random_{1};
  std::atomic<std::uint64_t> wrong_{0};
};

class Past : public Scenario {
  void declare(Flags& flags) override {
    flags.add("--threads", threads_, "The most threads that come and go; an eighth come first");
    flags.add("--accesses", accesses_, "In each timed round");
    flags.add_bytes("--budget", budget_bytes_, "The runtime's; the large object is an eighth");
  }

  Report run() override {
    const Rig rig{.cap_bytes = 0, .data_bytes = 8 * budget_bytes_, .cores = 2, .servers = 2};
    return rig.run({.measure = [&](Parent&) {
      const Report threads = after_threads();
      const Report object = after_a_large_object();
      return Report().merge(threads).merge(object).set(
          "wrong", threads.number("wrong") + object.number("wrong"));
    }});
  }

  Heap open(const char* name) const {
    return Heap::open(name, {.runtime = Runtime({.budget_bytes = budget_bytes_})});
  }

  Report after_threads() const {
    Heap heap = open("threads");
    HotCounters counters(heap);
    Report report = Report().set("access_ns", counters.ns_per_access(accesses_));
    counters.let_threads_come_and_go(threads_ / 8);
    report.set("access_ns_after_some_threads", counters.ns_per_access(accesses_));
    counters.let_threads_come_and_go(threads_);
    report.set("access_ns_after_all_threads", counters.ns_per_access(accesses_));
    return report.set("wrong", counters.wrong());
  }

  Report after_a_large_object() const {
    constexpr std::size_t kValueBytes = 256;
    Heap heap = open("object");
    auto map = heap.root<HashMap<std::uint64_t, std::string>>("values");
    const std::uint64_t keys = 4 * budget_bytes_ / kValueBytes;
    std::string value(kValueBytes, 0);
    for (std::uint64_t key = 0; key < keys; ++key) {
      fill_content(value, key);
      map.put(key, value);
    }
    std::uint64_t wrong = 0;
    const auto kept_after_reading_all = [&] {
      std::vector<std::uint64_t> batch(64);
      for (std::uint64_t next = 0; next < keys;) {
        for (std::uint64_t& key : batch) key = next++ % keys;
        map.find_many(batch, [&](std::size_t i, const auto& found) {
          if (!found || !content_matches(*found, batch[i])) ++wrong;
        });
      }
      return heap.residency().objects;
    };
    Report report = Report().set("values_kept", kept_after_reading_all());
    map.put(keys, std::string(budget_bytes_ / 8, 'x'));
    map.erase(keys);
    // For a second, the runtime keeps room for another of that size.
    std::this_thread::sleep_for(std::chrono::milliseconds(1500));
    report.set("values_kept_after_large_object", kept_after_reading_all());
    return report.set("wrong", wrong);
  }

  unsigned threads_ = 2048;
  std::uint64_t accesses_ = 1'000'000;
  std::uint64_t budget_bytes_ = 32 * kMiB;
};

const Registered<Past> kPast("past", "Looks for a lasting cost of ended threads and large objects");

}  // namespace
}  // namespace farheap::bench
