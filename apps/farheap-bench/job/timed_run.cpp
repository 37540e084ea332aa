#include "job/timed_run.hpp"

#include <sys/prctl.h>
#include <algorithm>
#include <atomic>
#include <future>
#include <memory>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "farheap/task.hpp"
#include "harness/wire_packets.hpp"
#include "job/arrivals.hpp"
#include "job/thread_stalls.hpp"
#include "job/traffic.hpp"

namespace farheap::bench {
namespace {

using std::chrono::seconds;

constexpr Duration kStallGap = std::chrono::milliseconds(250);
constexpr Duration kStallLength = std::chrono::milliseconds(2);
constexpr Duration kOverloadLength = seconds(2);

// What the threads of one run share.
struct Stage {
  Stage(const Crew& crew, const RunPlan& plan, Workers workers)
      : arrivals(Clock::now() + (plan.overloaded_first ? kOverloadLength : Duration{}),
                 plan.accesses_per_s / kKeysPerQuery, plan.bursts),
        crew(crew),
        plan(plan),
        first(arrivals.next()),
        start(first + (plan.overloaded_first ? Duration{} : plan.lead_in)),
        end(plan.event ? Instant::max() : start + plan.length),
        workers(workers) {}

  Arrivals arrivals;
  const Crew& crew;
  const RunPlan& plan;
  const Instant first;
  const Instant start;
  std::atomic<Instant> end;
  const Workers workers;
  std::atomic<bool> given_up{false};
};

class alignas(64) QueryThread {
 public:
  QueryThread(Stage& stage, unsigned index)
      : own_arrivals_(stage.first, stage.plan.accesses_per_s / kKeysPerQuery / stage.crew.threads,
                      stage.plan.bursts),
        stage_(stage),
        arrivals_(stage.workers == Workers::kSleepingTasks ? own_arrivals_ : stage.arrivals),
        random_(scatter(stage.plan.seed) + index) {
    tally_.seconds.reserve((stage.plan.length / seconds(1)) + 1);
    if (open_loop()) gap_ = arrivals_.draw_gap(random_);
  }

  void run() {
    try {
      switch (stage_.workers) {
        case Workers::kPipelines:
          return run_in_line();
        case Workers::kEventLoops:
          return run_in_event_loop();
        case Workers::kTasks:
          return run_in_tasks();
        case Workers::kSleepingTasks:
          return run_in_sleeping_tasks();
        case Workers::kPlainThreads:
          return run_in_turn();
        case Workers::kSleepingThreads:
          return run_between_sleeps();
      }
    } catch (...) {
      stage_.given_up = true;
      throw;
    }
  }
  /// Once the run has been given up, counts the queries that were due and never started.
  void record_backlog(Instant now) {
    while (open_loop() && admit(now)) {
      if (due_ < stage_.start) continue;
      tally_.record(due_ - stage_.start, now - due_);
      ++tally_.unserved;
    }
  }

  const Tally& tally() const { return tally_; }
  std::uint64_t served() const { return served_.load(std::memory_order_relaxed); }
  std::uint64_t late() const { return late_.load(std::memory_order_relaxed); }

 private:
  bool open_loop() const { return stage_.plan.accesses_per_s > 0; }
  bool is_flat_out(Instant now) const {
    return !open_loop() || (stage_.plan.overloaded_first && now < stage_.start);
  }

  // Each start keeps this thread from the visits that others have sent it. So it leaves most of a
  // burst to them, unless they are behind too. See journal/turns.md.
  bool may_start_another(int starts, Instant now) const {
    constexpr int kUsualStartsInTurn = 3;
    constexpr int kMostStartsInTurn = 8;
    constexpr Duration kWaitForEachMore = std::chrono::microseconds(12);
    const int more = starts + 1 - kUsualStartsInTurn;
    return starts < kMostStartsInTurn &&
           (is_flat_out(now) || more <= 0 || now - next_seen_ > more * kWaitForEachMore);
  }

  void run_in_line() {
    const std::unique_ptr<QueryLine> line =
        stage_.plan.open_line([this](const QueryTimes& times) { record(times); });
    if (!line) return run_in_tasks();
    for (Instant now = Clock::now(); !over(now); now = Clock::now()) {
      for (int starts = 0;
           may_start_another(starts, now) && line->in_progress() < stage_.crew.tasks && admit(now);
           ++starts) {
        line->start(random_.next(), {due_, admitted_});
        tally_.most_in_progress = std::max(tally_.most_in_progress, line->in_progress());
      }
      if (!line->poll()) rest();
    }
    line->wait();
  }

