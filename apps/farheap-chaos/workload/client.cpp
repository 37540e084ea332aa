#include "workload/client.hpp"

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstdlib>
#include <thread>
#include <vector>

#include "base/clock.hpp"
#include "farheap/task.hpp"
#include "workload/forks.hpp"
#include "workload/spare_handles.hpp"
#include "workload/subject.hpp"

namespace farheap::chaos {
namespace {

using namespace std::chrono_literals;

/// For each container, so that on a slow machine an owner still gets to write before it is killed.
constexpr auto kAuditTime = 700ms;
constexpr unsigned kThreads = 4;
constexpr unsigned kTasksPerThread = 4;
constexpr unsigned kStepsPerBurst = 64;

std::atomic<bool> terminated{false};
std::atomic<int> leave_requests{0};
std::atomic<bool> quietened{false};
std::atomic<bool> asked_to_fork{false};

struct SubjectKind {
  Container container;
  std::unique_ptr<Subject> (*open)(Heap&, Recorder&);
  unsigned weight;
  /// Its calls flush the heap or send their writes at once, which leaves less for a crash to catch
  /// unsaved.
  bool flushes = false;
};
constexpr std::array kSubjectKinds{SubjectKind{Container::kMap, open_map, 16},
                                   SubjectKind{Container::kPointers, open_pointers, 12},
                                   SubjectKind{Container::kOwners, open_owners, 4},
                                   SubjectKind{Container::kVector, open_vector, 4},
                                   SubjectKind{Container::kCache, open_cache, 6},
                                   SubjectKind{Container::kQueues, open_queues, 4},
                                   SubjectKind{Container::kLists, open_lists, 4},
                                   SubjectKind{Container::kFrames, open_frames, 2},
                                   SubjectKind{Container::kFields, open_fields, 4},
                                   SubjectKind{Container::kPiles, open_piles, 4},
                                   SubjectKind{Container::kOrders, open_orders, 2, true},
                                   SubjectKind{Container::kSizes, open_sizes, 4, true},
                                   SubjectKind{Container::kSwings, open_swings, 2, true},
                                   SubjectKind{Container::kLocals, open_locals, 2},
                                   SubjectKind{Container::kGuards, open_guards, 1},
                                   SubjectKind{Container::kExpiries, open_expiries, 2},
                                   SubjectKind{Container::kYoung, open_young, 6},
                                   SubjectKind{Container::kAppends, open_appends, 4},
                                   SubjectKind{Container::kGroups, open_groups, 6, true},
                                   SubjectKind{Container::kTree, open_tree, 6, true},
                                   SubjectKind{Container::kClears, open_clears, 4, true},
                                   SubjectKind{Container::kVisits, open_visits, 4},
                                   SubjectKind{Container::kLinked, open_linked, 4}};

class Client {
 public:
  explicit Client(const ClientOptions& options)
      : options_(options),
        history_(History::path_for(options.folder, options.heap)),
        recorder_(history_, options.owner),
        dice_(options.seed, options.owner) {}

  void run() {
    std::optional<Heap> heap;
    if (!insist(Call::kOpen, [&] { heap = open(); })) return;
    open_subjects(*heap);
    // An audit settles what the last owner left open, so some owners go without.
    if (options_.audit_only || !dice_.one_in(3)) {
      for (const auto& subject : subjects_)
        subject->audit(options_.audit_only ? Instant::max() : Clock::now() + kAuditTime);
    }
    if (!options_.audit_only && !subjects_.empty()) work(*heap);
    const bool leaves = leave_requests != 0;
    if (leaves) leave();
    subjects_.clear();
    if (!leaves) insist(Call::kFlush, [&] { heap->close(); });
  }

 private:
  Heap open() const {
    return Heap::open(options_.heap,
                      {.create = options_.create,
                       .take_over = options_.take_over,
                       .timeout = kClientDeadline,
                       .runtime = Runtime({.budget_bytes = options_.budget_bytes()}),
                       .ask_for_handover = options_.ask_for_handover,
                       .wait_for_owner = options_.ask_for_handover ? kClientDeadline : 0s});
  }

  /// Calls `exit(0)`, or returns to have the heap destroyed.
  void leave() {
    recorder_.act(Call::kTouch, {}, [](Token) {});
    while (leave_requests < 2) std::this_thread::sleep_for(1ms);
    recorder_.begin(Call::kFlush, {});
    // NOLINTNEXTLINE(concurrency-mt-unsafe): the owner's own threads have ended.
    if (dice_.one_in(2)) std::exit(0);
  }

  // Containers that order their writes hold back everything else while a copy lags, which hides
  // what a crash does to unordered writes. So each owner works on a mix of its own, often the map
  // alone.
  void open_subjects(Heap& heap) {
    const bool map_alone = dice_.one_in(3);
    const bool flushing = dice_.one_in(2);
    for (const SubjectKind& kind : kSubjectKinds) {
      if (!options_.only.empty() && options_.only != name_of(kind.container)) continue;
      if (!insist(Call::kOther, [&] { subjects_.push_back(kind.open(heap, recorder_)); })) continue;
      if (weighted_.empty() || (!map_alone && (flushing || !kind.flushes) && !dice_.one_in(3))) {
        weighted_.insert(weighted_.end(), kind.weight, subjects_.back().get());
      }
    }
    if (options_.bulk.bytes == 0 || subjects_.empty()) return;
    insist(Call::kOther, [&] { subjects_.push_back(open_bulk(heap, recorder_, options_.bulk)); });
  }

