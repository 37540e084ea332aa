#include "program_sim/run/program.hpp"

#include <absl/strings/match.h>

#include <algorithm>
#include <cstdlib>
#include <thread>
#include <utility>

#include "farheap/hash_map.hpp"
#include "farheap/task.hpp"
#include "program_sim/run/storm.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/interface/pending.hpp"

namespace farheap::sim {
namespace {

using Ballast = HashMap<std::uint64_t, std::string>;
constexpr std::size_t kBallastBytes = 30'000;

}  // namespace

Program::Program(const Plan& plan, ProgramModel& model, Faults& faults)
    : plan_(plan), model_(model), faults_(faults) {}

void Program::persist(const std::string& what, FunctionRef<void()> calls) {
  bool is_done = false;
  const auto unless_in_use = [&] {
    try {
      calls();
      is_done = true;
    } catch (const HeapInUse&) {
      // The last run's packets can come late, and then it seems to answer. And the servers that saw
      // it end may have restarted, while a simulated machine shows nothing.
      options_.replace_silent_owner_after = Milliseconds(0);
    }
  };
  while (!model_.attempt(what, unless_in_use) || !is_done) ProgramModel::rest(50ms);
}

std::unique_ptr<Mix> Program::make_mix(const std::string& name) {
  return Mix::makers().at(name)({model_, *heap_, name, plan_.races});
}

void Program::open(bool reads_all) {
  persist("open", [&] { heap_ = Heap::open("heap", options_); });
  world_.trace("the heap is open");
  for (const std::string& name : plan_.mixes) {
    persist("open " + name, [&] { mixes_.push_back(make_mix(name)); });
    while (!mixes_.back()->try_check_restart(!reads_all && world_.one_in(2)))
      ProgramModel::rest(50ms);
  }
}

void Program::close() {
  mixes_.clear();
  close_heap();
}

void Program::close_heap() {
  const auto close = [&] {
    try {
      heap_->close();
    } catch (const Error& error) {
      // Only the threads that work beside a close can have owners then.
      if (!model_.run.is_closing || !absl::StrContains(error.what(), "were still alive")) throw;
      model_.may_have_leaked = true;
    }
  };
  while (model_.save("close", close) == ProgramModel::Result::kFailed) ProgramModel::rest(50ms);
}

void Program::work(std::uint64_t steps, std::optional<std::uint64_t> crash_at_step) {
  const InLibrary as_model(false);
  options_.runtime = Runtime({.budget_bytes = plan_.budget_bytes});
  steps_left_ = steps;
  crash_at_step_ = crash_at_step;
  if (crash_at_step && plan_.endings.empty() && world_.one_in(6))
    faults_.crash_soon();  // It may be finishing a recovery.
  open(/*reads_all=*/false);
  if (!plan_.endings.empty()) {
    persist("finding the loop", [&] {
      loop_ = &runtime::core_of(heap_->objects()).heap().engine().background().loop();
    });
  }
  if (plan_.fills_pool && world_.one_in(2)) fill_or_empty_pool();
  std::vector<std::thread> threads(plan_.races ? 2 + world_.below(2) : 1 + world_.below(4));
  for (std::thread& thread : threads) thread = std::thread([this] { work_on_thread(); });
  if (plan_.has_storms) threads.emplace_back([this] { raise_storm(); });
  if (crash_at_step && !plan_.endings.empty()) end_beside_threads();
  for (std::thread& thread : threads) thread.join();
  close();  // If the heap has gone, this saves nothing, and yet every call that returned must last.
}

void Program::audit() {
  const InLibrary as_model(false);
  options_.runtime = Runtime({.budget_bytes = plan_.budget_bytes});
  open(/*reads_all=*/true);
  close();
  std::uint64_t freed = 0;
  persist("collect", [&] { freed = Heap::collect("heap", options_, kNoPointersElsewhere); });
  if (freed != 0 && !model_.may_have_leaked)
    model_.fail(fmt::format("{} objects had leaked", freed));
  open(/*reads_all=*/true);
  close();
}

void Program::work_on_thread() {
  if (plan_.races || world_.one_in(2)) return take_steps();
  TaskGroup tasks;
  for (std::uint64_t count = 1 + world_.below(3); count != 0; --count) {
    tasks.spawn([this] { take_steps(); });
  }
  tasks.wait();
}

void Program::take_steps() {
  const InLibrary as_model(false);
  ProgramModel::await([this] { return !is_storm_gathering_; });
  while (steps_left_ != 0) {
    if (--steps_left_ == crash_at_step_ && plan_.endings.empty()) crash();
    if (chance(plan_.fault_odds)) faults_.strike_soon();
    if (chance(plan_.flush_odds)) {
      flush();
    } else if (chance(plan_.pressure_odds) && !std::exchange(is_pressing_, true)) {
      plan_.fills_pool ? fill_or_empty_pool() : press_on_budget();
      is_pressing_ = false;
    } else if (chance(plan_.migration_odds) && !std::exchange(is_migrating_, true)) {
      migrate();
      is_migrating_ = false;
    } else {
      step_in_any_mix();
    }
    if (longest_rest_ != 0us) ProgramModel::rest(world_.up_to(longest_rest_));
    ProgramModel::await([this] { return !is_quiet_; });
  }
}

void Program::step_in_any_mix() {
  ProgramModel::await([this] { return !is_reopening_; });
  ++steps_in_mixes_;
  world_.pick(mixes_)->step();
  --steps_in_mixes_;
}

void Program::raise_storm() {
  const InLibrary as_model(false);
  Storm storm(model_, faults_, *heap_, plan_.budget_bytes);
  const bool has_gathered = storm.try_gather();
  is_storm_gathering_ = false;
  if (has_gathered) storm.rage();
}

// The root keeps its elements, so its history goes on. Calls on the old handles are refused, until
// the mix has been made again with new ones.
void Program::migrate() {
  const std::size_t index = world_.below(mixes_.size());
  model_.migration.begin();
  if (mixes_[index]->try_migrate()) {
    ProgramModel::rest(world_.up_to(1ms));
    is_reopening_ = true;
    ProgramModel::await([this] { return steps_in_mixes_ == 0; });
    const auto reopen = [&] { mixes_[index] = make_mix(plan_.mixes[index]); };
    bool is_open = false;
    while (!(is_open = model_.attempt("open again", reopen)) && !model_.run.is_ending())
      ProgramModel::rest(50ms);
    is_reopening_ = false;
    if (!is_open) return;
  }
  model_.migration.end();
}

void Program::flush() {
  const Moment began = next_moment();
  const bool has_saved =
      model_.save("flush", [&] { heap_->flush(); }) == ProgramModel::Result::kReturned;
  if (has_saved && emptied_at_ < began) model_.full_pool.end_all();
}

// What a flush saves beside a call that is half done must hold by itself.
void Program::crash() {
  if (world_.one_in(2)) return faults_.crash_soon();
  is_quiet_ = true;
  if (world_.one_in(2)) flush();
  is_quiet_ = false;
  if (world_.one_in(4)) {
    model_.next_linger_is_long = true;
  } else {
    faults_.freeze_thread_soon();
  }
  steps_left_ = 1 + world_.below(24);
  const Instant enough = world_.now() + 20ms;
  ProgramModel::await([&] { return steps_left_ == 0 || world_.now() > enough; });
  flush();
  faults_.crash_after(world_.one_in(2) ? 0us : world_.up_to(2ms));
}

void Program::end_beside_threads() {
  ProgramModel::await([this] { return steps_left_ <= crash_at_step_; });
  if (steps_left_ != 0) steps_left_ += 150;
  longest_rest_ = world_.pick<Duration>({100us, 1ms, 5ms});
  const Ending ending = world_.pick(plan_.endings);
  if (world_.one_in(4)) faults_.freeze_thread_soon();
  if (ending == Ending::kExit) exit();
  if (ending == Ending::kHandover) hand_over();
  model_.run.is_closing = true;
  close_heap();
  model_.run.has_let_go = model_.run.has_closed = true;
  steps_left_ = std::min<std::uint64_t>(steps_left_, 20);
}

void Program::exit() {
  world_.trace("the program exits");
  model_.run.is_exiting = true;
  model_.run.exit_began = world_.now();
  model_.run.is_closing = world_.one_in(3);  // As when `main` returns, with the heap on its stack.
  const InLibrary interruptible(true);
  if (model_.run.is_closing) const Heap ended(std::move(*heap_));
  std::exit(EXIT_SUCCESS);  // NOLINT(concurrency-mt-unsafe)
}

// A bare session stands in for the other process, and closes the heap as soon as it has it.
void Program::hand_over() {
  world_.trace("another process asks for the heap");
  model_.run.is_asked_for_heap = true;
  model_.handover.begin();
  std::shared_ptr<client::HeapSession> session;
  persist("asking for the heap", [&] {
    const runtime::Pending<std::shared_ptr<client::HeapSession>> opened;
    client::HeapSession::open(*loop_,
                              {.pool = options_.pool,
                               .heap_name = "heap",
                               .ask_for_handover = true,
                               .wait_for_owner = 1h,
                               .is_keeper = true},
                              opened.callback());
    session = opened.take();
  });
  if (!heap_->is_handed_over()) model_.fail("the heap was taken from an owner that answers");
  world_.trace("the heap is handed over");
  model_.run.has_let_go = true;
  model_.handover.end();
  const runtime::Pending<> closed;
  session->close(closed.callback());
  ProgramModel::await([&] { return closed.ready(); });
}

// More than the budget goes through a temporary, so the evictor runs.
void Program::press_on_budget() {
  world_.trace("a temporary fills the budget");
  model_.attempt("filling the budget", [&] {
    auto ballast = heap_->temporary<Ballast>();
    const std::string value(kBallastBytes, 'b');
    for (std::uint64_t key = 0; key * kBallastBytes < plan_.budget_bytes; ++key) {
      ballast.put(key, value);
    }
    if (ballast.get(0) != value) model_.fail("a temporary lost a value");
  });
}

void Program::fill_or_empty_pool() {
  const bool empties = world_.one_in(3);
  if (!empties) {
    emptied_at_ = UINT64_MAX;
    model_.full_pool.begin();
  }
  const bool has_emptied = model_.attempt("filling the pool", [&] {
    auto ballast = heap_->root<Ballast>("ballast");
    if (empties) return ballast.clear();
    const std::string value(kBallastBytes / 4, 'b');
    for (;;) ballast.put(model_.new_tag(), value);
  });
  if (has_emptied) emptied_at_ = next_moment();
}

}  // namespace farheap::sim