  // Like a sleeping thread, it takes the next arrival however far off that is.
  void run_in_event_loop() {
    const std::unique_ptr<QueryLine> line =
        stage_.plan.open_line([this](const QueryTimes& times) { record(times); });
    if (!line) return run_in_tasks();
    while (admit_next()) {
      line->run_until(due_);
      line->start(random_.next(), {due_, Clock::now()});
      tally_.most_in_progress = std::max(tally_.most_in_progress, line->in_progress());
      while (line->in_progress() >= stage_.crew.tasks) line->poll();
    }
    line->wait();
  }

  void run_in_tasks() {
    TaskGroup tasks;
    for (Instant now = Clock::now(); !over(now); now = Clock::now()) {
      if (tasks.running() < stage_.crew.tasks && admit(now)) {
        tasks.spawn([this] { serve({due_, admitted_}); });
        tally_.most_in_progress = std::max(tally_.most_in_progress, tasks.running());
      } else if (!tasks.poll()) {
        rest();
      }
      if (failure_) break;
    }
    tasks.wait();
    if (failure_) std::rethrow_exception(failure_);
  }

  void run_in_sleeping_tasks() {
    TaskGroup tasks;
    for (unsigned i = 0; i < stage_.crew.tasks; ++i) {
      tasks.spawn([this] {
        while (!failure_ && admit_next()) {
          const Instant due = due_;
          sleep_until(due);
          serve({due, Clock::now()});
        }
      });
    }
    tasks.wait();
    if (failure_) std::rethrow_exception(failure_);
  }

  void run_in_turn() {
    for (Instant now = Clock::now(); !over(now); now = Clock::now()) {
      admit(now) ? serve({due_, admitted_}) : rest();
      if (failure_) std::rethrow_exception(failure_);
    }
  }

  // An idle thread takes the next arrival however far off it is, and the kernel wakes it then.
  void run_between_sleeps() {
    pin_thread(stage_.crew.all_cpus);
    ::prctl(PR_SET_TIMERSLACK, 1);
    while (admit_next()) {
      std::this_thread::sleep_until(due_);
      serve({due_, Clock::now()});
      if (failure_) std::rethrow_exception(failure_);
    }
  }

  void rest() const {
    if (stage_.crew.crowded) std::this_thread::yield();
  }

  bool over(Instant now) {
    if (open_loop() && now - next_seen_ > stage_.plan.patience) next_seen_ = arrivals_.next();
    const Instant next = open_loop() ? next_seen_ : now;
    if (now - next > stage_.plan.patience) stage_.given_up = true;
    return (stage_.plan.drains ? next : now) >= stage_.end.load(std::memory_order_relaxed) ||
           stage_.given_up.load(std::memory_order_relaxed);
  }

  // Takes the next query if it is due, and leaves its times for `serve`.
  bool admit(Instant now) {
    due_ = admitted_ = now;
    if (is_flat_out(now)) return true;
    const Instant end = stage_.end.load(std::memory_order_relaxed);
    const std::optional<Instant> due = arrivals_.take(std::min(now, end), gap_, next_seen_);
    if (!due) return false;
    due_ = *due;
    gap_ = arrivals_.draw_gap(random_);
    return true;
  }

  // The same, however far off it is. False once the run is over.
  bool admit_next() {
    const Instant now = Clock::now();
    return !over(now) && admit(is_flat_out(now) ? now : Instant::max());
  }

  void serve(const QueryTimes& times) {
    try {
      stage_.plan.query(random_.next());
    } catch (...) {
      failure_ = std::current_exception();
    }
    record(times);
  }

  void record(const QueryTimes& times) {
    const auto [due, admitted] = times;
    if (open_loop()) arrivals_.expect_to_take();
    const Instant now = Clock::now();
    if (now >= stage_.start) served_.store(served() + 1, std::memory_order_relaxed);
    if (due < stage_.start) return;
    tally_.record(due - stage_.start, now - due);
    if (now - due > kLatencyBudget) late_.store(late() + 1, std::memory_order_relaxed);
    tally_.service.record(now - admitted);
  }

