#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {

void Hazard::start(const Shape& shape, const OpenOptions& options) {
  sim.start(shape);
  world.run_for(1s);
  reopen(options);
  for (Key key = 0; key < kKeys; ++key) put(key);
}

void Hazard::reopen(const OpenOptions& options) {
  owner = &sim.start_owner(options);
  eventually([&] { return owner->opened() != Outcome::kPending; });
  ASSERT_EQ(owner->opened(), Outcome::kOk);
}

void Hazard::crash_owner() { sim.crash(*std::exchange(owner, nullptr)); }

Outcome Hazard::await(const Ticket& ticket, Duration limit) {
  world.run_until([&] { return ticket->outcome != Outcome::kPending; }, limit);
  return ticket->outcome;
}

Value Hazard::get(Key key) {
  const Ticket read = owner->read_by_stream(key);
  EXPECT_EQ(await(read), Outcome::kOk) << "key " << key;
  return read->value;
}

void Hazard::read_all() {
  for (Key key = 0; key < kKeys; ++key) {
    get(key);
    EXPECT_EQ(await(owner->read(key)), Outcome::kOk) << "key " << key;
  }
}

void Hazard::hold_repairs() {
  for (std::size_t from = 0; from < sim.servers.size(); ++from) {
    for (std::size_t to = 0; to < sim.servers.size(); ++to) {
      sim.network.block(server_address(from), server_address(to));
    }
  }
}

}  // namespace farheap::sim
