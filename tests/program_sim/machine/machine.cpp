#include "program_sim/machine/machine.hpp"

#include <array>
#include <span>
#include <utility>

namespace farheap::sim {
namespace {

// They are added before static objects are made.
constinit std::array<void (*)(), 16> child_handlers{};
constinit std::size_t child_handler_count = 0;

// A shared library's handler runs after farheap's, and may outlast its wait for the process to end.
void slow_exit_handler(int /*status*/, void* /*argument*/) {
  const Shield shield;
  World& world = Machine::get().world;
  if (world.one_in(8)) Machine::get().threads.sleep(world.up_to(1500ms));
}

}  // namespace

Machine::Machine(std::uint64_t seed)
    : pool(seed),
      cores(world.pick<std::size_t>({1, 2, 8})),
      threads(world, {.one_in = world.pick<std::uint64_t>({8, 30, 100, 1000}),
                      .longest_stall = world.pick<Duration>({200us, 2ms, 10ms})}) {
  instance = this;
}

void Machine::add_child_handler(void (*handler)()) {
  child_handlers.at(child_handler_count++) = handler;
}

void Machine::run_program(std::function<void()> program) {
  host_ = std::make_unique<Host>(pool, threads, fmt::format("client{}", ++programs_started_));
  exit_handlers_ = {slow_exit_handler, first_exit_handler};
  has_run_exit_handlers_ = false;
  exit_status_.reset();
  threads.spawn([this, program = std::move(program)] {
    program();
    const Shield shield;
    host_->after(0us, [this] { crash(); });
  });
  while (host_) threads.wait(this);
  // The library never uses what the child of a fork inherits from threads that are gone. So to tell
  // it of a fork is to give it a new process, while the pool and the model stay as they are.
  for (const auto handler : std::span(child_handlers).first(child_handler_count)) handler();
}

void Machine::exit(int status) {
  while (const ExitHandler handler = take_exit_handler()) handler(status, nullptr);
  const Shield shield;
  host_->after(world.up_to(5ms), [this, status] {
    exit_status_ = status;
    crash();
  });
  while (true) threads.wait(nullptr);
}

Machine::ExitHandler Machine::take_exit_handler() {
  const Shield shield;
  has_run_exit_handlers_ = exit_handlers_.empty();
  if (has_run_exit_handlers_) return nullptr;
  const ExitHandler newest = exit_handlers_.back();
  exit_handlers_.pop_back();
  return newest;
}

bool Machine::try_add_exit_handler(ExitHandler handler) {
  const Shield shield;
  if (!has_run_exit_handlers_) exit_handlers_.push_back(handler);
  return !has_run_exit_handlers_;
}

void Machine::crash() {
  threads.kill_others();
  host_ = nullptr;
  threads.wake(this);
}

}  // namespace farheap::sim
