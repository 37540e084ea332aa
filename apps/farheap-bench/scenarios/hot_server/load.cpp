#include "scenarios/hot_server/load.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <future>
#include <iterator>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "base/spin_lock.hpp"
#include "farheap/errors.hpp"
#include "farheap/task.hpp"
#include "harness/histogram.hpp"
#include "scenarios/hot_server/key_range.hpp"

namespace farheap::bench {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kStackBytes = 64 * kKiB;
constexpr double kLightRequestsPerS = 700;
constexpr std::size_t kMaxBurst = 1000;
constexpr std::size_t kWrittenKeys = 2 * kMaxBurst;
// A sending thread that takes this long over one turn has lost its core, which delays its requests.
constexpr Duration kStall = 100us;
// Requests that are due by the end are started for this long after it. The rest count as this late.
constexpr Duration kGrace = 1s;
constexpr unsigned kSetUpThreads = 16;

struct Period {
  /// The warm-up is part of the first.
  std::size_t phase_of(Instant time) const {
    return static_cast<std::size_t>(std::max(time - timed_from, Duration::zero()) / phase);
  }
  std::size_t second_in_phase(Instant time) const {
    return static_cast<std::size_t>((time - timed_from) % phase / 1s);
  }

  Instant start;
  Instant timed_from;
  Instant end;
  Duration phase;
};

/// One polling thread, and the clients that it sends for.
struct alignas(64) Reader {
  void run(const Period& period, std::uint64_t seed) {
    Random random(seed);
    TaskGroup tasks(kStackBytes);
    Instant due = period.start;
    for (Instant now = Clock::now(), before = now; due < period.end && now < period.end + kGrace;
         before = std::exchange(now, Clock::now())) {
      if (now - before > kStall && before >= period.timed_from && now < period.end)
        stalled += now - before;
      if (now >= due && tasks.running() < most_tasks) {
        next = {&pick_range(random, period.phase_of(due)), due};
        tasks.spawn([this, &period] { request(next, period); });
        due += from_seconds(random.exponential(1 / requests_per_s));
      } else if (!tasks.poll() && Clock::now() < due) {
        cpu_relax();  // Spinning hard would slow a worker that shares the physical core.
      }
    }
    tasks.wait();
    for (const Instant now = Clock::now(); due < period.end;
         due += from_seconds(random.exponential(1 / requests_per_s))) {
      record(due, now, period);
    }
  }

  KeyRange& pick_range(Random& random, std::size_t phase) {
    if (!heavy.empty() && random.below(10) != 0) return heavy[random.below(heavy.size())];
    if (phases[phase].senders.empty()) return ranges[random.below(ranges.size())];
    return ranges[phases[phase].senders[random.below(phases[phase].senders.size())]];
  }

  void record(Instant due, Instant ended, const Period& period) {
    if (due < period.timed_from) return;
    phases[period.phase_of(due)].seconds[period.second_in_phase(due)].record(ended - due);
    latency.record(ended - due);
    unfinished += ended >= period.end ? 1 : 0;
  }

  struct Phase {
    std::vector<std::size_t> senders;  // Indices into `ranges`. Empty if all send.
    std::vector<Histogram> seconds;
  };
  struct Arrival {
    KeyRange* range;
    Instant due;
  };

  void request(Arrival arrival, const Period& period) {
    const KeyRange::Keys keys = arrival.range->next(objects_per_request);
    wrong += arrival.range->read(keys);
    const Instant now = Clock::now();
    record(arrival.due, now, period);
    finished += now >= period.timed_from && now < period.end ? 1 : 0;
    arrival.range->client().forget(keys);
  }

