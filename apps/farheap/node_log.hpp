// A node's log, on standard error. Nothing waits for its reader, which may have stalled.
#pragma once

#include <memory>

namespace spdlog::details {
class thread_pool;
}

namespace farheap::cli {

/// While it lives, spdlog's lines go through a queue that drops the oldest when it is full.
class NodeLog {
 public:
  NodeLog();
  NodeLog(const NodeLog&) = delete;
  NodeLog& operator=(const NodeLog&) = delete;
  /// Writes the last lines. If nobody takes them it ends the process, whose exit would wait too.
  ~NodeLog();

 private:
  std::shared_ptr<spdlog::details::thread_pool> writer_;
};

}  // namespace farheap::cli
