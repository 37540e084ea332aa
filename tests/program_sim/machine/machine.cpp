#include "program_sim/machine/machine.hpp"

#include <array>
#include <span>
#include <utility>

namespace farheap::sim {
namespace {

// They are added before static objects are made.
constinit std::array<void (*)(), 16> child_handlers{};
constinit std::size_t child_handler_count = 0;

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

void Machine::crash() {
  threads.kill_others();
  host_ = nullptr;
  threads.wake(this);
}

}  // namespace farheap::sim