  double requests_per_s = 0;
  std::size_t objects_per_request = 1;
  std::size_t most_tasks = 0;
  std::vector<KeyRange> ranges;
  std::vector<KeyRange> heavy;
  std::vector<Phase> phases;
  Arrival next{};
  Histogram latency;  // Of every request that was due in the timed part.
  std::uint64_t finished = 0;
  std::uint64_t unfinished = 0;
  Duration stalled{};
  std::uint64_t wrong = 0;
};

/// Its clients take turns to write a burst and flush it: each of them once a second, or more often.
struct Writer {
  void run(const Period& period, double writes_per_s) {
    if (ranges.empty() || writes_per_s == 0) return;
    const auto burst =
        std::clamp<std::size_t>(static_cast<std::size_t>(writes_per_s) / ranges.size(), 1,
                                std::min(kMaxBurst, ranges.front().size()));
    TaskGroup tasks(kStackBytes);
    std::vector<Mutex> busy(ranges.size());
    Instant due = period.start;
    for (std::size_t turn = 0; Clock::now() < period.end; turn = (turn + 1) % ranges.size()) {
      sleep_until(due);
      due += from_seconds(static_cast<double>(burst) / writes_per_s);
      busy[turn].lock();
      tasks.spawn([&, turn] {
        const std::lock_guard hold(busy[turn], std::adopt_lock);
        ranges[turn].write(ranges[turn].next(burst));
        const Instant now = Clock::now();
        if (now >= period.timed_from && now < period.end) written += burst;
      });
    }
    tasks.wait();
  }

  std::vector<KeyRange> ranges;
  std::uint64_t written = 0;
};

class Run {
 public:
  Run(const HotLoad& load, const OpenClient& open, const HotServers& servers)
      : load_(load),
        servers_(servers),
        clients_(load.clients + (load.light_client ? 1 : 0)),
        readers_(load.reader_cpus.size()),
        writers_(std::max<std::size_t>(load.background_cpus.size() / 2, 1)) {
    const Instant start = Clock::now();
    in_parallel(clients_.size(),
                [&](std::size_t i) { clients_[i] = open(static_cast<unsigned>(i)); });
    Cpus all = load.reader_cpus;
    all.insert(all.end(), load.background_cpus.begin(), load.background_cpus.end());
    pin_thread(all);
    in_parallel(clients_.size(), [&](std::size_t i) { clients_[i]->turn_over(); });
    const std::size_t firsts = load.moves != 0 ? sort_by_preference() : 0;
    deal_keys();
    for (Reader& reader : readers_) {
      reader.most_tasks = load.tasks;
      reader.phases.assign(load.moves + 1, {{}, std::vector<Histogram>(seconds_in_phase())});
    }
    if (load.moves != 0) plan_phases(firsts);
    for_each_range([](KeyRange& range) {
      range.for_all([&](const KeyRange::Keys& keys) {
        range.write(keys);
        range.client().forget(keys);
      });
    });
    note(fmt::format("{} clients opened and loaded in {:.1f} s", clients_.size(),
                     to_seconds(Clock::now() - start)));
  }

  Report measure() {
    servers_.switch_load(true);
    const Instant start = Clock::now() + 50ms;
    const Instant timed_from = start + from_seconds(load_.warm_up_s);
    const Duration phase = from_seconds(load_.seconds);
    const Period period{start, timed_from, timed_from + (phase * (load_.moves + 1)), phase};
    const double writes_per_s =
        load_.requests_per_s * load_.objects_per_request * load_.writes_per_read;
    auto writing = std::async(std::launch::async, [&] {
      pin_thread(load_.background_cpus);
      run_threads(writers_.size(), {}, [&](unsigned i) {
        writers_[i].run(period, writes_per_s / static_cast<double>(std::min(
                                                   writers_.size(), std::size_t{load_.clients})));
      });
    });
    auto reading = std::async(std::launch::async, [&] {
      run_threads(readers_.size(), load_.reader_cpus,
                  [&](unsigned i) { readers_[i].run(period, i); });
    });
    std::this_thread::sleep_until(period.timed_from);
    servers_.mark();
    std::vector<Report> marks;
    for (Instant end = timed_from + phase; end <= period.end; end += phase) {
      std::this_thread::sleep_until(end);
      marks.push_back(servers_.mark());
    }
    reading.get();
    writing.get();
    servers_.switch_load(false);
    if (load_.moves != 0) return report().merge(report_phases(marks));
    return report().merge(marks.front()).set("second_p99_us", p99_of_each(seconds_of(0)));
  }

