#include "workload/forks.hpp"

#include <absl/base/config.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <optional>
#include <thread>

#include "base/system_error.hpp"
#include "farheap/errors.hpp"
#include "farheap/task.hpp"
#include "workload/client.hpp"
#include "workload/spare_handles.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

constexpr unsigned kChildren = 12;
constexpr unsigned kChildLimitS = 40;
constexpr std::chrono::seconds kLingering{2};

// Returns in the parent only. An exception that `body` throws fails the child.
pid_t start_child(FunctionRef<void()> body) {
  const pid_t child = ::fork();
  if (child < 0) throw_errno("cannot fork");
  if (child > 0) return child;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::alarm(kChildLimitS);
  int status = 0;
  try {
    body();
  } catch (const std::exception& error) {
    fmt::print(stderr, "a forked child: {}\n", error.what());
    status = 1;
  }
#if defined(ABSL_HAVE_ADDRESS_SANITIZER) || defined(ABSL_HAVE_THREAD_SANITIZER)
  ::_exit(status);  // What the parent's other threads held would count as leaked.
#endif
  std::exit(status);  // NOLINT(concurrency-mt-unsafe)
}

int wait_for_child(pid_t child) {
  int status = 0;
  TEMP_FAILURE_RETRY(::waitpid(child, &status, 0));
  return WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
}

// It goes on after a call that was not refused, so that the parent's history shows the harm too.
void use_inherited_handles(SpareHandles& handles) {
  constexpr std::uint64_t kCalls = 70;
  std::uint64_t refused = 0;
  for (std::uint64_t number = 0; number < kCalls; ++number) {
    try {
      number % 2 == 0 ? handles.call_pool(number / 2) : handles.call_locally(number / 2);
    } catch (const Forked&) {
      ++refused;
    }
  }
  if (refused != kCalls)
    throw Error(fmt::format("only {} of {} calls on inherited handles threw", refused, kCalls));
}

void use_own_heap([[maybe_unused]] const std::string& name) try {
#ifndef ABSL_HAVE_THREAD_SANITIZER  // It does not let a child start a thread.
  constexpr std::uint32_t kKeys = 50;
  Heap heap = Heap::open(name, {.take_over = true,
                                .timeout = kClientDeadline,
                                .runtime = Runtime({.budget_bytes = kClientBudgetBytes})});
  auto map = heap.root<HashMap<std::uint32_t, std::string>>("map");
  for (std::uint32_t index = 0; index < kKeys; ++index) map.put(index, make_value({}, index + 1));
  heap.flush();
  for (std::uint32_t index = 0; index < kKeys; ++index) {
    map.ref(index).evict();
    if (map.get(index) != make_value({}, index + 1)) throw Error("its own heap gave a wrong value");
  }
  heap.destroy();
#endif
} catch (const Unavailable&) {     // NOLINT(bugprone-empty-catch): the pool's faults explain these.
} catch (const OutcomeUnknown&) {  // NOLINT(bugprone-empty-catch)
} catch (const PoolFull&) {        // NOLINT(bugprone-empty-catch)
}

int run_child(Heap& heap, std::optional<SpareHandles>& handles, Owner owner, Dice& dice) {
  const std::uint32_t roll = dice.below(5);
  const std::string own_name = fmt::format("{}-child-{}", heap.name(), owner);
  return wait_for_child(start_child([&] {
    if (roll == 0) {
      ::execlp("true", "true", nullptr);
      throw_errno("cannot exec");
    }
    if (roll == 1) return;
    if (roll != 2) use_inherited_handles(*handles);
    if (roll != 3) use_own_heap(own_name);
    // As a return from `main` would.
    handles.reset();
    const Heap destroyed = std::move(heap);
  }));
}

}  // namespace

void fork_children(Heap& heap, Recorder& recorder, Dice& dice) {
  pid_t lingerer = 0;
  recorder.call(Call::kFork, {}, [&](Token) -> Seen {
    std::optional<SpareHandles> handles(std::in_place, heap);
    int status = 0;
    for (unsigned child = 0; child < kChildren && status == 0; ++child) {
      const auto run = [&] { status = run_child(heap, handles, recorder.owner(), dice); };
      TaskGroup tasks;
      dice.one_in(3) ? tasks.spawn(run) : run();
      tasks.wait();
    }
    lingerer = start_child([] {
      ::prctl(PR_SET_PDEATHSIG, 0);
      std::this_thread::sleep_for(kLingering);
    });
    return status;
  });
  if (lingerer != 0) wait_for_child(lingerer);
}

}  // namespace farheap::chaos
