// A heap is exported, removed and imported again, while a server fails. Its history goes on as if
// nothing had happened, so the copy is held to everything that the original was promised.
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

}  // namespace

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
  // In a pool that is nearly full, others could take the heap's room while it is away.
  const cluster::ClusterStatus status = scene.stage.pool().status();
  if (status.used_bytes > status.servers.at(0).capacity_bytes * status.servers_up / 3) return;
  if (!run_until_it_works(scene, {"heap", "remove", client.heap()})) return;
  (faults_export ? run_until_it_works : run_beside_fault)(scene, {"heap", "import", file});
  client.audit(std::chrono::seconds(10));
}

}  // namespace farheap::chaos
