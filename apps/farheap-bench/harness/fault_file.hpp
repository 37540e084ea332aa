// Network faults for a pool's servers that can change while it runs. The rules are in
// transport/fault_injector.hpp.
#pragma once

#include <filesystem>
#include <string>

#include "base/clock.hpp"
#include "cluster/local_cluster.hpp"

namespace farheap::bench {

class FaultFile {
 public:
  /// Makes the servers follow a file in place of `options.injected_delay`. They have no delay until
  /// the first `set`. This object must outlive the pool.
  void attach(cluster::ClusterOptions& options);
  /// Returns once the servers have had time to read it.
  void set(Duration round_trip, const std::string& more_rules = {}) const;

 private:
  std::filesystem::path path_;
};

}  // namespace farheap::bench