 private:
  std::size_t shared_readers() const { return readers_.size() - (load_.light_client ? 1 : 0); }

  void in_parallel(std::size_t count, const std::function<void(std::size_t)>& body) const {
    std::atomic<std::size_t> next{0};
    run_threads(kSetUpThreads, {}, [&](unsigned /*thread*/) {
      for (std::size_t i = next++; i < count; i = next++) body(i);
    });
  }

  void for_each_range(const std::function<void(KeyRange&)>& body) {
    std::vector<KeyRange*> all;
    const auto add = [&](std::vector<KeyRange>& ranges) {
      for (KeyRange& range : ranges) all.push_back(&range);
    };
    for (Reader& reader : readers_) {
      add(reader.ranges);
      add(reader.heavy);
    }
    for (Writer& writer : writers_) add(writer.ranges);
    in_parallel(all.size(), [&](std::size_t i) { body(*all[i]); });
  }

  // With fewer clients than threads, several threads send for one client.
  void deal_keys() {
    const std::size_t threads = shared_readers();
    const std::size_t seats = std::max<std::size_t>(load_.clients, threads);
    const std::size_t keys = std::max<std::size_t>(
        load_.data_bytes / 256 / seats, std::size_t{2} * load_.tasks * load_.objects_per_request);
    std::uint64_t number = 0;
    for (std::size_t seat = 0; seat < seats; ++seat) {
      Reader& reader = readers_[seat % threads];
      reader.ranges.emplace_back(*clients_[seat % load_.clients], ++number, keys);
      if (seat >= threads) continue;
      reader.requests_per_s = load_.requests_per_s / static_cast<double>(threads);
      reader.objects_per_request = load_.objects_per_request;
      if (load_.heavy_clients == 0) continue;
      reader.heavy.emplace_back(*clients_[seat % load_.heavy_clients], ++number, keys);
    }
    for (std::size_t client = 0; client < load_.clients; ++client) {
      writers_[client % writers_.size()].ranges.emplace_back(*clients_[client], ++number,
                                                             std::min(keys / 4 + 1, kWrittenKeys));
    }
    if (!load_.light_client) return;
    readers_.back().ranges.emplace_back(*clients_.back(), ++number, keys);
    readers_.back().requests_per_s = kLightRequestsPerS;
  }

  /// Returns how many prefer the first server.
  std::size_t sort_by_preference() {
    std::vector<std::unique_ptr<HotClient>> firsts;
    std::vector<std::unique_ptr<HotClient>> seconds;
    for (unsigned i = 0; i < clients_.size(); ++i) {
      (servers_.is_first_preferred(i) ? firsts : seconds).push_back(std::move(clients_[i]));
    }
    const std::size_t count = firsts.size();
    note(fmt::format("{} clients prefer one server, and {} the other", count, seconds.size()));
    clients_ = std::move(firsts);
    std::ranges::move(seconds, std::back_inserter(clients_));
    return count;
  }

  void plan_phases(std::size_t firsts) {
    for (std::size_t thread = 0; thread < readers_.size(); ++thread) {
      Reader& reader = readers_[thread];
      std::array<std::vector<std::size_t>, 2> by_server;
      for (std::size_t i = 0; i < reader.ranges.size(); ++i) {
        by_server[(i * readers_.size()) + thread < firsts ? 0 : 1].push_back(i);
      }
      const std::size_t half = std::min(by_server[0].size(), by_server[1].size()) / 2;
      if (half == 0) throw InvalidArgument("--moves needs more --clients for so many --cores");
      std::vector<std::size_t> even;
      for (std::size_t i = 0; i < 2 * half; ++i) even.push_back(by_server[i % 2][i / 2]);
      for (unsigned phase = 0; phase <= load_.moves; ++phase) {
        reader.phases[phase].senders = phase == 0 ? even : by_server[(phase - 1) % 2];
      }
    }
  }

