#include "scenarios/big_heap/steps.hpp"

#include <fmt/format.h>
#include <unistd.h>
#include <thread>
#include <vector>

#include "base/units.hpp"
#include "harness/memory_cap.hpp"
#include "job/farheap_store.hpp"
#include "job/job.hpp"
#include "job/resident_probe.hpp"
#include "scenarios/big_heap/scan_check.hpp"

namespace farheap::bench::big_heap {
namespace {

using namespace std::chrono_literals;

// Says every ten seconds how far a pass over all keys has come.
Job::Progress tell_progress(const char* verb, std::uint64_t keys) {
  return [=, told = Clock::now(), before = 0.0](double fraction) mutable {
    const Instant now = Clock::now();
    if (now - told < 10s) return;
    note(fmt::format("{} {:.1f}%, at {:.2f} M/s, with {} resident", verb, 100 * fraction,
                     (fraction - before) * static_cast<double>(keys) / to_seconds(now - told) / 1e6,
                     format_bytes(process_memory_bytes(::getpid(), "RssAnon"))));
    told = now;
    before = fraction;
  };
}

// Runs a step, and adds its time and what the probe's resident accesses took meanwhile.
Report watched(const char* name, ResidentProbe& probe, const std::function<Report()>& step) {
  Report report;
  const Instant began = Clock::now();
  const Report resident = probe.during([&] { report = step(); });
  report.set("took_s", to_seconds(Clock::now() - began)).set("resident_access", resident);
  note(fmt::format("{}: {}", name, report.json()));
  return Report().set(name, report);
}

// The main job's queries, with each write noted in the ledger first.
class NotingStore : public FarheapStore {
 public:
  void note_writes_in(const Ledger& ledger) { ledger_ = &ledger; }

  void serve(Batch& batch, Checker& checker) override {
    for (std::size_t i = 0; ledger_ != nullptr && i < batch.size; ++i) {
      const std::uint64_t rank = batch.ranks[i];
      if (batch.writes(i) && !ledger_->note_unflushed(rank, checker.version(rank))) return;
    }
    FarheapStore::serve(batch, checker);
  }

 private:
  const Ledger* ledger_ = nullptr;
};

// Learns which version each unflushed key came back at. Returns how many have all their writes.
std::uint64_t settle(FarheapStore::Table& table, Checker& checker,
                     const std::vector<Ledger::Unflushed>& unflushed) {
  std::vector<std::uint64_t> keys;
  keys.reserve(unflushed.size());
  for (const Ledger::Unflushed& key : unflushed) keys.push_back(Checker::key_of(key.rank));
  std::uint64_t whole = 0;
  table.find_many(keys, [&](std::size_t i, const auto& value) {
    const auto [rank, flushed, writes] = unflushed[i];
    if (!value) return checker.missing(rank);
    whole += checker.settle(rank, *value, flushed, writes) == writes ? 1 : 0;
  });
  return whole;
}

}  // namespace

void serve_until_killed(const Plan& plan, const Ledger& ledger, const Faults& faults) {
  NotingStore store;
  if (!store.table().empty()) throw InvalidArgument("the pool already has a heap named main-job");
  Job job(store, ledger.versions(), plan.crew, ledger.value_bytes());
  ResidentProbe probe(store.heap(), job.checker(), job.crew().observer_cpu);
  const auto traffic = [&](double rate, Duration length, std::function<void()> event = {}) {
    const RunResult result = job.run(
        {},
        {.accesses_per_s = rate, .length = length, .patience = 5min, .event = std::move(event)});
    return result.report().set("longest_query_ms", result.tally.service.max_us() / 1e3);
  };

  const std::uint64_t keys = job.checker().keys();
  Report report = Report().set("objects", keys);
  report.merge(watched("load", probe, [&] {
    return Report().set("value_bytes", job.load(tell_progress("loaded", keys)));
  }));
  report.merge(watched("flat_out", probe, [&] { return traffic(0, plan.length); }));
  report.merge(watched("steady", probe, [&] { return traffic(plan.rate, plan.length); }));
  report.merge(watched("failure", probe, [&] {
    Report repair;
    return traffic(plan.rate, {}, [&] { repair = faults.lose_a_server(); }).merge(repair);
  }));
  const HeapStats stats = store.heap().stats();
  report.set("resident_objects", store.heap().residency().objects)
      .set("budget_bytes", stats.budget_bytes)
      .set("pool_bytes", stats.pool_bytes)
      .set("peak_rss_bytes", process_memory_bytes(::getpid(), "VmHWM"));

  store.flush();
  store.note_writes_in(ledger);
  // Only queries in tasks pass through `serve`.
  job.run({.workers = Workers::kTasks, .flush = false},
          {.accesses_per_s = plan.rate, .patience = 5min, .event = [&] {
             std::this_thread::sleep_for(300ms);
             faults.crash(report.set("wrong", job.checker().wrong()));
           }});
}

Report reopen_and_check(const Plan& plan, const Ledger& ledger) {
  const Instant began = Clock::now();
  FarheapStore store;
  Report report = Report().set("reopen_s", to_seconds(Clock::now() - began));
  note(report.json());
  CrewOptions crew = plan.crew;
  crew.observer = false;
  Job job(store, ledger.versions(), crew, ledger.value_bytes());
  const std::vector<Ledger::Unflushed> unflushed = ledger.unflushed();
  report.set("unflushed_keys", unflushed.size())
      .set("unflushed_keys_whole", settle(store.table(), job.checker(), unflushed));
  note(report.json());

  const RunResult reads = job.run({.write_share = 0, .flush = false}, {.length = plan.length / 4});
  report.set("reads_after_reopening", reads.report());
  note(report.json());

  const Instant checking = Clock::now();
  check_by_scan(store.table(), job.checker(), job.crew(),
                tell_progress("checked", job.checker().keys()));
  if (store.count() != job.checker().keys()) job.checker().complain("the table's size is wrong");
  return report.set("checked_objects", job.checker().keys())
      .set("check_s", to_seconds(Clock::now() - checking))
      .set("wrong", job.checker().wrong());
}

}  // namespace farheap::bench::big_heap
