// Prints each fault as it starts, and collects episodes of them for the fault log.
#pragma once

#include <filesystem>
#include <string>

#include "history/fault_log.hpp"

namespace farheap::chaos {

class Chronicle {
 public:
  /// A second fault in one episode excuses delay.
  void note(std::string fault);
  void excuse_delay() { episode_.excuses_delay = true; }
  /// A full pool is no failure, and excuses no delay.
  void begin_filling();
  void lose(const std::string& heap) { episode_.lost_heaps.push_back(heap); }
  /// Logs the episode, and starts the next.
  void close(const std::filesystem::path& folder);

 private:
  Episode episode_;
};

}  // namespace farheap::chaos
