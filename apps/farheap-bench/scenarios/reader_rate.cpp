// `farheap-bench reader-rate`: the main job with no writes, flat out, as the reader of a published
// table and as the owner of an equal one, in turn.
#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "farheap/errors.hpp"
#include "harness/rig.hpp"
#include "harness/scenario.hpp"
#include "job/farheap_store.hpp"
#include "job/job.hpp"
#include "job/run_list.hpp"

namespace farheap::bench {
namespace {

class ReaderRate : public Scenario {
  void declare(Flags& flags) override {
    rig_.declare(flags);
    flags.add("--companion", companion_, "As for main-job, such as main or tasks");
    flags.add("--rounds", rounds_, "Runs of each");
    flags.add("--length", length_, "Of a run");
  }

  Report run() override {
    const Companion companion = Companion::named(companion_);
    if (companion.event != Companion::Event::kNone || companion.values || companion.delay)
      throw InvalidArgument("this companion changes more than the traffic");
    if (rounds_ == 0) throw InvalidArgument("--rounds must be above zero");
    Mix mix = companion.mix;
    mix.write_share = 0;
    return rig_.run({
        .measure = [&](Parent& /*parent*/) { return measure(mix); },
        .shape_pool = [](cluster::ClusterOptions& pool) { pool.server.capacity_bytes *= 2; },
        .bookkeeping_bytes = Bookkeeping::bytes_for(rig_.data_bytes),
    });
  }

  Report measure(const Mix& mix) const {
    const Bookkeeping bookkeeping(rig_.data_bytes);
    // Each job leaves the process on the one core that its threads do not take.
    const Cpus cpus = allowed_cpus();
    for (const bool publishes : {true, false}) {
      pin_process(cpus);
      FarheapStore store;
      Job(store, bookkeeping.versions()).load();
      if (publishes) store.heap().publish("table");
    }

    std::vector<Report> runs;
    std::vector<double> owner_rates;
    std::vector<double> reader_rates;
    std::uint64_t wrong = 0;
    // The order is owner, reader, reader, owner and so on, so that a drift favours neither.
    for (unsigned turn = 0; turn < 2 * rounds_; ++turn) {
      const bool is_reader = (turn + 1) / 2 % 2 == 1;
      pin_process(cpus);
      FarheapStore store(is_reader ? Heap::open_published("table") : Heap::open("main-job"));
      Job job(store, bookkeeping.versions());
      job.warm_up(mix, 2 * rig_.cap_bytes);
      const RunResult result = job.run(mix, {.length = length_});
      const char* const role = is_reader ? "reader" : "owner";
      note(fmt::format("{}: {}", role, result.summary()));
      runs.push_back(Report()
                         .set("role", role)
                         .set("threads", job.crew().threads)
                         .merge(result.report(false)));
      (is_reader ? reader_rates : owner_rates).push_back(result.accesses_per_s());
      wrong += job.checker().wrong();
    }
    return Report()
        .set("owner_reads_per_s", median_of(std::move(owner_rates)))
        .set("reader_reads_per_s", median_of(std::move(reader_rates)))
        .set("wrong", wrong)
        .set("runs", runs);
  }

  static double median_of(std::vector<double> rates) {
    std::ranges::sort(rates);
    return (rates[(rates.size() - 1) / 2] + rates[rates.size() / 2]) / 2;
  }

  Rig rig_;
  std::string companion_ = "main";
  unsigned rounds_ = 3;
  Duration length_ = std::chrono::seconds(10);
};

const Registered<ReaderRate> kReaderRate("reader-rate",
                                         "The main job's reads, as a reader and as an owner");

}  // namespace
}  // namespace farheap::bench
