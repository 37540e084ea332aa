// What the parts of one session share: the time, the heap's record, and a few flags.
//
// Events only change state. Each part then looks at its state in `advance()`, does what is due, and
// says through `due()` when to look again. An idle session is woken only for its heartbeat.
#pragma once

#include <algorithm>
#include <atomic>
#include <exception>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "base/clock.hpp"
#include "client/session_io.hpp"
#include "protocol/heap_record.hpp"

namespace farheap::client {

template <class Error>
std::exception_ptr make_error(const std::string& message) {
  return std::make_exception_ptr(Error(message));
}

struct SessionContext {
  SessionContext(SessionIo& world, Duration request_timeout)
      : io(world), timeout(request_timeout) {}

  /// Whether `when` has come. If not, the session will be woken then.
  bool due(Instant when) {
    if (when <= now) return true;
    wake = std::min(wake, when);
    return false;
  }

  /// If the session is woken far too late, its process was stopped, which no peer is blamed for.
  void set_time(Instant time) {
    const Instant expected = std::max(wake, now);
    if (time > expected && time - expected > kMostLateness) overslept += time - expected;
    now = time;
  }
  /// Deadlines leave that time out, so only `has_passed` can read them.
  Instant deadline(Duration patience) const {
    return patience < Instant::max() - now ? now - overslept + patience : Instant::max();
  }
  Instant deadline() const { return deadline(timeout); }
  bool has_passed(Instant deadline) {
    return deadline < Instant::max() - overslept && due(deadline + overslept);
  }

  LinkId dial(const std::string& address) {
    io.dial(++last_link, address);
    return last_link;
  }

  void send(LinkId link, std::string frame) {
    const auto bytes = transport::SharedBytes::from(std::move(frame));
    io.send(link, {&bytes, 1});
  }

  /// Ends the session in the next `advance()`. The first reason stands.
  void fail(std::exception_ptr error) {
    if (!failure) failure = std::move(error);
  }

  /// These act on what one peer's answer says about the whole session.
  void heed(protocol::DataStatus status);
  void heed(const LinkEnd& end);
  void heed(const protocol::SaveNotice& other);
  void fence();

  std::uint32_t shard_count() const { return static_cast<std::uint32_t>(record.shards.size()); }

  /// Whether the record calls the shard lost, and the leader may be about to take that back.
  bool disputes_loss(protocol::ShardIndex shard) const {
    return record.shards[shard].lost && untold_shards.contains(shard);
  }

  static constexpr Duration kMostLateness = std::chrono::milliseconds(250);

  SessionIo& io;
  Duration timeout;
  Instant now;
  Instant wake = Instant::max();
  Duration overslept{};
  LinkId last_link = 0;

  /// Empty until the heap is ours. Its owner epoch is this session's.
  protocol::HeapRecord record;
  /// Shards of which the leader has yet to hear something that may show them to be whole.
  std::set<protocol::ShardIndex> untold_shards;
  /// One that a server has just handed over, for the session to adopt.
  std::optional<protocol::HeapRecord> handed_record;
  /// All that earlier owners, and this one, are known to have saved.
  protocol::SaveNotice save_notice;
  /// Runs of writes that went to a shard that had lost every copy, and so can never be read.
  std::atomic<std::uint64_t> runs_to_lost_shards{0};
  /// The epoch of `record`, once its routes are published. For any thread.
  std::atomic<protocol::Epoch> record_epoch{0};
  /// Whether no leader has been heard lately. For any thread.
  std::atomic<bool> is_leaderless{false};
  /// It is one of a published heap's readers, and no owner.
  bool only_reads = false;
  bool record_is_stale = false;
  bool credit_recalled = false;
  /// Whether this owner can hand its heap over, and whether it has just been asked to.
  bool hands_over = false;
  bool handover_requested = false;
  bool routes_changed = false;
  /// Until the open completes, a lack of descriptors is fatal. Later it is one more outage.
  bool opening = true;
  std::exception_ptr failure;
};

}  // namespace farheap::client