  /// Repeats a call for as long as its error says that it may work later.
  bool insist(Call call, FunctionRef<void()> body) {
    while (true) {
      const Outcome outcome = recorder_.act(call, {}, [&](Token) { body(); });
      if (outcome != Outcome::kUnavailable && outcome != Outcome::kHeapInUse)
        return outcome == Outcome::kOk;
      std::this_thread::sleep_for(200ms);
    }
  }

  bool running() const { return !terminated && !quietened && !recorder_.fenced(); }

  void work(Heap& heap) {
    for (const auto& subject : subjects_) subject->prepare();
    std::vector<std::jthread> threads;
    threads.reserve(kThreads + subjects_.size() + 1);
    threads.emplace_back([this, &heap] { fork_when_asked(heap); });
    for (unsigned i = 0; i < kThreads; ++i) {
      threads.emplace_back(
          [this, i, seed = dice_.below(UINT32_MAX)] { run_thread(seed, i % 2 == 0); });
    }
    for (const auto& subject : subjects_) {
      threads.emplace_back([this, &subject] {
        subject->watch(Dice(options_.seed, options_.owner), [this] { return running(); });
      });
    }
    // Some owners leave all saving to eviction.
    const std::uint32_t longest_gap_ms = std::array{0U, 100U, 1000U, 4000U}.at(dice_.below(4));
    for (Instant next = Clock::now(); running(); std::this_thread::sleep_for(20ms)) {
      if (dice_.one_in(10))
        recorder_.call(Call::kProbe, {}, [&](Token token) { return probe(heap, token); });
      if (longest_gap_ms == 0 || Clock::now() < next) continue;
      recorder_.act(Call::kFlush, {}, [&](Token) { heap.flush(); });
      next = Clock::now() + 1ms * dice_.below(longest_gap_ms);
    }
    threads.clear();
    if (quietened) touch_until_fenced(heap);
  }

  void fork_when_asked(Heap& heap) {
    for (Dice dice(options_.seed, ~std::uint64_t{options_.owner}); running();
         std::this_thread::sleep_for(20ms)) {
      if (asked_to_fork.exchange(false)) fork_children(heap, recorder_, dice);
    }
  }

  // With no call to the pool, nothing but the takeover itself can tell this owner.
  void touch_until_fenced(Heap& heap) {
    std::optional<SpareHandles> handles;
    if (!insist(Call::kOther, [&] { handles.emplace(heap); })) return;
    Instant end = Clock::now() + kClientDeadline;
    for (unsigned number = 0; !terminated && Clock::now() < end; ++number) {
      recorder_.act(Call::kTouch, {}, [&](Token) { handles->call_locally(number); });
      // Long enough for the successor's open to return.
      if (recorder_.fenced()) end = std::min<Instant>(end, Clock::now() + 1s);
      std::this_thread::sleep_for(100us);
    }
  }

  // Shows the supervisor that saves and misses work, whether or not this owner flushes.
  static Seen probe(Heap& heap, Token token) {
    const Ptr<Token> object = heap.root<Token>("probe");
    object.store(token);
    object.evict();
    return object.load() == token ? kAbsent : kTorn;
  }

  void run_thread(std::uint64_t seed, bool with_tasks) {
    if (!with_tasks) {
      run_steps(Dice(seed, 0), kThreads);
      return;
    }
    TaskGroup tasks;
    for (unsigned i = 0; i < kTasksPerThread; ++i) {
      tasks.spawn([this, seed, i] { run_steps(Dice(seed, i), kThreads * kTasksPerThread); });
    }
    tasks.wait();
  }

  // Bursts start on shared ticks, so that a modest rate still makes threads collide.
  void run_steps(Dice dice, unsigned sharing) {
    const Duration tick = Duration(1s) * kStepsPerBurst * kThreads / options_.steps_per_s;
    while (running()) {
      for (unsigned i = 0; i < kStepsPerBurst * kThreads / sharing && running(); ++i) {
        weighted_[dice.below(weighted_.size())]->step(dice);
      }
      sleep_for(tick - Clock::now().time_since_epoch() % tick);
    }
  }

  const ClientOptions& options_;
  History history_;
  Recorder recorder_;
  Dice dice_;
  std::vector<std::unique_ptr<Subject>> subjects_;
  std::vector<Subject*> weighted_;
};

}  // namespace

std::vector<std::string> container_names() {
  std::vector<std::string> names;
  names.reserve(kSubjectKinds.size());
  for (const SubjectKind& kind : kSubjectKinds) names.emplace_back(name_of(kind.container));
  return names;
}

void run_client(const ClientOptions& options) {
  std::signal(SIGTERM, [](int) { terminated = true; });
  std::signal(kLeaveSignal, [](int) { ++leave_requests, terminated = true; });
  std::signal(kForkSignal, [](int) { asked_to_fork = true; });
  std::signal(kQuietSignal, [](int) { quietened = true; });
  Client(options).run();
}

}  // namespace farheap::chaos
