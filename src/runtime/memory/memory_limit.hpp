// Works out a runtime's budget, and keeps a default one in step with its cgroup and the rest of the
// process.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "base/cgroup.hpp"
#include "base/clock.hpp"
#include "farheap/runtime.hpp"

namespace farheap::runtime {

class MemoryLimit {
 public:
  /// Throws `InvalidArgument` if the budget is too small or too large. `root` is for tests.
  explicit MemoryLimit(const RuntimeOptions& options, const std::filesystem::path& root = "/");

  std::size_t most_bytes() const { return most_bytes_; }
  /// True in any memory cgroup, since a limit can be set at any time.
  bool follows_cgroup() const { return group_.has_value(); }
  bool is_default() const { return is_default_; }
  bool is_look_due(Instant now) const { return now >= next_look_; }
  /// Makes the next `revise` read the limits, however recently one did.
  void look_again() { next_look_ = {}; }
  /// Whether it is a default budget, and the group had a limit at the last look.
  bool gives_way() const { return is_default_ && share_; }
  /// The budget to change to, if a limit or other memory has moved far enough to matter. One that
  /// the program has set never changes.
  /// `unseen_bytes` is what the kernel holds for the process, beyond the usual.
  std::optional<std::size_t> revise(std::size_t budget_bytes, std::size_t committed_bytes,
                                    Instant now, std::size_t unseen_bytes = 0);
  /// How far a revised budget is below what the process could have.
  std::size_t grace_bytes() const;

  /// What the rest of the process may still take, as of the last `revise`.
  struct Room {
    std::size_t at_once_bytes = SIZE_MAX;
    /// Once the budget has given way as far as it can.
    std::size_t in_all_bytes = SIZE_MAX;
  };
  Room room() const { return room_; }

 private:
  /// What the group's limits leave for this process's anonymous memory.
  struct Share {
    std::size_t bytes;
    /// What stacks may take it to. For a default budget, that leaves half of the margin.
    std::size_t most_bytes;
  };

  std::size_t anonymous_bytes();
  std::string read_membership();
  void follow_move();
  std::optional<Share> read_share(std::size_t own_bytes);

  const std::filesystem::path root_;
  std::size_t most_bytes_;
  KernelFiles files_;
  std::optional<std::string> membership_;
  std::optional<MemoryCgroup> group_;
  bool is_default_ = false;
  bool started_limited_ = false;
  std::optional<Share> share_;
  /// Of those that a budget has been worked out from.
  std::size_t largest_share_bytes_ = 0;
  Room room_;
  Instant next_look_;
  Instant last_needed_;
};

}  // namespace farheap::runtime
