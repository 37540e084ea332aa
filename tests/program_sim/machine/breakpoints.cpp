#include "program_sim/machine/breakpoints.hpp"

#if defined(__x86_64__) && !defined(FARHEAP_SANITIZED)

#include <sys/mman.h>
#include <sys/time.h>
#include <ucontext.h>

#include <csignal>
#include <utility>

#include "base/check.hpp"
#include "program_sim/machine/machine.hpp"

// NOLINTBEGIN(*-reserved-identifier,*-identifier-naming,*-avoid-c-arrays,*-int-to-ptr)
// The linker's bounds of the program's own code.
extern "C" unsigned char __executable_start[], etext[];

namespace farheap::sim {
namespace {

constexpr greg_t kTrapFlag = 0x100;
constexpr unsigned char kBreakpoint = 0xCC;
constexpr std::size_t kMostSteps = 2000;

struct Instruction {
  unsigned char* address;
  unsigned char first_byte;
};
// A plain array, since any function that the library shares may have a breakpoint in it.
constinit Instruction learnt[kMostSteps]{};
constinit std::size_t learnt_count = 0;
constinit std::size_t steps_taken = 0;

Instruction* find_learnt(const unsigned char* address) {
  for (std::size_t index = 0; index < learnt_count; ++index) {
    if (learnt[index].address == address) return &learnt[index];
  }
  return nullptr;
}

greg_t* registers_in(void* context) { return static_cast<ucontext_t*>(context)->uc_mcontext.gregs; }
unsigned char* next_instruction(void* context) {
  return reinterpret_cast<unsigned char*>(registers_in(context)[REG_RIP]);
}

bool is_interruptible() {
  const Thread* const thread = Threads::self();
  return thread != nullptr && thread->shields == 0 && thread->is_in_library;
}
// Shared libraries have locks of their own, such as the allocator's.
bool is_own_code(const unsigned char* address) {
  return address >= __executable_start && address < etext;
}

// A guess, from how the usual loads, stores and comparisons are encoded. It leaves out the stack.
bool may_touch_shared_memory(const unsigned char* code) {
  if (*code == 0xF0) return true;  // `lock`
  const bool has_rex = (*code & 0xF0) == 0x40;
  const bool has_high_base = has_rex && (*code & 1) != 0;
  if (has_rex) ++code;
  if (code[0] == 0x0F && code[1] == 0xB6) {  // `movzx`
    ++code;
  } else if ((*code < 0x80 || *code > 0x8B) && *code != 0xC6 && *code != 0xC7 &&
             (*code & 0xC4) != 0) {
    return false;
  }
  const bool is_register = code[1] >= 0xC0;
  const bool is_on_stack = (code[1] & 7) == 4 && (code[2] & 7) == 4 && !has_high_base;
  return !is_register && !is_on_stack;
}

void on_step(void* context) {
  static constinit bool follows_access = false;
  if (!is_interruptible() || steps_taken == kMostSteps) {
    follows_access = false;
    registers_in(context)[REG_EFL] &= ~kTrapFlag;
    return;
  }
  ++steps_taken;
  unsigned char* const next = next_instruction(context);
  if (follows_access && is_own_code(next) && find_learnt(next) == nullptr) {
    learnt[learnt_count++] = {next, *next};
  }
  follows_access = may_touch_shared_memory(next);
}

void on_trap(int /*signal*/, siginfo_t* info, void* context) {
  if (info->si_code == TRAP_TRACE) return on_step(context);
  --registers_in(context)[REG_RIP];
  const Instruction& reached = *find_learnt(next_instruction(context));
  *reached.address = reached.first_byte;
  if (is_interruptible()) Machine::get().threads.stall();
}

// When it comes does not matter, since such a loop changes nothing until others have run.
void on_cpu_tick(int /*signal*/, siginfo_t* /*info*/, void* context) {
  static std::uint64_t points_at_last_tick = 0;
  if (!is_interruptible() || !is_own_code(next_instruction(context))) return;
  Threads& threads = Machine::get().threads;
  if (std::exchange(points_at_last_tick, threads.points()) == threads.points()) threads.sleep(10ms);
}

void handle(int signal, void (*handler)(int, siginfo_t*, void*)) {
  struct sigaction action{};
  action.sa_sigaction = handler;
  action.sa_flags = SA_SIGINFO | SA_RESTART | SA_NODEFER;
  sigaction(signal, &action, nullptr);
}

}  // namespace

void enable_breakpoints() {
  FARHEAP_CHECK(mprotect(__executable_start, etext - __executable_start,
                         PROT_READ | PROT_WRITE | PROT_EXEC) == 0);
  handle(SIGTRAP, on_trap);
  handle(SIGVTALRM, on_cpu_tick);
  constexpr timeval kTick{.tv_usec = 200'000};
  const itimerval timer{kTick, kTick};
  setitimer(ITIMER_VIRTUAL, &timer, nullptr);
}

[[gnu::noinline]] void learn_from_next_instructions() {
  if (steps_taken == kMostSteps) return;
  asm volatile("pushfq; orq %0, (%%rsp); popfq" : : "i"(kTrapFlag) : "cc", "memory");
}

void forget_instructions() {
  for (; learnt_count != 0; --learnt_count) {
    *learnt[learnt_count - 1].address = learnt[learnt_count - 1].first_byte;
  }
  steps_taken = 0;
}

void set_breakpoint(std::uint64_t random) {
  if (learnt_count != 0) *learnt[(random >> 1) % learnt_count].address = kBreakpoint;
}

}  // namespace farheap::sim
// NOLINTEND(*-reserved-identifier,*-identifier-naming,*-avoid-c-arrays,*-int-to-ptr)

#else

void farheap::sim::enable_breakpoints() {}
void farheap::sim::learn_from_next_instructions() {}
void farheap::sim::forget_instructions() {}
void farheap::sim::set_breakpoint(std::uint64_t /*random*/) {}

#endif
