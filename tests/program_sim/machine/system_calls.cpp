// Every way in which a thread can wait, start another, or learn the time or a random number.
//
// CMakeLists.txt has the linker send each symbol that is named here to its wrapper. A thread that
// is not simulated gets the real call. If the library comes to wait in some way that is not here,
// the seed ends as stuck.
#include <cxxabi.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <condition_variable>
#include <cstring>
#include <mutex>
#include <span>
#include <thread>

#include "program_sim/machine/machine.hpp"

// NOLINTBEGIN(*-reserved-identifier,*-macro-parentheses,*-identifier-naming,*-int-to-ptr)
#define WRAPS(symbol, Result, parameters)       \
  extern "C" Result __real_##symbol parameters; \
  extern "C" Result __wrap_##symbol parameters

namespace farheap::sim {
namespace {

bool is_simulated() { return Threads::self() != nullptr; }
Threads& threads() { return Machine::get().threads; }
World& the_world() { return Machine::get().world; }

Duration duration_of(const timespec& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}
void add_shields(int count) {
  if (is_simulated()) Threads::self()->shields += count;
}
void maybe_interrupt_library() {
  if (is_simulated() && Threads::self()->is_in_library) threads().maybe_interrupt();
}
int poll_host(int epoll, epoll_event* events, Instant deadline) {
  events[0] = {};  // As the loop's wake event looks.
  return Machine::get().host()->poll(epoll, deadline) ? 1 : 0;
}

}  // namespace

// Time: `steady_clock::now` and `system_clock::now`.

WRAPS(_ZNSt6chrono3_V212steady_clock3nowEv, std::int64_t, ()) {
  if (!is_simulated()) return __real__ZNSt6chrono3_V212steady_clock3nowEv();
  return threads().read_clock().time_since_epoch().count();
}
WRAPS(_ZNSt6chrono3_V212system_clock3nowEv, std::int64_t, ()) {
  if (!is_simulated()) return __real__ZNSt6chrono3_V212system_clock3nowEv();
  constexpr Duration kBoot = std::chrono::years(55);
  return (kBoot + threads().read_clock().time_since_epoch()).count();
}
WRAPS(nanosleep, int, (const timespec* time, timespec* left)) {
  if (!is_simulated()) return __real_nanosleep(time, left);
  const Shield shield;
  threads().sleep(duration_of(*time) + the_world().up_to(60us));
  return 0;
}
WRAPS(sched_yield, int, ()) {
  if (!is_simulated()) return __real_sched_yield();
  const Shield shield;
  threads().sleep(the_world().up_to(100us));
  return 0;
}

// Chance, and what differs between machines. The second is `random_device::_M_getval`.

WRAPS(getentropy, int, (void* buffer, std::size_t size)) {
  if (!is_simulated()) return __real_getentropy(buffer, size);
  const Shield shield;
  for (char& byte : std::span(static_cast<char*>(buffer), size)) {
    byte = static_cast<char>(the_world().below(256));
  }
  return 0;
}
WRAPS(_ZNSt13random_device9_M_getvalEv, unsigned, (void* device)) {
  if (!is_simulated()) return __real__ZNSt13random_device9_M_getvalEv(device);
  const Shield shield;
  return static_cast<unsigned>(the_world().id() >> 1);
}
WRAPS(sched_getcpu, int, ()) {
  if (!is_simulated()) return __real_sched_getcpu();
  return static_cast<int>(Threads::self()->number % Machine::get().cores);
}
WRAPS(getpid, pid_t, ()) { return is_simulated() ? 1 : __real_getpid(); }
WRAPS(gethostname, int, (char* name, std::size_t size)) {
  if (!is_simulated()) return __real_gethostname(name, size);
  *name = '\0';
  return 0;
}

// Threads. The last three are `thread::_M_start_thread`, `join` and `detach`, whose object is the
// handle.

WRAPS(pthread_atfork, int, (void (*prepare)(), void (*parent)(), void (*child)())) {
  if (child != nullptr) Machine::add_child_handler(child);
  return __real_pthread_atfork(prepare, parent, child);
}
WRAPS(pthread_create, int,
      (pthread_t * handle, const pthread_attr_t* attributes, void* (*body)(void*),
       void* argument)) {
  if (!is_simulated()) return __real_pthread_create(handle, attributes, body, argument);
  *handle = threads().spawn([=] { body(argument); }).handle;
  return 0;
}
// Signals belong to breakpoints.cpp.
WRAPS(pthread_sigmask, int, (int, const sigset_t*, sigset_t*)) { return 0; }
WRAPS(pthread_join, int, (pthread_t handle, void** result)) {
  if (!is_simulated()) return __real_pthread_join(handle, result);
  threads().join(handle);
  return 0;
}
WRAPS(_ZNSt6thread15_M_start_threadESt10unique_ptrINS_6_StateESt14default_deleteIS1_EEPFvvE, void,
      (pthread_t * handle, std::thread::_State_ptr* state)) {
  if (Machine::get().is_starting_a_server) return (*state)->_M_run();
  *handle = threads()
                .spawn([body = state->release()] { std::thread::_State_ptr(body)->_M_run(); })
                .handle;
}
WRAPS(_ZNSt6thread4joinEv, void, (pthread_t * handle)) {
  if (!Machine::get().is_starting_a_server) threads().join(*handle);
  *handle = {};
}
WRAPS(_ZNSt6thread6detachEv, void, (pthread_t * handle)) { *handle = {}; }

// The end of a process.

WRAPS(on_exit, int, (Machine::ExitHandler handler, void* argument)) {
  if (is_simulated()) return Machine::get().try_add_exit_handler(handler) ? 0 : -1;
  Machine::first_exit_handler = handler;
  return __real_on_exit(handler, argument);
}
WRAPS(exit, void, (int status)) {
  if (is_simulated()) Machine::get().exit(status);
  __real_exit(status);
}

// Locks, and the `wait`, `notify_one` and `notify_all` of `condition_variable`.

WRAPS(pthread_mutex_lock, int, (pthread_mutex_t * mutex)) {
  if (!is_simulated()) return __real_pthread_mutex_lock(mutex);
  maybe_interrupt_library();
  const Shield shield;
  while (pthread_mutex_trylock(mutex) != 0) threads().wait(mutex);
  return 0;
}
WRAPS(pthread_mutex_unlock, int, (pthread_mutex_t * mutex)) {
  const int result = __real_pthread_mutex_unlock(mutex);
  if (is_simulated()) threads().wake(mutex);
  maybe_interrupt_library();
  return result;
}
namespace {
void await_condition(const void* condition, pthread_mutex_t* mutex, Instant deadline) {
  const Shield shield;
  __wrap_pthread_mutex_unlock(mutex);
  threads().wait(condition, deadline);
  __wrap_pthread_mutex_lock(mutex);
}
}  // namespace
WRAPS(pthread_cond_clockwait, int,
      (pthread_cond_t * condition, pthread_mutex_t* mutex, clockid_t, const timespec* time)) {
  const Instant deadline(duration_of(*time));
  await_condition(condition, mutex, deadline);
  return the_world().now() >= deadline ? ETIMEDOUT : 0;
}
WRAPS(_ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE, void,
      (void* condition, std::unique_lock<std::mutex>* lock)) {
  await_condition(condition, lock->mutex()->native_handle(), Instant::max());
}
WRAPS(_ZNSt18condition_variable10notify_oneEv, void, (void* condition)) {
  if (is_simulated()) threads().wake(condition);
}
WRAPS(_ZNSt18condition_variable10notify_allEv, void, (void* condition)) {
  if (is_simulated()) threads().wake(condition);
}
// For `atomic::wait`, which has no deadline.
WRAPS(syscall, long, (long number, long a, long b, long c, long d, long e, long f)) {
  if (!is_simulated() || number != SYS_futex) return __real_syscall(number, a, b, c, d, e, f);
  const Shield shield;
  const auto* word = reinterpret_cast<const std::atomic<int>*>(a);
  if ((b & FUTEX_CMD_MASK) == FUTEX_WAKE) {
    threads().wake(word);
  } else if (word->load() == static_cast<int>(c)) {
    threads().wait(word);
  }
  return 0;
}

// Sections that others would wait for unseen: a `NoFork`, a `call_once` and a static's first use.

WRAPS(pthread_rwlock_rdlock, int, (pthread_rwlock_t * lock)) {
  add_shields(1);
  return __real_pthread_rwlock_rdlock(lock);
}
WRAPS(pthread_rwlock_wrlock, int, (pthread_rwlock_t * lock)) {
  add_shields(1);
  return __real_pthread_rwlock_wrlock(lock);
}
WRAPS(pthread_rwlock_unlock, int, (pthread_rwlock_t * lock)) {
  const int result = __real_pthread_rwlock_unlock(lock);
  add_shields(-1);
  return result;
}
WRAPS(pthread_once, int, (pthread_once_t * once, void (*body)())) {
  const Shield shield;
  return __real_pthread_once(once, body);
}
WRAPS(__cxa_guard_acquire, int, (void* guard)) {
  const Shield shield;
  const int is_first = __real___cxa_guard_acquire(guard);
  add_shields(is_first);
  return is_first;
}
WRAPS(__cxa_guard_release, void, (void* guard)) {
  __real___cxa_guard_release(guard);
  add_shields(-1);
}
WRAPS(__cxa_guard_abort, void, (void* guard)) {
  __real___cxa_guard_abort(guard);
  add_shields(-1);
}

// Event loops.

WRAPS(epoll_ctl, int, (int epoll, int, int descriptor, epoll_event*)) {
  const Shield shield;
  Machine::get().host()->add_to_epoll(epoll, descriptor);
  return 0;
}
WRAPS(eventfd_write, int, (int descriptor, eventfd_t)) {
  Machine::get().host()->signal(descriptor);
  return 0;
}
WRAPS(timerfd_settime, int, (int descriptor, int, const itimerspec* setting, itimerspec*)) {
  const Shield shield;
  const Instant time(duration_of(setting->it_value));
  Machine::get().alarms[descriptor] = time == Instant() ? Instant::max() : time;
  return 0;
}
WRAPS(epoll_wait, int, (int epoll, epoll_event* events, int, int timeout_ms)) {
  const Instant deadline = the_world().now() + std::chrono::milliseconds(timeout_ms);
  return poll_host(epoll, events, timeout_ms < 0 ? Instant::max() : deadline);
}
WRAPS(epoll_pwait2, int,
      (int epoll, epoll_event* events, int, const timespec* timeout, const sigset_t*)) {
  return poll_host(epoll, events,
                   timeout == nullptr ? Instant::max() : the_world().now() + duration_of(*timeout));
}

// These wait for nothing. They are all over the library, so they make good places to interrupt it.
// The first two are `operator new` and `operator delete`.

WRAPS(_Znwm, void*, (std::size_t size)) {
  maybe_interrupt_library();
  return __real__Znwm(size);
}
WRAPS(_ZdlPvm, void, (void* block, std::size_t size)) {
  maybe_interrupt_library();
  __real__ZdlPvm(block, size);
}
WRAPS(memcpy, void*, (void* to, const void* from, std::size_t size)) {
  maybe_interrupt_library();
  return __real_memcpy(to, from, size);
}
WRAPS(memcmp, int, (const void* a, const void* b, std::size_t size)) {
  maybe_interrupt_library();
  return __real_memcmp(a, b, size);
}
WRAPS(bcmp, int, (const void* a, const void* b, std::size_t size)) {
  maybe_interrupt_library();
  return __real_bcmp(a, b, size);
}

}  // namespace farheap::sim
// NOLINTEND(*-reserved-identifier,*-macro-parentheses,*-identifier-naming,*-int-to-ptr)