  std::size_t seconds_in_phase() const {
    return static_cast<std::size_t>(std::ceil(load_.seconds));
  }

  std::vector<Histogram> seconds_of(std::size_t phase) const {
    std::vector<Histogram> seconds(seconds_in_phase());
    for (std::size_t second = 0; second < seconds.size(); ++second) {
      for (std::size_t i = 0; i < shared_readers(); ++i) {
        seconds[second].merge(readers_[i].phases[phase].seconds[second]);
      }
    }
    return seconds;
  }

  static std::vector<double> p99_of_each(const std::vector<Histogram>& seconds) {
    std::vector<double> p99s_us;
    std::ranges::transform(seconds, std::back_inserter(p99s_us),
                           [](const Histogram& second) { return second.quantile_us(0.99); });
    return p99s_us;
  }

  // A phase's first second is left for the clients to notice.
  Report report_phases(std::vector<Report> phases) const {
    double worst_p99_us = 0;
    double worst_second_us = 0;
    for (std::size_t phase = 0; phase < phases.size(); ++phase) {
      const std::vector<Histogram> seconds = seconds_of(phase);
      Histogram settled;
      for (const Histogram& second : std::span(seconds).subspan(1)) {
        settled.merge(second);
        if (phase != 0) worst_second_us = std::max(worst_second_us, second.quantile_us(0.99));
      }
      phases[phase].merge(settled.report()).set("second_p99_us", p99_of_each(seconds));
      if (phase != 0) worst_p99_us = std::max(worst_p99_us, settled.quantile_us(0.99));
    }
    return Report()
        .set("phases", phases)
        .set("ratio_to_even", worst_p99_us / phases.front().number("p99_us"))
        .set("worst_second_p99_us", worst_second_us);
  }

  Report report() {
    const double seconds = load_.seconds * (load_.moves + 1);
    std::atomic<std::uint64_t> wrong{0};
    for_each_range([&](KeyRange& range) {
      range.for_all([&](const KeyRange::Keys& keys) {
        range.client().forget(keys);
        wrong += range.read(keys);
      });
    });
    Histogram latency;
    std::uint64_t written = 0;
    std::uint64_t finished = 0;
    std::uint64_t unfinished = 0;
    for (std::size_t i = 0; i < shared_readers(); ++i) {
      latency.merge(readers_[i].latency);
      finished += readers_[i].finished;
      unfinished += readers_[i].unfinished;
    }
    Duration stalled{};
    for (const Reader& reader : readers_) {
      wrong += reader.wrong;
      stalled += reader.stalled;
    }
    for (const Writer& writer : writers_) written += writer.written;

    Report report;
    report.set("clients", load_.clients)
        .set("offered_per_s", load_.requests_per_s)
        .set("requests_per_s", static_cast<double>(finished) / seconds)
        .set("unfinished_requests", unfinished)
        .set("writes_per_s", static_cast<double>(written) / seconds)
        .merge(latency.report())
        .set("senders_stalled",
             to_seconds(stalled) / seconds / static_cast<double>(readers_.size()))
        .set("wrong", wrong.load());
    if (load_.light_client) report.set("light_client", readers_.back().latency.report());
    return report;
  }

  const HotLoad& load_;
  const HotServers& servers_;
  std::vector<std::unique_ptr<HotClient>> clients_;
  std::vector<Reader> readers_;
  std::vector<Writer> writers_;
};

}  // namespace

Report run_hot_load(const HotLoad& load, const OpenClient& open, const HotServers& servers) {
  pin_thread(load.background_cpus);
  return Run(load, open, servers).measure();
}

}  // namespace farheap::bench
