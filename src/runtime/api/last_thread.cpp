// A process whose first thread calls `pthread_exit` exits with its last thread. The background
// threads would prevent that, so a watcher then calls `exit` once only they are left.
#include <pthread.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <system_error>
#include <thread>

#include "base/check.hpp"
#include "base/plain_text.hpp"
#include "base/uncancellable.hpp"
#include "runtime/api/last_thread.hpp"
#include "runtime/api/page_server.hpp"
#include "runtime/background.hpp"

namespace farheap::runtime {
namespace {

constinit pthread_key_t first_thread_key{};

// The kernel counts the first thread even after it has ended.
bool is_only_the_watcher_left() {
  constexpr int kFirstAndWatcher = 2;
  const Background::Census before = Background::census();
  const Background::Census serving = PageServer::census();
  std::istringstream status = plain_stream(read_text("/proc/self/status"));
  bool has_first_ended = false;
  int threads = 0;
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("State:\tZ")) has_first_ended = true;
    if (line.starts_with("Threads:\t")) plain_stream(line.substr(line.find('\t'))) >> threads;
  }
  return has_first_ended && Background::census() == before && PageServer::census() == serving &&
         threads == kFirstAndWatcher + before.running() + serving.running();
}

void exit_after_others(sigset_t programs_mask) {
  const Uncancellable uncancellable;
  while (!is_only_the_watcher_left()) std::this_thread::sleep_for(std::chrono::milliseconds(50));
  pthread_sigmask(SIG_SETMASK, &programs_mask, nullptr);
  std::exit(EXIT_SUCCESS);  // NOLINT(concurrency-mt-unsafe)
}

void on_first_thread_ended(void* /*value*/) {
  const Uncancellable uncancellable;
  if (access("/proc/self/status", R_OK) != 0) return;
  sigset_t all;
  sigset_t programs_mask;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &programs_mask);
  try {
    std::thread(exit_after_others, programs_mask).detach();
  } catch (const std::system_error& error) {
    std::fprintf(stderr, "farheap: the process must call exit() to end: %s\n", error.what());
  }
}

void mark_first_thread() {
  if (gettid() == getpid()) pthread_setspecific(first_thread_key, &first_thread_key);
}

}  // namespace

void exit_with_last_thread() {
  FARHEAP_CHECK(pthread_key_create(&first_thread_key, on_first_thread_ended) == 0);
  FARHEAP_CHECK(pthread_atfork(nullptr, nullptr, mark_first_thread) == 0);
  mark_first_thread();
}

}  // namespace farheap::runtime
