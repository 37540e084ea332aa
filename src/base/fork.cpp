#include "base/fork.hpp"

#include <pthread.h>

#include "base/check.hpp"

namespace farheap {
namespace {

// It prefers readers, which is what lets them nest.
pthread_rwlock_t fork_lock = PTHREAD_RWLOCK_INITIALIZER;

constinit NoFork::Hooks fork_hooks;

void unlock_forks() { pthread_rwlock_unlock(&fork_lock); }

}  // namespace

constinit std::atomic<std::uint32_t> ProcessMark::process_depth{0};

NoFork::NoFork() { pthread_rwlock_rdlock(&fork_lock); }

NoFork::~NoFork() { unlock_forks(); }

void NoFork::set_hooks(Hooks hooks) { fork_hooks = hooks; }

void NoFork::watch_forks() {
  const auto before = [] {
    pthread_rwlock_wrlock(&fork_lock);
    fork_hooks.before();
  };
  const auto in_parent = [] {
    fork_hooks.in_parent();
    unlock_forks();
  };
  const auto in_child = [] {
    ++ProcessMark::process_depth;
    // The lock names the parent's thread as its holder, and may count waiters that are not here.
    unlock_forks();
    pthread_rwlock_init(&fork_lock, nullptr);
    fork_hooks.in_child();
  };
  FARHEAP_CHECK(pthread_atfork(before, in_parent, in_child) == 0);
}

}  // namespace farheap
