// `farheap-bench full-pool`: threads keep asking a full pool for more, while another reads and
// overwrites, and another flushes. It runs once with nothing freed, and once with a trickle of
// frees.
#include <atomic>
#include <numeric>
#include <thread>
#include <vector>

#include "farheap/farheap.hpp"
#include "harness/histogram.hpp"
#include "harness/rig.hpp"

namespace farheap::bench {
namespace {

using namespace std::chrono_literals;

// A map, and the size that each of its values should have. Each key is used by one thread.
class SizedValues {
 public:
  static constexpr std::size_t kFirstBytes = 500;

  explicit SizedValues(Heap& heap) : map_(heap.root<decltype(map_)>("values")) {
    try {
      for (;; sizes_.push_back(kFirstBytes)) map_.put(keys(), value(keys(), kFirstBytes));
    } catch (const PoolFull&) {
      heap.flush();
    }
  }

  std::uint64_t keys() const { return sizes_.size(); }
  std::uint64_t wrong() const { return wrong_; }

  void check_all() {
    std::vector<std::uint64_t> all(keys());
    std::iota(all.begin(), all.end(), 0);
    map_.for_each_ready(all, [this](std::size_t key) {
      if (map_.get(key).value_or("") != value(key, sizes_[key])) ++wrong_;
    });
  }
  /// False if the pool refused.
  bool grow(std::uint64_t key, std::size_t more_bytes) {
    try {
      map_.update(key, [&](std::string& stored) {
        if (stored != value(key, sizes_[key])) ++wrong_;
        stored = value(key, sizes_[key] + more_bytes);
      });
    } catch (const PoolFull&) {
      return false;
    }
    sizes_[key] += more_bytes;
    return true;
  }
  void free(std::uint64_t key) {
    map_.discard(key);
    sizes_[key] = 0;
  }

 private:
  static std::string value(std::uint64_t key, std::size_t bytes) {
    return std::string(bytes, static_cast<char>(key + bytes));  // NOLINT(*-braced-init-list)
  }

  HashMap<std::uint64_t, std::string> map_;
  std::vector<std::size_t> sizes_;
  std::atomic<std::uint64_t> wrong_{0};
};

class FullPool : public Scenario {
  static constexpr std::uint64_t kGrowers = 2;
  static constexpr std::uint64_t kKeysPerGrower = 1024;

  void declare(Flags& flags) override {
    rig_.declare(flags);
    flags.add("--seconds", seconds_, "How long each half lasts");
  }

  Report run() override {
    return rig_.run(
        {.measure = [&](Parent&) { return measure(); },
         .shape_pool =
             [&](cluster::ClusterOptions& pool) { pool.server.capacity_bytes = rig_.data_bytes; }});
  }

  Report measure() const {
    Heap heap = Heap::open("full");
    SizedValues values(heap);
    const Report still = press(heap, values, false);
    const Report freeing = press(heap, values, true);
    values.check_all();
    return Report().set("wrong", values.wrong()).set("still", still).set("freeing", freeing);
  }

  Report press(Heap& heap, SizedValues& values, bool freeing) const {
    std::atomic<std::uint64_t> refused{0};
    std::atomic<std::uint64_t> granted{0};
    std::uint64_t overwrites = 0;
    Histogram flushes;
    const Instant end = Clock::now() + std::chrono::duration_cast<Duration>(seconds_ * 1s);
    const auto repeat = [end](auto step) {
      return std::jthread([=] {
        for (std::uint64_t turn = 0; Clock::now() < end; ++turn) step(turn);
      });
    };
    {
      std::vector<std::jthread> threads;
      for (std::uint64_t grower = 0; grower < kGrowers; ++grower) {
        threads.push_back(repeat([&, grower](std::uint64_t turn) {
          const std::uint64_t key = (grower * kKeysPerGrower) + (turn % kKeysPerGrower);
          values.grow(key, 0);
          ++(values.grow(key, 100) ? granted : refused);
        }));
      }
      const std::uint64_t first = kGrowers * kKeysPerGrower;
      threads.push_back(repeat([&](std::uint64_t turn) {
        const std::uint64_t key = first + (turn * 7919 % (values.keys() - first));
        values.grow(key, 0);
        ++overwrites;
        if (freeing && turn % 64 == 0) values.free(key);
      }));
      threads.push_back(repeat([&](std::uint64_t /*turn*/) {
        const Instant began = Clock::now();
        heap.flush();
        flushes.record(Clock::now() - began);
        std::this_thread::sleep_for(50ms);
      }));
    }
    return Report()
        .set("refused_per_s", static_cast<double>(refused) / seconds_)
        .set("granted_per_s", static_cast<double>(granted) / seconds_)
        .set("overwrites_per_s", static_cast<double>(overwrites) / seconds_)
        .set("flush_max_ms", flushes.max_us() / 1e3);
  }

  Rig rig_{.cap_bytes = 64 * kMiB, .data_bytes = 128 * kMiB, .cores = 4, .servers = 4};
  double seconds_ = 5;
};

const Registered<FullPool> kFullPoolScenario("full-pool", "Refusals and flushes in a full pool");

}  // namespace
}  // namespace farheap::bench
