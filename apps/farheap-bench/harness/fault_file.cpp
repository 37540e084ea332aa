#include "harness/fault_file.hpp"

#include <fmt/format.h>
#include <unistd.h>
#include <fstream>
#include <thread>

namespace farheap::bench {

void FaultFile::attach(cluster::ClusterOptions& options) {
  // Inside the pool's folder, so that it goes with the pool.
  options.folder =
      std::filesystem::temp_directory_path() / fmt::format("farheap-bench-{}", ::getpid());
  path_ = options.folder / "faults";
  options.injected_delay = {};
  options.before_launch = [this](cluster::Launch& launch) {
    if (launch.kind != cluster::NodeKind::kServer) return;
    launch.environment.push_back("FARHEAP_FAULTS=" + path_.string());
  };
}

void FaultFile::set(Duration round_trip, const std::string& more_rules) const {
  const std::filesystem::path draft = path_.string() + ".new";
  std::ofstream(draft) << fmt::format("round_trip={}ns\n{}", round_trip.count(), more_rules);
  std::filesystem::rename(draft, path_);
  std::this_thread::sleep_for(std::chrono::milliseconds(100));
}

}  // namespace farheap::bench
