// `farheap-bench speed-up`: the main job's queries on resident data, with few threads and many.
//
// The table in RAM runs beside it, to show what the machine and the checker allow. Work that
// touches no shared memory shows what the cores alone do.
#include <array>
#include <atomic>
#include <memory>

#include "harness/rig.hpp"
#include "job/content.hpp"
#include "job/farheap_store.hpp"
#include "job/job.hpp"
#include "job/ram_store.hpp"

namespace farheap::bench {
namespace {

class SpeedUp : public Scenario {
  void declare(Flags& flags) override {
    flags.add_bytes("--data", data_bytes_, "Bytes of values");
    flags.add("--few", few_, "Threads in the first run");
    flags.add("--many", many_, "Threads in the second");
    flags.add("--writes", write_share_, "The share of accesses that write");
    flags.add("--length", length_, "Of each run");
  }

  Report run() override {
    if (few_ == 0 || many_ == 0) throw InvalidArgument("--few and --many must be at least 1");
    const Rig rig{.cap_bytes = (2 * data_bytes_) + (256 * kMiB),
                  .data_bytes = data_bytes_,
                  .cores = many_ + 1,
                  .servers = 2};
    return rig.run({.measure = [&](Parent&) {
      const Report far = measure(*std::make_unique<FarheapStore>());
      const Report ram =
          measure(*std::make_unique<RamStore>(Bookkeeping::keys_for(data_bytes_), data_bytes_));
      return Report()
          .merge(far)
          .set("ram", ram)
          .set("nothing_shared", compare(work_alone))
          .set("wrong", far.number("wrong") + ram.number("wrong"));
    }});
  }

  struct Rate {
    double per_s = 0;
    /// Time that a thread spent waiting for its core is left out.
    double per_cpu_s = 0;
  };

  Report measure(Store& store) const {
    const Bookkeeping bookkeeping(data_bytes_);
    Job job(store, bookkeeping.versions(), {.unpinned = true});
    job.load();
    const auto with = [&](double zipf, double write_share) {
      const Traffic traffic(store, job.checker(), {.zipf = zipf, .write_share = write_share});
      return compare([&](std::uint64_t seed) { traffic.query(seed); });
    };
    Report report = Report()
                        .set("uniform", with(0, write_share_))
                        .set("zipf", with(0.99, write_share_))
                        .set("uniform_few_writes", with(0, kFewWrites))
                        .set("zipf_few_writes", with(0.99, kFewWrites));
    return report.set("misses", store.counters().misses).set("wrong", job.checker().wrong());
  }

  /// A query's work on its values, with no table and nothing shared.
  static void work_alone(std::uint64_t seed) {
    std::array<char, Checker::kMeanValueBytes> value{};
    fill_content(value, seed);
    for (std::size_t i = 0; i < kKeysPerQuery; ++i) advance_content(value, seed + i, seed + i + 1);
  }

  template <class Query>
  Report compare(Query query) const {
    rate_of(query, many_);  // Or the first run alone would pay for making objects dirty.
    const Rate few = rate_of(query, few_);
    const Rate many = rate_of(query, many_);
    return Report()
        .set("few_per_s", few.per_s)
        .set("many_per_s", many.per_s)
        .set("share_of_linear", (many.per_s / many_) / (few.per_s / few_))
        .set("share_of_linear_by_cpu_time", many.per_cpu_s / few.per_cpu_s);
  }

  template <class Query>
  Rate rate_of(Query query, unsigned threads) const {
    std::atomic<double> accesses{0};
    std::atomic<double> cpu_s{0};
    const Instant began = Clock::now();
    run_threads(threads, allowed_cpus(), [&](unsigned thread) {
      Random random(thread);
      std::uint64_t queries = 0;
      do {
        query(random.next());
      } while (++queries % 16 != 0 || Clock::now() < began + length_);
      accesses += static_cast<double>(queries * kKeysPerQuery);
      cpu_s += thread_cpu_s();
    });
    return {.per_s = accesses / to_seconds(Clock::now() - began), .per_cpu_s = accesses / cpu_s};
  }

  static constexpr double kFewWrites = 0.05;

  std::uint64_t data_bytes_ = kGiB;
  unsigned few_ = 7;
  unsigned many_ = 28;
  double write_share_ = Mix().write_share;
  Duration length_ = std::chrono::seconds(2);
};

const Registered<SpeedUp> kSpeedUp("speed-up", "Runs a resident job on few threads and on many");

}  // namespace
}  // namespace farheap::bench
