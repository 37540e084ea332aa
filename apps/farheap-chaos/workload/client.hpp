// One owner of a heap: a process that opens it, works on it from threads and tasks, and records
// every call. It runs until it is killed, fenced or sent SIGTERM, which closes the heap.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/units.hpp"
#include "history/event.hpp"

namespace farheap::chaos {

inline constexpr std::size_t kClientBudgetBytes = 8 * kMiB;

struct ClientOptions {
  std::filesystem::path folder;
  std::string heap;
  Owner owner = 1;
  std::uint64_t seed = 1;
  unsigned steps_per_s = 10'000;
  /// The one container to use. Empty: all.
  std::string only;
  bool create = false;
  bool take_over = false;
  /// Reads everything, closes the heap and exits.
  bool audit_only = false;
};

std::vector<std::string> container_names();

/// The pool comes from the environment.
void run_client(const ClientOptions& options);

}  // namespace farheap::chaos
