// `farheap-bench transfers`: transfers between accounts, in atomic groups and under two write
// guards.
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <vector>

#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"
#include "farheap/task.hpp"
#include "harness/random.hpp"
#include "harness/rig.hpp"

namespace farheap::bench {
namespace {

class Transfers : public Scenario {
  struct Account {
    std::int64_t cents = 0;
    std::array<char, 56> details{};
  };
  using Accounts = HashMap<std::uint64_t, Account>;

  void declare(Flags& flags) override {
    rig_.declare(flags);
    flags.add("--threads", threads_, "Threads that make transfers");
    flags.add("--tasks", tasks_, "Tasks on each thread");
    flags.add("--seconds", seconds_, "How long each turn lasts");
    flags.add("--rounds", rounds_, "How often the two ways take turns");
    flags.add("--uniform", uniform_, "Choose accounts evenly, not as one over their rank");
  }

  Report run() override {
    if (rounds_ == 0 || threads_ == 0 || tasks_ == 0 || accounts() < 2) {
      throw InvalidArgument("it needs a round, a thread, a task and two accounts");
    }
    return rig_.run({.measure = [&](Parent&) { return measure(); }});
  }

  std::uint64_t accounts() const { return rig_.data_bytes / sizeof(Account); }
  std::uint64_t pick(Random& random) const {
    if (uniform_) return random.below(accounts());
    const std::uint64_t octave = std::uint64_t{1} << random.below(std::bit_width(accounts()));
    return (octave + random.below(octave)) % accounts();
  }

  Report measure() const {
    Heap heap = Heap::open("transfers");
    auto map = heap.root<Accounts>("accounts");
    for (std::uint64_t key = 0; key < accounts(); ++key) map.put(key, {});
    heap.flush();
    std::vector<double> plain;
    std::vector<double> grouped;
    for (unsigned round = 0; round < rounds_; ++round) {
      plain.push_back(rate(heap, 2 * round, [&](std::uint64_t from, std::uint64_t to) {
        auto first = map.find_for_write(std::min(from, to));
        auto second = map.find_for_write(std::max(from, to));
        (from < to ? first : second)->cents -= 5;
        (from < to ? second : first)->cents += 5;
      }));
      grouped.push_back(rate(heap, (2 * round) + 1, [&](std::uint64_t from, std::uint64_t to) {
        heap.atomically([&](Group& group) {
          group.update(map, from, [](Account& account) { account.cents -= 5; });
          group.update(map, to, [](Account& account) { account.cents += 5; });
        });
      }));
      note(fmt::format("{:.0f} transfers/s under guards, {:.0f} in groups", plain.back(),
                       grouped.back()));
    }
    heap.close();

    heap = Heap::open("transfers");
    std::int64_t total = 0;
    for (const auto& [key, account] : heap.root<Accounts>("accounts")) total += account.cents;
    std::ranges::sort(plain);
    std::ranges::sort(grouped);
    return Report()
        .set("wrong", total == 0 ? 0 : 1)
        .set("plain_per_s", plain[rounds_ / 2])
        .set("grouped_per_s", grouped[rounds_ / 2])
        .set("ratio", grouped[rounds_ / 2] / plain[rounds_ / 2]);
  }

  // The time includes a flush, so that neither way leaves work behind.
  double rate(Heap& heap, std::uint64_t seed, auto transfer) const {
    constexpr int kTransfersPerLook = 64;
    const Instant began = Clock::now();
    const auto elapsed_s = [&] {
      return std::chrono::duration<double>(Clock::now() - began).count();
    };
    std::atomic<std::uint64_t> total{0};
    const auto work = [&](Random random) {
      std::uint64_t made = 0;
      while (elapsed_s() < seconds_) {
        for (int i = 0; i < kTransfersPerLook; ++i) {
          const std::uint64_t from = pick(random);
          const std::uint64_t to = pick(random);
          if (from == to) continue;
          transfer(from, to);
          ++made;
        }
      }
      total += made;
    };
    run_threads(threads_, {}, [&](unsigned thread) {
      TaskGroup tasks;
      for (unsigned task = 0; task < tasks_; ++task) {
        tasks.spawn([&, task] { work(Random((((seed * threads_) + thread) * tasks_) + task)); });
      }
      tasks.wait();
    });
    heap.flush();
    return static_cast<double>(total) / elapsed_s();
  }

  Rig rig_{.data_bytes = 64 * kMiB, .servers = 4};
  unsigned threads_ = 1;
  unsigned tasks_ = 1;
  double seconds_ = 1;
  unsigned rounds_ = 3;
  bool uniform_ = false;
};

const Registered<Transfers> kTransfers("transfers", "Transfers with and without atomic groups");

}  // namespace
}  // namespace farheap::bench
