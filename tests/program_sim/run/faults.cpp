#include "program_sim/run/faults.hpp"

#include <utility>

#include "sim/nodes/names.hpp"

namespace farheap::sim {

Faults::Faults(Machine& machine, Duration timeout, Cause& outage)
    : machine_(machine), timeout_(timeout), outage_(outage) {
  for (const Fault fault : {&Faults::cut_off_program, &Faults::cut_one_link, &Faults::reset_streams,
                            &Faults::pause_server, &Faults::pause_all_servers, &Faults::kill_server,
                            &Faults::pause_coordinators}) {
    if (menu_.empty() || world_.one_in(2)) menu_.push_back(fault);
  }
  if (pool_.disk(0) != nullptr) menu_.insert(menu_.end(), menu_.size(), &Faults::cut_power);
}

void Faults::strike_soon() {
  undo_after(world_.up_to(500us), [this] {
    if (machine_.host() != nullptr) (this->*world_.pick(menu_))();
  });
}

void Faults::silence_one_server(Duration length) {
  const Shield in_pool;
  const std::size_t index = world_.below(pool_.servers.size());
  if (world_.one_in(2)) return pause(pool_.servers[index].get(), length);
  block(machine_.host()->address(), server_address(index), length);
  block(server_address(index), machine_.host()->address(), length);
}

std::function<void()> Faults::crash() {
  return machine_.host()->guarded([this] {
    world_.trace("FAULT: the program crashes");
    machine_.crash();
  });
}

void Faults::crash_soon() {
  if (world_.one_in(3)) return machine_.threads.at_point(1 + world_.below(500), crash());
  pool_.network.after_each_frame([strike = crash(), frames = 1 + world_.below(30)]() mutable {
    if (--frames == 0) strike();
  });
}

void Faults::crash_after(Duration delay) { world_.after(delay, crash()); }

void Faults::freeze_thread_soon() {
  const auto freeze = [this] {
    world_.trace("FAULT: thread {} freezes", Threads::self()->number);
    machine_.threads.freeze();
  };
  if (world_.one_in(2)) return machine_.threads.at_point(1 + world_.below(60), freeze);
  machine_.threads.at_pause_point(1 + world_.below(4), freeze);
}

void Faults::undo_after(Duration length, std::function<void()> undo) {
  ++running_;
  outage_.begin();
  world_.after(length, [this, undo = std::move(undo)] {
    undo();
    --running_;
    outage_.end();
  });
}

void Faults::block(const std::string& from, const std::string& to, Duration length) {
  world_.trace("FAULT: {} cannot reach {}", from, to);
  pool_.network.block(from, to);
  undo_after(length, [=, this] { pool_.network.unblock(from, to); });
}

void Faults::pause(Process* process, Duration length) {
  if (process == nullptr || process->paused()) return;
  world_.trace("FAULT: {} pauses", process->address());
  undo_after(length, process->pause());
}

void Faults::cut_off_program() {
  const Duration length = any_length();
  const std::uint64_t ways = 1 + world_.below(3);
  if ((ways & 1) != 0) block(machine_.host()->address(), "*", length);
  if ((ways & 2) != 0) block("*", machine_.host()->address(), length);
}

void Faults::cut_one_link() {
  std::string from = machine_.host()->address();
  std::string to = server_address(world_.below(pool_.servers.size()));
  if (world_.one_in(2)) std::swap(from, to);
  block(from, to, any_length());
}

void Faults::reset_streams() {
  world_.trace("FAULT: the program's streams break");
  pool_.network.reset_streams(machine_.host()->address());
}

void Faults::pause_server() {
  ServerNode* const server = world_.pick(pool_.servers).get();
  pause(server, any_length());
}

void Faults::pause_all_servers() {
  const Duration length = any_length();
  for (const auto& server : pool_.servers) pause(server.get(), length);
}

void Faults::pause_coordinators() {
  const Duration length = any_length();
  for (const auto& coordinator : pool_.coordinators) pause(coordinator.get(), length);
}

void Faults::cut_power() {
  if (running_ > 1) return;
  const bool is_everywhere = world_.one_in(2);
  for (std::size_t index = 0; index < pool_.servers.size(); ++index) {
    if (!is_everywhere && world_.one_in(2)) continue;
    world_.trace("FAULT: {} loses power", server_address(index));
    pool_.cut_power(index);
    restart_later(index);
  }
  if (!is_everywhere) return;
  has_blacked_out_ = true;
  crash_after(0us);
}

void Faults::kill_server() {
  const std::size_t index = world_.below(pool_.servers.size());
  const auto& server = pool_.servers[index];
  if (!server || pool_.record().heap == 0 || !pool_.healthy() || running_ > 1) return;
  world_.trace("FAULT: {} dies", server->address());
  pool_.kill(index);
  restart_later(index);
}

void Faults::restart_later(std::size_t server) {
  undo_after(any_length(), [this, server] {
    machine_.is_starting_a_server = true;
    pool_.start_server(server);
    machine_.is_starting_a_server = false;
  });
}

}  // namespace farheap::sim
