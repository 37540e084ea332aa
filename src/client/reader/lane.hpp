// A set of links that are polled together.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <forward_list>

#include "client/reader/link.hpp"
#include "client/reader/pace.hpp"

namespace farheap::client {

/// Thread-safe, but calls of `add` and `remove` must take turns.
class Lane {
 public:
  void add(Link& link);
  /// The link must outlive the lane, because a thread may still be looking at it.
  void remove(const Link& link);

  /// Sends what is queued, with no gathering.
  void send_now(Instant now);
  Instant next_due(Instant now, Pace pace) const;
  /// A hint that `poll` is about to find something to do.
  void expect_poll() const;
  Polled poll(Instant now, Pace pace);
  /// Polls the links that have sent nothing since then. True if any reply came.
  bool poll_quiet_links(Instant now, Instant since);
  bool has_work() const;
  /// Whether a thread seems to have stopped while it was serving one of the links.
  bool is_held_up(Instant now) const;
  /// How many links are sending often.
  int active_links(Instant now) const;
  /// `Duration::max()` if it has no link.
  Duration shortest_round_trip() const;

 private:
  /// A place is never used twice, since a link that has gone may still change its flag.
  struct alignas(kCacheLineBytes) Row {
    std::atomic<std::uint32_t> awake{0};
    std::uint32_t used = 0;
    std::atomic<Row*> next{nullptr};
    std::array<std::atomic<Link*>, 6> links{};
  };
  enum class Among : std::uint8_t { kAwake, kAll };

  /// Stops at the first link that passes.
  template <class Test>
  bool any_link(Among among, Test test) const;
  template <class Visit>
  void for_each_link(Among among, Visit visit) const;
  Pace fitted(Pace pace, Instant now) const;
  Polled serve_one(Instant now, Pace pace);
  template <class Filter>
  Polled poll_if(Filter wanted, Instant now, Pace pace);

  Row first_row_;
  /// The newest comes first. A thread may still be on one that has left the chain.
  std::forward_list<Row> later_rows_;
};

}  // namespace farheap::client
