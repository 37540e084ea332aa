// Keeps the buffers of one worker's connections within the server's memory.
//
// A frame is not read until there is room to hold it, so TCP slows its sender. Replies count until
// they are sent. A peer that holds memory which others want, and moves no byte for a second, loses
// its connection.
#pragma once

#include <absl/container/node_hash_map.h>

#include <functional>
#include <optional>
#include <vector>

#include "server/replica/holdings.hpp"
#include "server/replica/outputs.hpp"
#include "transport/connection.hpp"

namespace farheap::server {

class LinkMemory {
 public:
  /// `hang_up` closes a connection, and removes it from here.
  LinkMemory(transport::EventLoop& loop, MemoryBudget& budget, WorkerCounts& counts,
             std::function<void(ConnectionId)> hang_up);

  void add(ConnectionId id, transport::Connection& connection);
  void remove(ConnectionId id) { links_.erase(id); }

  /// The connection's handler of that name. After false, it resumes the connection when it can.
  bool resize_buffer(ConnectionId id, std::size_t bytes);
  /// Frees what has been copied of a large frame, if memory is short.
  void note_copied(ConnectionId id, std::string_view copied);
  void end_frame(ConnectionId id);
  void send(ConnectionId id, ReplyFrame frame);

 private:
  struct Link {
    transport::Connection* connection = nullptr;
    MemoryBudget::Charge itself;
    MemoryBudget::Charge buffer;
    std::uintptr_t freed_to = 0;             // The address up to which the buffer has been freed.
    std::optional<MemoryBudget::Turn> turn;  // While it waits for a buffer.
    std::uint64_t bytes_moved = 0;           // As of the last check.
    int idle_checks = 0;
  };

  void pause(ConnectionId id, Link& link);
  bool try_resume(ConnectionId id);
  bool has_too_much_unsent(const Link& link);
  bool has_stalled(Link& link);
  void check_links();
  void plan_check();

  MemoryBudget& budget_;
  WorkerCounts& counts_;
  const std::function<void(ConnectionId)> hang_up_;
  absl::node_hash_map<ConnectionId, Link> links_;
  std::vector<ConnectionId> paused_;
  std::uint64_t shortages_seen_ = 0;
  transport::Timer resume_timer_;
  transport::Timer check_timer_;
};

}  // namespace farheap::server
