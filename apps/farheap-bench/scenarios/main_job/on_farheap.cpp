// The main job on a farheap pool. The capped process asks its parent to act on the servers.
#include <fmt/format.h>
#include <csignal>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <utility>

#include "harness/fault_file.hpp"
#include "harness/handover.hpp"
#include "job/farheap_store.hpp"
#include "scenarios/main_job/stores.hpp"

namespace farheap::bench {
namespace {

using cluster::LocalCluster;
using cluster::NodeKind;

constexpr Duration kRepairTimeout = std::chrono::minutes(10);
constexpr Duration kStutterTime = std::chrono::milliseconds(50);
constexpr std::string_view kSlowLinkDelay = "5ms";

// Stops the process half of the time, for as long as the thread lasts.
std::jthread stutter(pid_t pid) {
  return std::jthread([pid](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      for (const int signal : {SIGSTOP, SIGCONT}) {
        ::kill(pid, signal);
        std::this_thread::sleep_for(kStutterTime);
      }
    }
  });
}

Report restart_each_server(LocalCluster& pool) {
  const Instant began = Clock::now();
  for (std::size_t server = 0; server < pool.count(NodeKind::kServer); ++server) {
    pool.drain(server, kRepairTimeout);
    pool.restart(NodeKind::kServer, server);
    pool.wait_until_healthy(kRepairTimeout);
    note(fmt::format("restarted server {} at {:.1f} s", server, to_seconds(Clock::now() - began)));
  }
  return Report().set("restart_s", to_seconds(Clock::now() - began));
}

void recover(LocalCluster& pool) {
  for (std::size_t server = 0; server < pool.count(NodeKind::kServer); ++server) {
    if (pool.pid(NodeKind::kServer, server) == 0) pool.restart(NodeKind::kServer, server);
  }
  pool.wait_until_healthy(kRepairTimeout);
  pool.wait_until([](const auto& status) { return status.moving_shards == 0; }, kRepairTimeout);
}

// The parent's side.
class PoolKeeper {
 public:
  explicit PoolKeeper(Duration delay) : delay_(delay) {}

  FaultFile& faults() { return faults_; }

  Report answer(LocalCluster& pool, const std::string& request) {
    if (request == "memory") return Report().set("bytes", pool_memory_bytes(pool));
    if (request == "restart") return restart_each_server(pool);
    if (request == "kill") {
      pool.kill(NodeKind::kServer, busiest_server(pool));
    } else if (request == "pause") {
      paused_ = busiest_server(pool);
      pool.pause(NodeKind::kServer, *paused_);
    } else if (request == "stutter") {
      stutterer_ = stutter(pool.pid(NodeKind::kServer, busiest_server(pool)));
    } else if (request == "slow link") {
      faults_.set(delay_,
                  fmt::format("from=server-{} delay={}", busiest_server(pool), kSlowLinkDelay));
      has_slow_link_ = true;
    } else if (request == "end faults" || request == "recover") {
      stutterer_ = {};
      if (std::exchange(has_slow_link_, false)) faults_.set(delay_);
      if (paused_) pool.kill(NodeKind::kServer, *std::exchange(paused_, {}));
      if (request == "recover") recover(pool);
    } else {
      delay_ = parse_duration(request);
      faults_.set(delay_);
    }
    return {};
  }

 private:
  FaultFile faults_;
  Duration delay_;
  std::optional<std::size_t> paused_;
  std::jthread stutterer_;
  bool has_slow_link_ = false;
};

const char* request_for(Companion::Event event) {
  if (event == Companion::Event::kKillServer) return "kill";
  if (event == Companion::Event::kStutterServer) return "stutter";
  if (event == Companion::Event::kSlowLink) return "slow link";
  return event == Companion::Event::kPauseServer ? "pause" : "restart";
}

Report measure(const MainJobOptions& options, Parent& parent, bool delay_changes,
               const Handover& handover) {
  PoolControls pool{.memory_bytes = [&] { return parent.ask("memory").number("bytes"); },
                    .cause = [&](Companion::Event event) { return parent.ask(request_for(event)); },
                    .recover = [&] { parent.ask("recover"); },
                    .checks_after_crash = true};
  if (delay_changes) {
    pool.set_delay = [&](Duration delay) { parent.ask(fmt::format("{}ns", delay.count())); };
  }
  const Bookkeeping bookkeeping(options.rig.data_bytes, options.value_bytes);
  FarheapStore store;
  Report report = measure_main_job(options, store, bookkeeping, pool);
  parent.ask("end faults");
  if (options.skip_check) return report;
  handover.write(std::as_bytes(bookkeeping.versions()));
  store.flush();
  return Rig::crash(parent, report);
}

Report check_after_crash(const MainJobOptions& options, const Handover& handover) {
  const Bookkeeping bookkeeping(options.rig.data_bytes, options.value_bytes);
  handover.read(std::as_writable_bytes(bookkeeping.versions()));
  const Instant began = Clock::now();
  FarheapStore store;
  const double reattach_ms = to_ms(Clock::now() - began);
  Job job(store, bookkeeping.versions(), options.crew, options.value_bytes, options.size_sigma);
  return check_main_job(job).set("reattach_ms", reattach_ms);
}

}  // namespace

Report main_job_on_farheap(const MainJobOptions& options) {
  std::set<Duration> delays;
  bool slows_a_link = false;
  for (const RunRequest& run : options.runs) {
    delays.insert(run.companion.delay.value_or(options.rig.delay));
    slows_a_link = slows_a_link || run.companion.event == Companion::Event::kSlowLink;
  }
  const Duration delay = delays.empty() ? options.rig.delay : *delays.begin();
  const bool delay_changes = delays.size() > 1 || slows_a_link;
  const Handover handover(options.bookkeeping_bytes());
  PoolKeeper keeper(delay);
  return options.rig.run({
      .measure = [&](Parent& parent) { return measure(options, parent, delay_changes, handover); },
      .answer = std::bind_front(&PoolKeeper::answer, &keeper),
      .check_after_crash = [&] { return check_after_crash(options, handover); },
      .shape_pool =
          [&](cluster::ClusterOptions& pool) {
            pool.injected_delay = delay;
            if (delay_changes) keeper.faults().attach(pool);
          },
      .bookkeeping_bytes = options.bookkeeping_bytes(),
  });
}

}  // namespace farheap::bench
