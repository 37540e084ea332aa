// Shares a worker's spare time among connections: one slice for each in turn, its oldest job first.
//
// Only a connection's oldest job holds a page, and what the others hold is bounded.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "server/replica/jobs.hpp"

namespace farheap::server {

class JobQueue {
 public:
  struct Finished {
    ConnectionId connection;
    ReplyFrame frame;
  };

  explicit JobQueue(MemoryBudget& budget) : budget_(budget) {}

  /// Returns false, and drops the job, if the connection or the server has too much waiting.
  bool add(ConnectionId connection, std::size_t request_bytes, std::unique_ptr<Job> job) {
    const std::size_t bytes = request_bytes + kBytesPerJob;
    std::optional<MemoryBudget::Charge> charge = budget_.try_charge(bytes);
    if (!charge) return false;
    Line& line = lines_[connection];
    if (!line.jobs.empty() && line.bytes + bytes > kMaxLineBytes) return false;
    line.bytes += bytes;
    line.jobs.push_back({std::move(job), std::move(*charge)});
    return true;
  }

  bool empty() const { return lines_.empty(); }
  void drop(ConnectionId connection) { lines_.erase(connection); }

  /// Runs one slice, if any connection can take a reply. Returns whether it did. If the worker has
  /// no `other_work`, a lone connection gets as many as there is spare time for.
  bool step(Outputs& outputs, bool other_work, std::optional<Finished>& finished) {
    for (std::size_t tried = 0; tried < lines_.size(); ++tried) {
      auto next = lines_.upper_bound(last_);
      if (next == lines_.end()) next = lines_.begin();
      auto& [connection, line] = *next;
      last_ = connection;
      if (outputs.congested(connection)) continue;
      const bool alone = !other_work && lines_.size() == 1;
      std::optional<ReplyFrame> frame;
      do {
        frame = line.jobs.front().job->step();
      } while (!frame && alone && outputs.has_spare_time());
      if (frame) {
        finished = Finished{connection, std::move(*frame)};
        line.bytes -= line.jobs.front().charge.bytes();
        line.jobs.pop_front();
        if (line.jobs.empty()) lines_.erase(next);
      }
      return true;
    }
    return false;
  }

 private:
  static constexpr std::size_t kBytesPerJob = 1024;
  static constexpr std::size_t kMaxLineBytes = std::size_t{32} << 20;

  struct Waiting {
    std::unique_ptr<Job> job;
    MemoryBudget::Charge charge;
  };

  struct Line {
    std::deque<Waiting> jobs;
    std::size_t bytes = 0;
  };

  MemoryBudget& budget_;
  std::map<ConnectionId, Line> lines_;
  ConnectionId last_ = 0;
};

}  // namespace farheap::server
