// The reads of a thread that takes turns, on links that it has borrowed from the heap's reader.
//
// They move only while that thread calls `exchange`, so nobody else may wait for one.
#pragma once

#include <chrono>
#include <cstdint>
#include <vector>

#include "client/reader/direct_link.hpp"
#include "client/reader/reader.hpp"

namespace farheap::client {

/// For one thread at a time.
class DirectReader {
 public:
  DirectReader(Reader& reader, DirectSink& sink) : reader_(reader), sink_(sink) {}
  DirectReader(const DirectReader&) = delete;
  DirectReader& operator=(const DirectReader&) = delete;
  /// The sink hears no more of the reads that are left.
  ~DirectReader();

  /// The server to ask whenever it has a copy, or zero for none. Threads with the same server and
  /// different `turn`s ask different workers.
  void aim_at(protocol::ServerId server, std::uint32_t turn) {
    own_server_ = server;
    turn_ = turn;
  }
  /// It goes by the routes as they are now. The read may go to the shared links at once.
  void enqueue(Read& read) {
    const Pair& pair = reader_.pair_of(read.hash);
    Copy* const copy = pair.in_order(pair.other_choice == own_server_).front();
    if (copy == last_.copy && last_.link != nullptr && last_.link->takes_reads(read.started))
        [[likely]] {
      return last_.link->enqueue(read);
    }
    enqueue_slowly(read, copy);
  }
  /// After a turn's last `enqueue`.
  void send_early();
  /// A stage of a turn. True if the sink was called.
  bool exchange(Instant now, bool is_idle);
  /// For another point of the turn. It looks only where it will probably find something.
  bool take_due_replies(Instant now);
  /// Turns lengthen as their thread runs short of time, and only then are packets worth a long
  /// wait.
  Duration gather_time() const;
  /// Whether it has just been sending often, to so many servers that a lone thread needs relief.
  bool needs_relief(Instant now) const {
    return mean_gap_ < kLongGap / 4 && now < last_sent_ + kLongGap &&
           std::ssize(links_) >= KeptLanes::kLinksWorthRelieving;
  }

 private:
  static constexpr Duration kLongGap = std::chrono::microseconds(200);

  struct Borrowed {
    Copy* copy = nullptr;
    DirectLink* link = nullptr;
    std::uint32_t worker = 0;
  };

  void enqueue_slowly(Read& read, Copy* copy);
  Borrowed link_to(Copy& copy, Instant now);
  Duration present_gather_time() const;
  void send_due(DirectLink& link, Instant now, Duration gather_time);
  void give_back_unused(Instant now);

  Reader& reader_;
  DirectSink& sink_;
  protocol::ServerId own_server_ = 0;
  std::uint32_t turn_ = 0;
  Borrowed last_;
  std::vector<Borrowed> links_;
  /// Those that may have reads. The last one used is always among them.
  std::vector<DirectLink*> active_;
  Instant last_turn_;
  /// The mean length of the turn that is under way at a random moment.
  Duration mean_turn_{};
  Duration idle_since_send_{};
  Instant last_sent_;
  Duration mean_gap_ = kLongGap;
  Instant borrow_at_;
  Instant tidy_at_;
};

}  // namespace farheap::client