  // For sleeping tasks. From the shared stream, each thread's would take a run of arrivals in a
  // row, and so meet the whole rate in turn.
  Arrivals own_arrivals_;
  Stage& stage_;
  Arrivals& arrivals_;
  Random random_;
  Duration gap_{};
  Instant next_seen_ = arrivals_.next();
  Instant due_;
  Instant admitted_;
  std::exception_ptr failure_;
  std::atomic<std::uint64_t> served_{0};
  std::atomic<std::uint64_t> late_{0};
  Tally tally_;
};

using QueryThreads = std::vector<std::unique_ptr<QueryThread>>;

std::uint64_t total(const QueryThreads& threads, std::uint64_t (QueryThread::*count)() const) {
  std::uint64_t sum = 0;
  for (const auto& thread : threads) sum += std::invoke(count, *thread);
  return sum;
}

// Looks at the run once a second. Returns whether it stopped the run as lost.
bool watch(Stage& stage, const QueryThreads& threads, const std::shared_future<void>& done) {
  // Queries count here by their end and in the verdict by their start, so one more is allowed.
  std::int64_t bad_seconds_left = (stage.plan.length / seconds(20)) + 1;
  std::uint64_t served = 0;
  std::uint64_t late = 0;
  for (Duration elapsed = seconds(1);
       done.wait_until(stage.start + elapsed) == std::future_status::timeout;
       elapsed += seconds(1)) {
    const std::uint64_t served_before = std::exchange(served, total(threads, &QueryThread::served));
    const std::uint64_t late_before = std::exchange(late, total(threads, &QueryThread::late));
    if (stage.plan.progress) stage.plan.progress(elapsed, served * kKeysPerQuery);
    if ((late - late_before) * 100 > served - served_before) --bad_seconds_left;
    if (stage.plan.stops_when_lost && bad_seconds_left < 0) return stage.given_up = true;
  }
  return false;
}

// Returns the longest flush.
Duration flush_each_second(Store& store, Instant next, const std::shared_future<void>& done) {
  Duration longest{};
  while (done.wait_until(next) == std::future_status::timeout) {
    const Instant began = Clock::now();
    store.flush();
    longest = std::max(longest, Clock::now() - began);
    next = began + seconds(1);
  }
  return longest;
}

void run_event(Stage& stage) {
  std::this_thread::sleep_until(stage.start);
  try {
    stage.plan.event();
  } catch (...) {
    stage.given_up = true;
    throw;
  }
  const seconds so_far = std::chrono::ceil<seconds>(Clock::now() - stage.start);
  stage.end = stage.start + std::max<Duration>(stage.plan.length, so_far);
}

StoreCounters since(const StoreCounters& before, const StoreCounters& now) {
  const std::uint64_t budget_bytes = now.heap.budget_bytes;
  return {.misses = now.misses - before.misses,
          .write_backs = now.write_backs - before.write_backs,
          .bytes = now.bytes - before.bytes,
          .hedged_reads = now.hedged_reads - before.hedged_reads,
          .miss_s = now.miss_s - before.miss_s,
          .paced_s = now.paced_s - before.paced_s,
          .heap = now.heap,
          .miss_ratio_at_twice_budget =
              budget_bytes == 0 ? 0 : now.heap.miss_ratio_at(2 * budget_bytes, before.heap)};
}

}  // namespace

RunResult timed_run(Store& store, const Crew& crew, const RunPlan& plan) {
  const bool no_tasks = plan.workers <= Workers::kSleepingTasks && !store.yields();
  Stage stage(crew, plan, no_tasks ? Workers::kPlainThreads : plan.workers);
  const unsigned count = plan.workers == Workers::kSleepingThreads ? crew.sleepers : crew.threads;
  QueryThreads threads;
  threads.reserve(count);
  for (unsigned i = 0; i < count; ++i) {
    threads.push_back(std::make_unique<QueryThread>(stage, i));
  }
  Instant finished;
  const std::shared_future<void> queries = std::async(std::launch::async, [&] {
    run_threads(count, crew.cpus, [&](unsigned i) {
      std::optional<ThreadStalls> stalls;
      if (plan.stalls) stalls.emplace(kStallGap * (i + 1), kStallGap * count, kStallLength);
      threads[i]->run();
    });
    finished = Clock::now();
  });
  std::future<Duration> flushes = std::async(std::launch::async, [&] {
    const Instant first = stage.start - seconds(plan.overloaded_first ? 1 : 0);
    return plan.flush ? flush_each_second(store, first, queries) : Duration{};
  });
  std::future<void> event = std::async(std::launch::async, [&] {
    if (plan.event) run_event(stage);
  });

  queries.wait_until(stage.start);
  const StoreCounters before = store.counters();
  const std::uint64_t packets_before = wire_packets();
  const double cpu_s_before = process_cpu_s();
  const bool lost = watch(stage, threads, queries);
  queries.get();

  RunResult result{.offered_per_s = plan.accesses_per_s,
                   .accesses = total(threads, &QueryThread::served) * kKeysPerQuery,
                   .elapsed = finished - stage.start,
                   .counters = since(before, store.counters()),
                   .packets = wire_packets() - packets_before,
                   .cpu_s = process_cpu_s() - cpu_s_before,
                   .lost = lost};
  for (const auto& thread : threads) {
    thread->record_backlog(finished);
    result.tally.merge(thread->tally());
  }
  result.longest_flush = flushes.get();
  event.get();
  return result;
}

}  // namespace farheap::bench
