#include "sim/random/workload.hpp"

#include <algorithm>

#include "protocol/published_heap.hpp"
#include "sim/nodes/names.hpp"

namespace farheap::sim {
namespace {

constexpr std::size_t kMaxPendingCalls = 48;
/// Too large for a datagram, or to be copied into a frame.
constexpr std::size_t kLargeValueBytes = 60'000;
constexpr std::uint64_t kWritesPerDrop = 60;
constexpr std::uint64_t kCallsPerPublication = 20;
constexpr std::size_t kPublishedHeapReaders = 3;
constexpr std::size_t kBallastBytes = 8000;

bool is_working(const std::unique_ptr<Owner>& owner) {
  return owner->opened() == Outcome::kOk && !owner->ended();
}

}  // namespace

Workload::Workload(Simulation& simulation)
    : simulation_(simulation),
      world_(simulation.world),
      key_count_(world_.pick<std::uint64_t>({4, 16, 64, 200})),
      write_percent_(world_.pick<std::uint64_t>({10, 40, 80})),
      longest_gap_(world_.pick<Duration>({40ms, 100ms, 400ms})),
      timeout_(world_.pick<Duration>({2s, 20s})) {
  step();
}

Owner* Workload::current() const {
  const auto found =
      std::find_if(simulation_.owners.rbegin(), simulation_.owners.rend(), is_working);
  return found == simulation_.owners.rend() ? nullptr : found->get();
}

void Workload::step() {
  if (stopped_) return;
  supervise();
  // An owner that has been replaced goes on until it finds out.
  for (const auto& owner : simulation_.owners) {
    if (is_working(owner) && !owner->paused()) make_call(*owner);
  }
  // Calls come in bursts, so that they overlap.
  world_.after(world_.up_to(world_.one_in(4) ? longest_gap_ : 200us), [this] { step(); });
}

void Workload::keep_pool_full() {
  if (stopped_) return;
  world_.after(5ms, [this] { keep_pool_full(); });
  Owner* owner = current();
  if (owner == nullptr || owner->paused()) return;
  if (owner->address() == ballast_owner_ && ballast_->outcome == Outcome::kPending &&
      !ballast_->paid)
    return;
  if (ballast_ && ballast_->paid) ++next_ballast_key_;
  ballast_ =
      owner->write({{next_ballast_key_, kBallastBytes}}, world_.up_to(world_.one_in(4) ? 8s : 0s));
  ballast_owner_ = owner->address();
}

void Workload::supervise() {
  std::erase_if(simulation_.owners, [this](const auto& owner) {
    if (owner->opened() == Outcome::kOther) world_.violate("an open failed unexpectedly");
    return owner->ended() && owner->pending_calls() == 0;
  });
  if (protocol::is_published(simulation_.record())) {
    if (simulation_.owners.size() < kPublishedHeapReaders)
      simulation_.start_owner({.heap = "table", .timeout = timeout_, .only_reads = true});
    return;
  }
  if (simulation_.owners.empty())
    simulation_.start_owner({.timeout = timeout_, .is_beside_last_owner = ++restarts_ % 2 == 0});
}

void Workload::make_call(Owner& owner) {
  if (owner.pending_calls() >= kMaxPendingCalls) return;
  if (publishes_ && world_.one_in(kCallsPerPublication) &&
      std::ranges::none_of(simulation_.owners, &Owner::may_create)) {
    owner.publish_as("table", world_.pick<std::uint32_t>({0, 3, 100}));
    return;
  }
  if (!owner.only_reads() && world_.below(100) < write_percent_) {
    write_some(owner);
    return;
  }
  const Key key = random_key();
  if (reads_every_copy_) owner.read_each_copy(key);
  switch (world_.below(16)) {
    case 0:
      owner.scan_around(key);
      break;
    case 1:
      owner.call_agent_around(key);
      break;
    case 2:
      owner.read_by_stream(key);
      break;
    default:
      owner.read(key);
  }
}

void Workload::write_some(Owner& owner) {
  if (owner.only_reads()) return;
  if (!ballast_ && world_.one_in(kWritesPerDrop)) {
    owner.drop(container_of(random_key()));
    return;
  }
  std::vector<Change> changes(1 + world_.below(5));
  for (Change& change : changes) {
    change.key = random_key();
    if (world_.one_in(4)) continue;
    change.value_bytes = world_.below(world_.one_in(200) ? kLargeValueBytes : 200);
  }
  owner.write(std::move(changes));
}

}  // namespace farheap::sim
