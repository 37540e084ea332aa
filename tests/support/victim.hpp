// A second process of the running test program, made to be killed with SIGKILL.
//
//   const VictimRole kWriter("writer", [](Progress& progress, std::uint64_t seed) { ... });
//   Victim victim(kWriter, seed);
//   victim.kill_when([](const Progress& progress) { return progress.flushed > 0; });
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>

#include "cluster/child_process.hpp"

namespace farheap::testing {

/// Memory that the victim shares with the test, so it is exact at the instant of death.
struct Progress {
  /// The number of the latest step that was begun.
  std::atomic<std::uint64_t> started{0};
  /// The number of the latest step that a completed flush covers.
  std::atomic<std::uint64_t> flushed{0};
};

/// Define it at namespace scope. If `body` returns, the victim waits to be killed.
struct VictimRole {
  using Body = void (*)(Progress& progress, std::uint64_t argument);
  VictimRole(const char* role_name, Body role_body) noexcept;

  const char* name;
  Body body;
  const VictimRole* next;
};

class Victim {
 public:
  /// It inherits the environment, and so the pool.
  Victim(const VictimRole& role, std::uint64_t argument);
  Victim(const Victim&) = delete;
  Victim& operator=(const Victim&) = delete;
  ~Victim();

  /// Returns once the process has gone. Throws if it ends by itself first.
  const Progress& kill_when(const std::function<bool(const Progress&)>& due);
  /// Waits for it to end by itself, and returns its status.
  int wait();
  const Progress& progress() const { return *progress_; }

 private:
  Progress* progress_ = nullptr;
  std::optional<cluster::ChildProcess> process_;
};

}  // namespace farheap::testing
