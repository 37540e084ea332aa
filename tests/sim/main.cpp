// farheap-sim: runs seeds, and prints how to replay any that fails.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <string>

#include <spdlog/spdlog.h>
#include "sim/random/seed_run.hpp"

// NOLINTNEXTLINE(bugprone-exception-escape): an exception is a failed run, with its own message.
int main(int argc, char** argv) {
  std::uint64_t first = 1;
  std::uint64_t count = 1;
  std::uint64_t most_failures = 10;
  bool prints_fingerprints = false;
  farheap::sim::Mode mode;
  CLI::App app("Runs farheap's protocol code under simulated faults.");
  app.footer("With FARHEAP_SIM_TRACE=1 it prints each fault, record, write and read.");
  app.add_option("--seed", first, "The first seed")->capture_default_str();
  app.add_option("--seeds", count, "How many to run")->capture_default_str();
  app.add_option("--most-failures", most_failures, "Stop after this many")->capture_default_str();
  app.add_flag("--full-pool", mode.full_pool, "Keep a pool of tiny servers full");
  app.add_flag("--disks", mode.disks, "Give servers disks, cut their power and spoil them");
  app.add_flag("--slow-disks", mode.slow_disks, "Keep slowing down one disk, some or all")
      ->needs("--disks");
  app.add_flag("--flash", mode.flash, "Spill every value to flash that fails, stalls and fills up");
  app.add_flag("--clones", mode.clones, "Keep taking and reading snapshots of the heap");
  app.add_flag("--publishes", mode.publishes, "Publish the heap midway, and keep reading it")
      ->excludes("--clones");
  app.add_flag("--absences", mode.absences, "Keep taking servers away, so that they must catch up");
  app.add_flag("--forgets", mode.forgets, "Keep forgetting servers that are not heard");
  app.add_flag("--accepts-losses", mode.accepts_losses, "Keep running accept-loss too")
      ->needs("--forgets");
  app.add_flag("--racks", mode.racks, "Pause whole racks, and restart servers out of reach");
  app.add_flag("--failing-stops", mode.failing_stops,
               "Run several heaps and workers, and fail disks around planned stops")
      ->needs("--disks")
      ->excludes("--full-pool", "--flash", "--forgets", "--racks");
  app.add_flag("--forced-recoveries", mode.forced_recoveries,
               "Only restore etcd, and force its recovery without servers that then return");
  app.add_flag("--losses", mode.losses, "Destroy last copies too");
  app.add_flag("--trust-copies", mode.trusts_copies, "Do not look into the servers during faults");
  app.add_flag("--fingerprints", prints_fingerprints,
               "Print a digest of each seed's records, messages and log, to compare two builds");
  CLI11_PARSE(app, argc, argv);
  std::string flags;
  for (const CLI::Option* option : app.parse_order()) {
    if (option->get_expected_max() == 0) flags += " " + option->get_name();
  }

  spdlog::set_level(spdlog::level::off);  // Servers log the faults of their disks.
  std::uint64_t seed = first;
  std::uint64_t failures = 0;
  std::uint64_t faults = 0;
  std::uint64_t reads = 0;
  std::uint64_t catch_ups = 0;
  std::uint64_t flash_reads = 0;
  std::uint64_t lost_two = 0;
  std::uint64_t needed_operator = 0;
  std::uint64_t met_known_bug = 0;
  std::uint64_t snapshots = 0;
  std::uint64_t failed_snapshots = 0;
  for (; seed - first < count && failures < most_failures; ++seed) {
    const farheap::sim::SeedResult result = farheap::sim::run_seed(seed, mode);
    catch_ups += result.catch_ups;
    flash_reads += result.flash_reads;
    snapshots += result.snapshots_checked;
    failed_snapshots += result.snapshots_failed;
    lost_two += result.lost_two ? 1 : 0;
    needed_operator += result.needed_operator ? 1 : 0;
    met_known_bug += result.met_known_bug ? 1 : 0;
    faults += result.faults;
    reads += result.reads_checked;
    if (prints_fingerprints) fmt::print("{} {:016x}\n", seed, result.fingerprint);
    if (result.violations.empty()) continue;
    ++failures;
    fmt::print("seed {}: {}\n  replay: FARHEAP_SIM_TRACE=1 farheap-sim --seed {}{}\n", seed,
               result.violations.front(), seed, flags);
    std::fflush(stdout);
  }
  fmt::print(R"({{"seeds": {}, "failed_seeds": {}, "faults": {}, "reads_checked": {}, )"
             R"("seeds_that_lost_two": {}, "seeds_that_needed_an_operator": {}, )"
             R"("seeds_that_met_a_known_bug": {}, )"
             R"("snapshots_checked": {}, "snapshots_given_up": {}, "catch_ups": {}, )"
             R"("flash_reads": {}}})"
             "\n",
             seed - first, failures, faults, reads, lost_two, needed_operator, met_known_bug,
             snapshots, failed_snapshots, catch_ups, flash_reads);
  return failures == 0 ? 0 : 1;
}
