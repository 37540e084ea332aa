// Starts, faults and ends the publisher of a table and its readers, who have a read-only key.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "check/report.hpp"
#include "cluster/child_process.hpp"
#include "cluster/local_cluster.hpp"
#include "workload/dice.hpp"

namespace farheap::chaos {

class Readership {
 public:
  /// With no readers, it does nothing. Otherwise it returns once they have a version to open.
  Readership(cluster::LocalCluster& pool, std::filesystem::path folder, std::size_t readers,
             std::uint64_t seed, Report& report);

  /// May kill or pause one of them.
  void fault(Dice& dice);
  /// Ends that fault, and waits until a version is published and each reader has opened one and
  /// read. Reports a hang otherwise.
  bool settle();
  /// Ends the processes, and removes their heaps.
  void finish();

 private:
  struct Member {
    std::string role;
    std::string name;
    std::unique_ptr<cluster::ChildProcess> process;
  };

  void start(Member& member);
  bool await_progress();

  cluster::LocalCluster& pool_;
  std::filesystem::path folder_;
  std::uint64_t seed_;
  Report& report_;
  std::vector<Member> members_;
  std::uint64_t starts_ = 0;
};

}  // namespace farheap::chaos
