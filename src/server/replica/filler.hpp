// Completes the shards that one worker has been dealt, by pulling them from their sources.
//
// A few fills run at once, each with one page in flight on a connection of its own: that is the
// throttle, and it bounds the memory. A fill that is interrupted resumes from its cursor.
#pragma once

#include <array>
#include <deque>
#include <memory>

#include "base/clock.hpp"
#include "server/replica/holdings.hpp"
#include "server/replica/outputs.hpp"
#include "server/replica/write_run.hpp"

namespace farheap::server {

class Filler {
 public:
  Filler(Holdings& holdings, std::size_t worker, Outputs& outputs);

  /// Starts, retries and gives up fills. Call it every few tens of milliseconds while `busy()`.
  void tick(Instant now);
  bool busy() const { return busy_; }

  /// Both return false if the connection is not one of the filler's.
  bool on_frame(ConnectionId connection, std::string_view frame);
  bool on_close(ConnectionId connection);

 private:
  struct Progress {
    std::shared_ptr<Fill> fill;
    protocol::ContainerId container = 0;
    std::uint64_t hash = 0;
    std::optional<Instant> unanswered_since;
    Instant not_before;
    Duration patience{};
  };

  struct Puller {
    ConnectionId connection = 0;
    protocol::ServerId source = 0;
    std::optional<Progress> progress;
    std::uint64_t request = 0;
    Instant asked_at;
  };

  Puller* puller_of(ConnectionId connection);
  void watch(Puller& puller);
  void start_next(Puller& puller);
  void ask(Puller& puller);
  void take_page(Puller& puller, const protocol::ObjectPage& page);
  bool merge(const Fill& fill, const protocol::ObjectPage& page);
  void note_silence(Progress& progress) const;
  void put_back(Puller& puller);
  void hang_up(Puller& puller);

  Holdings& holdings_;
  const std::size_t worker_;
  Lane& lane_;
  Outputs& outputs_;
  std::array<Puller, 4> pullers_;
  std::deque<Progress> waiting_;
  WriteRun run_;
  Instant now_;
  Instant next_look_;
  std::uint64_t fills_seen_ = 0;
  std::uint64_t last_request_ = 0;
  bool busy_ = false;
};

}  // namespace farheap::server
