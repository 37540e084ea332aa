// `farheap-bench hot-server-thin`: a hot server's own share of a read's time. Meanwhile as many
// other senders put the same load on bare sockets that only echo, on cores of their own.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include <deque>
#include <future>
#include <string>
#include <vector>

#include "base/units.hpp"
#include "cluster/local_cluster.hpp"
#include "farheap/errors.hpp"
#include "harness/child_process.hpp"
#include "harness/scenario.hpp"
#include "scenarios/hot_server/bare_sockets.hpp"
#include "scenarios/hot_server/thin_heaps.hpp"

namespace farheap::bench {
namespace {

class HotServerThin : public Scenario {
  void declare(Flags& flags) override {
    flags.add("--clients", clients_, "Clients, each with its own heap, session and socket");
    flags.add("--rate", rate_list_, "Requests a second for each worker, or a list of those");
    flags.add("--writes", writes_per_read_, "Objects written for each one asked for");
    flags.add("--workers", workers_, "The hot server's worker cores, and the echo's");
    flags.add("--cores", senders_, "Cores that send to the server, and as many to the echo");
    flags.add("--keys", keys_, "Objects of 256 B in each heap");
    flags.add("--warm-up", warm_up_s_, "Seconds before each run's timed ones");
    flags.add("--seconds", seconds_, "Seconds that are timed");
  }

  Report run() override {
    check_flags();
    rlimit files{};
    ::getrlimit(RLIMIT_NOFILE, &files);
    files.rlim_cur = files.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &files);
    plan_ = CpuPlan::share_out(2 * senders_, 2 * workers_);
    const auto half = static_cast<std::ptrdiff_t>((plan_.servers.size() + 1) / 2);
    EchoServer echo(workers_, /*times_requests=*/false);
    ChildProcess child([&](Parent& /*parent*/) { return measure(echo); });
    // A heap reads from one server, and the roomier one is always chosen.
    const std::uint64_t room_bytes = std::uint64_t{clients_} * ((keys_ * kKiB) + (4 * kMiB));
    const Cpus hot_cpus(plan_.servers.begin(), plan_.servers.begin() + half);
    const cluster::LocalCluster pool(
        cluster::ClusterOptions{.uneven_servers = {{8 * room_bytes, workers_, hot_cpus, {}, {}},
                                                   {room_bytes, 1, plan_.control, {}, {}}},
                                .control_cpus = plan_.control,
                                .coordinator_flags = {"--read-width=1", "--rebalance=false"}});
    pin_process(plan_.control);
    echo.start(Cpus(plan_.servers.end() - half, plan_.servers.end()));
    return child.run(pool.client_environment()).set("clients", clients_).set("workers", workers_);
  }

  void check_flags() {
    for (const absl::string_view text : absl::StrSplit(rate_list_, ',')) {
      if (!absl::SimpleAtod(text, &rates_.emplace_back()) || rates_.back() <= 0)
        throw InvalidArgument("--rate is a list of positive numbers, such as 55e3,80e3");
    }
    if (workers_ < 2 || senders_ == 0 || clients_ < senders_ * workers_ || keys_ == 0 ||
        seconds_ <= 0 || warm_up_s_ < 0 || writes_per_read_ < 0) {
      throw InvalidArgument(
          "--workers must be at least 2, --clients at least that times --cores, and the other "
          "numbers positive");
    }
  }

  Report measure(const EchoServer& echo) const {
    pin_thread(plan_.control);
    ThinHeaps heaps(clients_, keys_);
    std::deque<ThinLine> lines;
    // The server's senders, and then the echo's.
    std::vector<std::vector<ThinLine*>> lines_of(std::size_t{2} * senders_);
    for (unsigned client = 0; client < clients_; ++client) {
      const unsigned sender = client % senders_;
      const unsigned worker = client / senders_ % workers_;
      lines_of[sender].push_back(&lines.emplace_back(heaps.open_line(client, worker)));
      lines_of[senders_ + sender].push_back(&lines.emplace_back(echo.endpoint(worker)));
    }
    note(fmt::format("loaded {} heaps", clients_));
    std::vector<Report> runs;
    double wrong = 0;
    for (const double rate : rates_) {
      runs.push_back(run_at(rate, heaps, lines_of));
      wrong += runs.back().number("wrong");
    }
    Report report = runs.back();
    if (runs.size() > 1) report.set("runs", runs);
    return report.set("wrong", wrong);
  }

  Report run_at(double rate, ThinHeaps& heaps,
                const std::vector<std::vector<ThinLine*>>& lines_of) const {
    ThinPlan plan{rate * workers_ / senders_, keys_, Clock::now()};
    plan.timed_from = plan.start + from_seconds(warm_up_s_);
    plan.end = plan.timed_from + from_seconds(seconds_);
    std::vector<ThinTimes> times(lines_of.size());
    auto sending = std::async(std::launch::async, [&] {
      run_threads(2 * senders_, plan_.process,
                  [&](unsigned i) { times[i] = ThinSender(lines_of[i], plan).run(i); });
    });
    heaps.write_until(plan.end, rate * workers_ * writes_per_read_);
    sending.get();
    std::vector<ThinTimes> both(2);
    for (std::size_t i = 0; i < times.size(); ++i) both[i / senders_].merge(times[i]);
    const ThinTimes& server = both[0];
    const ThinTimes& echo = both[1];
    note(fmt::format("{:.0f} a second for each worker: {}. The echo: {}.", rate, summary(server),
                     summary(echo)));
    const auto to_echo = [&](double share) {
      return server.all.quantile_us(share) / echo.all.quantile_us(share);
    };
    return report_on(server)
        .set("offered_per_worker_per_s", rate)
        .set("echo", report_on(echo))
        .set("p50_to_echo", to_echo(0.5))
        .set("p99_to_echo", to_echo(0.99))
        .set("slot_p99_to_echo", server.slot_p99_us() / echo.slot_p99_us())
        .set("wrong", server.wrong);
  }

  Report report_on(const ThinTimes& times) const {
    return times.all.report()
        .set("slot_p99_us", times.slot_p99_us())
        .set("sent_per_worker_per_s", static_cast<double>(times.all.count()) / seconds_ / workers_)
        .set("lost", times.lost);
  }

  static std::string summary(const ThinTimes& times) {
    return fmt::format("p50 {:.1f}, p90 {:.0f}, p99 {:.0f}, a slot's p99 {:.0f} us, {} lost",
                       times.all.quantile_us(0.5), times.all.quantile_us(0.9),
                       times.all.quantile_us(0.99), times.slot_p99_us(), times.lost);
  }

  unsigned clients_ = 1000;
  std::string rate_list_ = "55e3,80e3";
  double writes_per_read_ = 0.1;
  unsigned workers_ = 2;
  unsigned senders_ = 3;
  std::uint64_t keys_ = 2000;
  double warm_up_s_ = 1;
  double seconds_ = 20;
  std::vector<double> rates_;
  CpuPlan plan_;
};

const Registered<HotServerThin> kHotServerThin("hot-server-thin",
                                               "Times a hot server alone, beside a bare echo");

}  // namespace
}  // namespace farheap::bench
