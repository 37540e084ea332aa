// Another process that owns the heap "test". tests/fault_owner/ lists what it can be told to do.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "cluster/child_process.hpp"
#include "cluster/local_cluster.hpp"

namespace farheap::faults {

class OtherOwner {
 public:
  enum class Opening : std::uint8_t { kIfFree, kFenceAtOnce, kAsk, kAfterSilence };

  /// The network knows it by `name`.
  explicit OtherOwner(const cluster::LocalCluster& pool, const std::string& name = "client-other",
                      std::chrono::milliseconds timeout = std::chrono::seconds(30),
                      Opening opening = Opening::kIfFree);

  /// Starts a command, and does not wait.
  void start(const std::string& command);
  /// Waits for the answer to the last command.
  std::string answer() const;
  /// Runs each, and throws unless it answers "done".
  void run(std::initializer_list<std::string> commands);
  /// Every line that it has printed.
  std::vector<std::string> output() const;

  /// Runs a command that ends the process, and returns its exit status.
  int end_with(const std::string& command);
  void kill();
  void pause();
  void resume();

 private:
  std::filesystem::path commands_;
  std::filesystem::path output_;
  std::size_t started_ = 0;
  cluster::ChildProcess process_;
};

}  // namespace farheap::faults
