// What was done to the pool and the clients, and when: one JSON object a line in `faults.jsonl`.
//
// Safety is promised whatever happens, so the checker needs this only to know when a call may be
// slow and when data may be lost. Whoever injects faults from outside can add lines of their own.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "history/event.hpp"

namespace farheap::chaos {

/// One or more overlapping faults, from the first one's start until the pool is whole again.
struct Episode {
  WallTime begin_us = 0;
  WallTime end_us = 0;
  std::vector<std::string> faults;
  /// More than one failure, or a client that was paused or cut off. No time bound applies.
  bool excuses_delay = false;
  /// For each heap, the shards that had every copy on servers that lost their memory.
  std::map<std::string, std::vector<std::uint32_t>> lost_shards;
  /// The pool may be too small for the clients, for the whole run.
  bool may_fill = false;
  /// If not zero, the pool was filled on purpose from then until the episode's end.
  WallTime filled_us = 0;
  /// Heaps and their owners that were running when another took over.
  std::vector<std::pair<std::string, Owner>> deposed;
  /// The log has every fault of the whole run.
  bool is_whole_log = false;
};

void append_episode(const std::filesystem::path& folder, const Episode& episode);
/// Empty if there is no log. Throws `InvalidArgument` for a malformed line.
std::vector<Episode> read_episodes(const std::filesystem::path& folder);

}  // namespace farheap::chaos
