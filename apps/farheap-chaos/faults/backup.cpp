// A heap is exported, removed and imported again, while a server fails. Its history goes on as if
// nothing had happened, so the copy is held to everything that the original was promised. So is
// a clone, up to the moment at which it was asked for.
#include <fmt/format.h>

#include <thread>

#include "cluster/scratch.hpp"
#include "faults/inspection.hpp"
#include "faults/scenarios.hpp"

namespace farheap::chaos {
namespace {

/// A command may fail while a fault lasts, but has to work after that.
bool run_until_it_works(const Scene& scene, const std::vector<std::string>& arguments) {
  for (const Instant deadline = Clock::now() + kRecoveryLimit;; linger(scene.dice, 200, 1000)) {
    const CommandResult result = run_farheap(scene.stage.pool(), arguments);
    if (result.status == 0) return true;
    fmt::print(stderr, "  ({})\n", result.output);
    scene.stage.heal();
    if (Clock::now() < deadline) continue;
    scene.report.add(Violation::kUnexpectedError, result.output);
    return false;
  }
}

bool run_beside_fault(const Scene& scene, const std::vector<std::string>& arguments) {
  fault_server(scene);
  return run_until_it_works(scene, arguments);
}

// In a pool that is nearly full, a second copy of a heap may not fit.
bool has_ample_room(const Scene& scene) {
  const cluster::ClusterStatus status = scene.stage.pool().status();
  return status.used_bytes <= status.servers.at(0).capacity_bytes * status.servers_up / 3;
}

}  // namespace

void clone_heap(const Scene& scene) {
  Supervisor& client = scene.any_client();
  const std::string clone = fmt::format("{}-clone{}", client.heap(), scene.dice.below(UINT32_MAX));
  scene.chronicle.mention("clone the heap of " + client.name());
  if (!has_ample_room(scene)) return;
  const auto run = scene.dice.one_in(2) ? run_beside_fault : run_until_it_works;
  const auto make = [&] {
    const bool is_made = run(scene, {"heap", "clone", client.heap(), clone});
    scene.stage.heal();
    return is_made;
  };
  if (client.audit_clone(clone, make)) run_until_it_works(scene, {"heap", "remove", clone});
}

void back_up(const Scene& scene) {
  Supervisor& client = scene.any_client();
  scene.chronicle.note(fmt::format("kill {}, and replace its heap by a backup", client.name()));
  client.kill();
  const cluster::ScratchFolder folder;
  const std::string file = folder.path() / "backup";
  const bool faults_export = scene.dice.one_in(2);
  if (!(faults_export ? run_beside_fault : run_until_it_works)(
          scene, {"heap", "export", client.heap(), file})) {
    return;
  }
  if (!has_ample_room(scene)) return;  // Others could take the heap's room while it is away.
  if (!run_until_it_works(scene, {"heap", "remove", client.heap()})) return;
  (faults_export ? run_until_it_works : run_beside_fault)(scene, {"heap", "import", file});
  client.audit(std::chrono::seconds(10));
}

}  // namespace farheap::chaos
