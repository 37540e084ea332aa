// Prints each fault as it starts, and collects episodes of them for the fault log.
#pragma once

#include <filesystem>
#include <string>

#include "history/fault_log.hpp"

namespace farheap::chaos {

class Chronicle {
 public:
  /// `sees_every_fault`: nothing else breaks the pool, so a running owner can be reached.
  explicit Chronicle(bool sees_every_fault) : sees_every_fault_(sees_every_fault) {}

  /// A second failure in one episode excuses delay.
  void note(std::string fault);
  /// The same for what is no failure, such as a fork, and so never excuses delay.
  void mention(std::string event);
  /// The pool is whole again, so the episode's next failure overlaps none.
  void end_failures() { failing_ = false; }
  /// The owner is running, and another is about to take its heap.
  void depose(const std::string& heap, Owner owner);
  void excuse_delay() { episode_.excuses_delay = true; }
  /// A full pool is no failure, and excuses no delay.
  void begin_filling();
  void lose(const std::string& heap, std::uint32_t shard) {
    episode_.lost_shards[heap].push_back(shard);
  }
  /// Logs the episode, and starts the next.
  void close(const std::filesystem::path& folder);

 private:
  bool sees_every_fault_;
  bool failing_ = false;
  Episode episode_;
};

}  // namespace farheap::chaos
