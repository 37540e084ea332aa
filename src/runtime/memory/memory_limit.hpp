// Works out a runtime's budget, and keeps a default one in step with its cgroup and the rest of the
// process.
#pragma once

#include <cstddef>
#include <optional>

#include "base/cgroup.hpp"
#include "base/clock.hpp"
#include "farheap/runtime.hpp"

namespace farheap::runtime {

class MemoryLimit {
 public:
  /// Throws `InvalidArgument` if the budget is too small or too large. `root` is for tests.
  explicit MemoryLimit(const RuntimeOptions& options, const std::filesystem::path& root = "/");

  std::size_t most_bytes() const { return most_bytes_; }
  bool follows_cgroup() const { return group_.has_value(); }
  /// The budget to change to, if a limit or other memory has moved far enough to matter.
  std::optional<std::size_t> revise(std::size_t budget_bytes, std::size_t committed_bytes,
                                    Instant now);
  /// How far a revised budget is below what the process could have.
  std::size_t grace_bytes() const { return most_bytes_ / 192; }

 private:
  std::size_t most_bytes_;
  std::optional<MemoryCgroup> group_;
  /// What the group's limits left for this process at the last look.
  std::size_t share_bytes_ = 0;
  Instant next_look_;
  Instant last_needed_;
};

}  // namespace farheap::runtime
