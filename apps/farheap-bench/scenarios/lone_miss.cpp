// `farheap-bench lone-miss`: one miss at a time on an idle pool, beside a bare UDP round trip.
#include <fmt/format.h>

#include "harness/rig.hpp"
#include "harness/transport_floor.hpp"
#include "job/farheap_store.hpp"
#include "job/job.hpp"

namespace farheap::bench {
namespace {

class LoneMiss : public Scenario {
  void declare(Flags& flags) override {
    flags.add_bytes("--data", rig_.data_bytes, "Bytes of values; each round misses on every one");
    flags.add("--rounds", rounds_, "How often the misses and the bare round trips take turns");
    flags.add("--servers", rig_.servers, "Memory servers, with one core each");
    flags.add("--longest-datagram", longest_datagram_,
              "The path drops longer ones, or with 0 all, and the bare round trips go over TCP");
  }

  Report run() override {
    if (rounds_ == 0) throw InvalidArgument("--rounds must be at least 1");
    const auto narrow_path = [&](cluster::ClusterOptions& pool) {
      if (longest_datagram_.empty()) return;
      pool.environment.push_back("FARHEAP_FAULT_RULES=longest_datagram=" + longest_datagram_);
    };
    return rig_.run({.measure = [&](Parent&) { return measure(); }, .shape_pool = narrow_path});
  }

  Report measure() const {
    const Bookkeeping bookkeeping(rig_.data_bytes);
    FarheapStore store;
    Job job(store, bookkeeping.versions());
    job.load();
    // The ends of the bare round trip are as far apart as the crew's cores allow.
    const Cpus& cpus = job.crew().cpus;
    const Cpus ends = cpus.empty() ? cpus : Cpus{cpus.front(), cpus.back()};
    Histogram misses;
    Histogram bare;
    const std::uint64_t fetches_before = store.counters().misses;
    for (unsigned round = 0; round < rounds_; ++round) {
      run_threads(1, ends, [&](unsigned) { miss_on_each_key(store, job.checker(), misses); });
      bare.merge(time_round_trips(kRequestBytes, kReplyBytes, job.checker().keys(), ends,
                                  longest_datagram_.empty() ? Carrier::kUdp : Carrier::kTcp));
    }
    if (store.counters().misses - fetches_before < misses.count()) {
      throw Error("some of the timed reads were not misses");
    }
    note(fmt::format("a miss takes {:.1f} us, and a bare round trip {:.1f} us",
                     misses.quantile_us(0.5), bare.quantile_us(0.5)));
    return misses.report()
        .set("bare", bare.report())
        .set("ratio_to_bare", misses.quantile_us(0.5) / bare.quantile_us(0.5))
        .set("wrong", job.checker().wrong());
  }

  static void miss_on_each_key(FarheapStore& store, Checker& checker, Histogram& times) {
    for (std::uint64_t rank = 0; rank < checker.keys(); ++rank) {
      store.table().ref(Checker::key_of(rank)).evict();
    }
    for (std::uint64_t rank = 0; rank < checker.keys(); ++rank) {
      const std::uint64_t key = Checker::key_of(rank);
      const Instant began = Clock::now();
      const auto value = store.table().find(key);
      times.record(Clock::now() - began);
      value ? checker.read(rank, key, *value) : checker.missing(rank);
    }
  }

  static constexpr std::size_t kRequestBytes = 64;
  static constexpr std::size_t kReplyBytes = Checker::kMeanValueBytes;

  Rig rig_{.data_bytes = 8 * kMiB, .cores = 4, .servers = 2, .delay = {}};
  unsigned rounds_ = 5;
  std::string longest_datagram_;
};

const Registered<LoneMiss> kLoneMiss("lone-miss", "One miss at a time, beside a bare round trip");

}  // namespace
}  // namespace farheap::bench
