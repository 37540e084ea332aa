// Works out a runtime's budget, and keeps a default one in step with the rest of the process.
#pragma once

#include <cstddef>
#include <optional>

#include "base/clock.hpp"
#include "farheap/runtime.hpp"

namespace farheap::runtime {

class MemoryLimit {
 public:
  /// Throws `InvalidArgument` if the budget is too small or too large.
  explicit MemoryLimit(const RuntimeOptions& options);

  std::size_t most_bytes() const { return most_bytes_; }
  bool follows_cgroup() const { return follows_cgroup_; }
  /// The budget to change to, if the process's other memory has moved far enough to matter.
  std::optional<std::size_t> revise(std::size_t budget_bytes, std::size_t committed_bytes,
                                    Instant now);
  /// How far a revised budget is below what the process could have.
  std::size_t grace_bytes() const { return most_bytes_ / 192; }

 private:
  std::size_t most_bytes_;
  bool follows_cgroup_ = false;
  Instant last_needed_;
};

}  // namespace farheap::runtime
