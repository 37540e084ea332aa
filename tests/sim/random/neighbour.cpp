#include "sim/random/neighbour.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "sim/nodes/names.hpp"

namespace farheap::sim {
namespace {

constexpr std::size_t kMostNeighboursCalls = 200;
constexpr Duration kNeighboursPatience = 60s;

}  // namespace

Neighbour::Neighbour(Simulation& simulation, std::size_t number)
    : simulation_(simulation),
      world_(simulation.world),
      name_(fmt::format("{}{}", kNeighbourPrefix, number)),
      key_count_(world_.pick<Key>({4, 16, 64})),
      write_percent_(world_.pick<std::uint64_t>({2, 10, 50})),
      longest_life_(world_.pick<Duration>({300ms, 1s, 6s})) {
  open();
  step();
}

void Neighbour::open() {
  owner_ = nullptr;
  owner_ = simulation_.start_owner_of(fmt::format("client-{}-{}", name_, ++opens_),
                                      {.heap = name_, .take_over = true}, model_);
  ends_at_ = Instant::max();
  is_between_programs_ = false;
}

void Neighbour::restart_after(Duration delay) {
  if (stopped_ || std::exchange(is_between_programs_, true)) return;
  if (is_working()) owner_->close(false);
  world_.after(delay, [this] {
    if (!stopped_) open();
  });
}

void Neighbour::step() {
  if (stopped_) return;
  world_.after(world_.up_to(world_.one_in(4) ? 100ms : 200us), [this] { step(); });
  if (owner_->opened() == Outcome::kOther) world_.violate("an open failed unexpectedly");
  if (is_between_programs_) return;
  if (owner_->ended()) return open();
  if (!is_working()) return;
  if (ends_at_ == Instant::max()) ends_at_ = world_.now() + world_.up_to(longest_life_);
  if (world_.now() < ends_at_) return make_call();
  world_.one_in(2) ? open() : restart_after(world_.up_to(100ms));
}

void Neighbour::make_call() {
  if (owner_->pending_calls() >= kMostNeighboursCalls) return;
  const auto key = static_cast<Key>(world_.below(key_count_));
  if (world_.below(100) < write_percent_) {
    owner_->write({world_.one_in(8) ? Change{key} : Change{key, world_.below(200)}});
  } else if (world_.one_in(4)) {
    world_.one_in(2) ? owner_->scan_around(key) : owner_->call_agent_around(key);
  } else if (world_.one_in(8)) {
    owner_->count(1 + world_.below(kContainers + 1));
  } else {
    owner_->read(key);
  }
}

bool Neighbour::await(const std::string& goal, const std::function<bool()>& reached) {
  if (world_.run_until(reached, kNeighboursPatience)) return true;
  world_.violate(fmt::format("after the faults, it never happened that {} {}", name_, goal));
  return false;
}

bool Neighbour::reopen_and_read() {
  open();
  if (!await("opens", [this] { return is_working(); })) return false;
  std::vector<Ticket> reads;
  reads.reserve(key_count_);
  for (Key key = 0; key < key_count_; ++key) reads.push_back(owner_->read_by_stream(key));
  const auto is_ok = [](const Ticket& read) { return read->outcome == Outcome::kOk; };
  if (!await("is read", [&] { return std::ranges::all_of(reads, is_ok); })) return false;
  for (Key key = 0; key < key_count_; ++key) owner_->read_each_copy(key);
  return await("is read from each copy", [this] { return owner_->pending_calls() == 0; });
}

void Neighbour::audit() {
  if (!reopen_and_read()) return;
  std::vector<Change> changes;
  changes.reserve(key_count_);
  for (Key key = 0; key < key_count_; ++key) changes.push_back({key, 20});
  const Ticket write = owner_->write(std::move(changes));
  if (!await("is written", [&] { return write->outcome == Outcome::kOk; }) || !reopen_and_read())
    return;
  const Ticket end = owner_->close(true);
  await("is destroyed", [&] { return end->outcome == Outcome::kOk; });
}

}  // namespace farheap::sim
