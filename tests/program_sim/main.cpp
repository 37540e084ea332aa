// farheap-program-sim: runs seeds, each in a process of its own, and prints how to replay any that
// fails.
#include <fmt/core.h>
#include <sched.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <sstream>

#include "base/check.hpp"
#include "base/cpus.hpp"
#include "base/file_descriptor.hpp"
#include "program_sim/mix/mix.hpp"
#include "program_sim/run/seed.hpp"

namespace {

using farheap::sim::Extras;

constexpr const char* kAsChild = "--in-this-process";
constexpr unsigned kStuckAfterSeconds = 300;

struct Flag {
  const char* name;
  bool Extras::* is_set;
  const char* help;
};
constexpr std::array kFlags{
    Flag{"--disks", &Extras::disks, "Give the servers disks, and cut their power"},
    Flag{"--handovers", &Extras::handovers, "End runs with a handover, in place of a crash"},
    Flag{"--closes", &Extras::closes, "Or with a close, beside running threads"},
    Flag{"--exits", &Extras::exits, "Or with an exit, beside running threads"},
    Flag{"--storms", &Extras::storms, "Crowd a dirty budget with threads, beside a silent server"},
    Flag{"--migrations", &Extras::migrations, "Migrate roots beside their calls"}};

std::string flags_of(Extras extras) {
  std::string flags;
  for (const Flag& flag : kFlags) {
    if (extras.*flag.is_set) flags += fmt::format(" {}", flag.name);
  }
  return flags;
}

Extras extras_in(const char* flags) {
  Extras extras;
  for (const Flag& flag : kFlags) extras.*flag.is_set = std::strstr(flags, flag.name) != nullptr;
  return extras;
}

struct Result {
  std::string history;
  std::string failure;  // Empty if it passed.
};

[[noreturn]] void run_here(const char* seed, const char* mix, Extras extras) {
  // It always traces, since to do so moves addresses, and with them the order of hash tables.
  setenv("FARHEAP_SIM_TRACE", "1", 1);  // NOLINT(concurrency-mt-unsafe)
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  farheap::pin_thread({sched_getcpu()});  // Threads take turns fastest on one core.
  alarm(kStuckAfterSeconds);
  farheap::sim::run_seed_and_exit(std::strtoull(seed, nullptr, 10), mix, extras);
}

std::string describe_failure(const std::string& history, int status) {
  if (WIFSIGNALED(status) && WTERMSIG(status) == SIGALRM) {
    return "a thread is stuck, in a loop or a wait that the simulator cannot see";
  }
  for (const char* mark : {"VIOLATION: ", "farheap: internal error", "SUMMARY: "}) {
    const std::size_t at = history.rfind(mark);
    if (at != std::string::npos) return history.substr(at, history.find('\n', at) - at);
  }
  return fmt::format("it ended with wait status {}", status);
}

Result run_in_child(std::uint64_t seed, const std::string& mix, Extras extras) {
  const farheap::FileDescriptor output(memfd_create("history", MFD_CLOEXEC));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (const int to : {STDOUT_FILENO, STDERR_FILENO}) {
    posix_spawn_file_actions_adddup2(&actions, output.get(), to);
  }
  std::array<std::string, 5> words{"/proc/self/exe", kAsChild, std::to_string(seed), mix,
                                   flags_of(extras)};
  std::array<char*, words.size() + 1> arguments{};
  for (std::size_t i = 0; i < words.size(); ++i) arguments[i] = words[i].data();
  pid_t child = 0;
  FARHEAP_CHECK(posix_spawn(&child, arguments[0], &actions, nullptr, arguments.data(), environ) ==
                0);
  posix_spawn_file_actions_destroy(&actions);
  int status = 0;
  FARHEAP_CHECK(waitpid(child, &status, 0) == child);

  std::ostringstream text;
  text << std::ifstream(fmt::format("/proc/self/fd/{}", output.get())).rdbuf();
  Result result{text.str()};
  if (status != 0) result.failure = describe_failure(result.history, status);
  return result;
}

}  // namespace

// NOLINTNEXTLINE(bugprone-exception-escape): an exception is a failed run, with its own message.
int main(int argc, char** argv) {
  if (argc == 5 && std::strcmp(argv[1], kAsChild) == 0)
    run_here(argv[2], argv[3], extras_in(argv[4]));

  std::uint64_t first = 1;
  std::uint64_t count = 1;
  std::uint64_t most_failures = 10;
  std::string mix;
  bool traces = false;
  bool twice = false;
  Extras extras;
  CLI::App app("Runs farheap's runtime and containers over a simulated pool.");
  app.add_option("--seed", first, "The first seed")->capture_default_str();
  app.add_option("--seeds", count, "How many to run")->capture_default_str();
  app.add_option("--most-failures", most_failures, "Stop after this many")->capture_default_str();
  app.add_option("--mix", mix, "Use only this container")
      ->check(CLI::IsMember(&farheap::sim::Mix::makers()));
  for (const Flag& flag : kFlags) app.add_flag(flag.name, extras.*flag.is_set, flag.help);
  app.add_flag("--trace", traces, "Print each call, answer and fault");
  app.add_flag("--twice", twice, "Run each seed again, and fail it if its history differs");
  CLI11_PARSE(app, argc, argv);

  if (personality(ADDR_NO_RANDOMIZE) == -1) {
    fmt::print(stderr, "addresses stay random on this system, so a seed may not replay\n");
  }
  std::uint64_t seed = first;
  std::uint64_t failures = 0;
  for (; seed - first < count && failures < most_failures; ++seed) {
    Result result = run_in_child(seed, mix, extras);
    if (traces) fmt::print("{}", result.history);
    if (twice && run_in_child(seed, mix, extras).history != result.history)
      result.failure = "it does not replay";
    if (result.failure.empty()) continue;
    ++failures;
    fmt::print("seed {0}: {1}\n  replay: farheap-program-sim --trace --seed {0}{2}{3}\n", seed,
               result.failure, mix.empty() ? "" : " --mix " + mix, flags_of(extras));
    std::fflush(stdout);
  }
  fmt::print("{{\"seeds\": {}, \"failed_seeds\": {}}}\n", seed - first, failures);
  return failures == 0 ? 0 : 1;
}
