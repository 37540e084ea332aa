// The reads that are queued for, or in flight to, one worker of one server.
//
// Any thread may queue reads and poll, so misses share packets. One that finds another thread
// there goes on, and does not wait for it.
// Each queued or sent read holds one reference.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/spin_lock.hpp"
#include "client/read_routes.hpp"
#include "client/reader/dated_lock.hpp"
#include "client/reader/hedge_budget.hpp"
#include "client/reader/inboxes.hpp"
#include "client/reader/pace.hpp"
#include "client/reader/path_trial.hpp"
#include "client/reader/read.hpp"
#include "client/reader/requests.hpp"
#include "client/reader/steering.hpp"
#include "protocol/datagram_read.hpp"
#include "transport/datagram_client.hpp"

namespace farheap::client {

class Link;
using Reads = absl::InlinedVector<Read*, 32>;

/// Decides what becomes of the reads that a link could not get answered.
class LinkOwner {
 public:
  virtual ~LinkOwner() = default;
  /// Takes over one reference to the read.
  virtual void reroute(Read& read, const Link* avoid) = 0;
  /// The later of `silent_since` for this link and for the read's other copy. It takes no lock.
  virtual Instant all_silent_since(const Read& read, const Link& link) const = 0;
  /// No wait for a reply, or before a repeat, is longer.
  virtual Duration longest_wait() const = 0;
  /// The shortest that any shared link has.
  virtual Duration round_trip() const = 0;
};

struct LinkStats {
  std::uint64_t requests = 0;
  std::uint64_t replies = 0;
  std::uint64_t hedged_reads = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_received = 0;
};

class Link {
 public:
  /// Throws `Unavailable` if it cannot have a socket.
  Link(protocol::ServerId server, const ReadChannel& channel, LinkOwner& owner, ReadSink& sink);
  /// Another lane's link to the same worker as `common`, which must be open.
  Link(Link& common, LaneIndex lane);

  /// Its lane calls this before any other thread has the link.
  void set_flag(AwakeFlag awake) { awake_ = awake; }
  /// Takes over one reference. False if the link is closed.
  bool enqueue(Read& read) { return try_enqueue(std::array{&read}) != 0 || enqueue_slowly(read); }
  /// The same for the first few of one thread's reads of one kind. Returns how many, which may be
  /// none.
  std::size_t try_enqueue(std::span<Read* const> reads) {
    return reads.front()->bulk ? 0 : inboxes_.try_drop_off(reads.front()->inbox, reads, awake_);
  }
  void prefetch_inbox(std::uint32_t number) const { inboxes_.expect_drop_off(number); }
  bool awaits_replies() const { return has_work_.load(std::memory_order_relaxed); }
  bool has_work() const { return !is_dozing() && (awaits_replies() || inboxes_.have_mail()); }
  /// It has had nothing to do for a while, and polls can pass it by.
  bool is_dozing() const { return !awake_.is_set(); }
  /// Whether a thread seems to have stopped while it was serving this link.
  bool is_held_up(Instant now) const;
  /// The same, if that has been noticed. It is cheap enough for each read.
  bool is_known_to_be_held_up() const {
    return seemed_held_up_.load(std::memory_order_relaxed) && is_held_up(Clock::now());
  }
  /// When an ordinary request last left.
  Instant last_sent() const { return last_sent_.load(std::memory_order_relaxed); }
  bool sends_often() const { return sends_often_.load(std::memory_order_relaxed); }
  bool is_due_to_send(Instant now, Duration gather_time) const;
  /// True if it sent anything.
  bool send_due(Instant now, Duration gather_time);
  /// When `poll` will next have something to do, unless more is queued.
  Instant next_due(Instant now, Pace pace) const;
  /// Starts to load what `poll` changes, which another core may have changed last.
  void expect_poll() const;
  /// Takes in replies, hedges late requests and sends.
  Polled poll(Instant now, Pace pace);
  /// These two act on what this link's worker has said, and take over one reference to each read.
  /// A null read's item is passed by.
  void take_answers(protocol::ReadReplyParser& reply, std::span<Read*> reads, Instant now);
  void on_no_answer(Read& read, protocol::ReadStatus status, std::size_t large_bytes);
  /// Frees the socket, and returns the references that the link held.
  Reads close();

  /// A request is overdue and nothing has come since, so other copies should be tried first.
  bool is_suspect() const { return silent_since() != Instant::max(); }
  /// When it became suspect, or `Instant::max()`.
  Instant silent_since() const { return silent_since_.load(std::memory_order_relaxed); }
  /// For how long it had been suspect when its timers last ran. Negative if it is not.
  Duration silence() const { return timed_at_.load(std::memory_order_relaxed) - silent_since(); }
  /// More is queued than the server will take.
  bool is_backed_up() const { return backed_up_.load(std::memory_order_relaxed); }
  /// Its datagrams, or the large ones, get no answer. It takes no reads until they do again.
  bool has_bad_path() const { return bad_path_.load(std::memory_order_relaxed); }
  bool is_in_trouble() const { return is_suspect() || is_backed_up() || has_bad_path(); }
  /// There is no reason to consider any other link.
  bool is_at_ease(Instant now) const {
    return !is_in_trouble() && !may_call_for_steering() && !has_met_a_queue(now) &&
           !seemed_held_up_.load(std::memory_order_relaxed);
  }
  /// Whether a reply has lately said that requests queue at the server.
  bool has_met_a_queue(Instant now) const {
    return now < queue_heard_at_.load(std::memory_order_relaxed) + kQueueMemory;
  }
  bool may_call_for_steering() const { return strained_.load(std::memory_order_relaxed); }
  /// Empty if nothing has been heard lately.
  std::optional<Condition> condition(Instant now);
  protocol::ServerId server() const { return server_; }
  LaneIndex lane() const { return lane_; }
  /// These two only while it is open.
  int descriptor() const { return socket_->fd(); }
  std::unique_ptr<transport::DatagramClient> open_sibling() const {
    return socket_->open_sibling();
  }
  Duration round_trip() const { return round_trip_.load(std::memory_order_relaxed); }
  /// Adds what a lone read touches.
  void list_state(PrefetchList& list, Instant now);
  void add_stats(LinkStats& total);

 private:
  static constexpr std::size_t kSlots = 32;
  static constexpr std::uint32_t kAllSlots = ~std::uint32_t{0};

  static constexpr Duration kForcedHedgeTime = std::chrono::milliseconds(2);

  template <class T>
  static void store_if_changed(std::atomic<T>& target, T value) {
    if (target.load(std::memory_order_relaxed) != value)
      target.store(value, std::memory_order_relaxed);
  }

  struct Request {
    std::uint64_t id = 0;
    Instant sent;
    Instant deadline;
    std::uint32_t expected_bytes = 0;
    bool bulk = false;
    bool overdue = false;
    bool hedged = false;
    bool missing = false;
    std::vector<Read*> reads;
  };
  /// Ordinary reads and scans queue apart, and never share a request.
  struct Queue {
    std::size_t size() const { return reads.size() - head; }

    std::vector<Read*> reads;
    std::size_t head = 0;
    std::uint32_t in_flight = 0;
    std::uint32_t mean_item_bytes = 0;
    Instant last_sent;
  };
  using RequestBuffer = std::array<char, protocol::kMaxReadRequestBytes>;

  Link(protocol::ServerId server, std::unique_ptr<transport::DatagramClient> socket,
       LinkOwner& owner, ReadSink& sink);

  std::string_view take_request(Instant now, RequestBuffer& buffer);
  Instant urgent_may_go_at() const;
  Instant bulk_may_go_at() const;
  Queue* queue_to_send(Instant now);
  Instant gathered_at(Duration gather_time) const;
  bool enqueue_slowly(Read& read);
  Instant look_at(Pace pace) const;
  bool is_drowsy(Instant now) const;
  void doze();
  bool receive(Instant now);
  void on_reply(std::string_view reply, Instant now);
  std::span<Read*> settle_request(const protocol::ReadReplyParser& reply, std::size_t bytes,
                                  Instant now, std::span<Read*> room);
  void ask_to_follow(protocol::ReadRequestBuilder& request, std::span<Read* const> reads);
  void take_followed(const protocol::ReadReplyParser& reply, std::span<Read* const> reads,
                     Instant now);
  void note_forgotten_reply(Instant now);
  void run_timers(Instant now);
  void on_deadline(Request& request, Instant now, Reads& to_reroute);
  Instant hedge_time(const Request& request, Instant now);
  void become_suspect(Instant now);
  void hedge(Request& request, Instant now, Reads& to_reroute);
  void start_trial(const Request& request, Instant now);
  void forget(Request& request, Instant now);
  void send_probe(std::string_view request);
  void note_trip(Duration trip, bool follows_a_pause, Instant now);
  Condition last_condition() const;
  void leave_window(const Request& request);
  void take_queued(Reads& out);
  void publish_state();
  Duration patience() const;

  // Read by every poll, and written rarely.
  AwakeFlag awake_;
  std::atomic<Instant> silent_since_{Instant::max()};
  std::atomic<bool> backed_up_{false};
  std::atomic<bool> bad_path_{false};
  mutable std::atomic<bool> seemed_held_up_{false};
  std::atomic<bool> strained_{false};
  std::atomic<Instant> queue_heard_at_{};
  std::atomic<std::uint8_t> busy_percent_{0};
  LaneIndex lane_ = kCommonLane;
  const protocol::ServerId server_;
  LinkOwner& owner_;
  ReadSink& sink_;
  std::unique_ptr<transport::DatagramClient> socket_;  // Reset under both socket locks.
  std::size_t max_bytes_in_flight_;
  /// The link whose scans give way to this one's reads, and when they last had cause to.
  Link* scans_link_ = this;
  std::atomic<Instant> shared_at_{Instant::min()};

  // What a poll checks before it takes any lock.
  alignas(kCacheLineBytes) std::atomic<bool> has_work_{false};
  std::atomic<bool> expects_several_{false};
  std::atomic<bool> sends_often_{false};
  std::atomic<bool> sends_lone_reads_{false};
  /// Ordinary reads have left the inboxes, and are still gathering.
  std::atomic<bool> has_gathered_{false};
  std::atomic<Instant> send_at_{Instant::max()};
  /// When reads in the inbox may go.
  std::atomic<Instant> open_at_{Instant::min()};
  std::atomic<Instant> last_sent_{};
  /// When a reply can first have come, and when one probably has.
  std::atomic<Instant> receive_at_{Instant::max()};
  std::atomic<Instant> reply_likely_at_{Instant::max()};
  std::atomic<Instant> timers_at_{Instant::max()};

  alignas(kCacheLineBytes) DatedLock send_lock_;

  alignas(kCacheLineBytes) DatedLock receive_lock_;

  // `lock_` guards the rest, and is never held across a system call.
  alignas(kCacheLineBytes) DatedLock lock_;
  std::atomic<Duration> round_trip_;
  bool closed_ = false;
  bool measured_ = false;
  std::uint16_t window_ = 4;
  std::uint8_t load_ = 0;
  float mean_reads_ = 1;  // In an ordinary request.
  std::uint32_t used_slots_ = 0;
  Queue urgent_;
  Queue bulk_;
  std::size_t bytes_in_flight_ = 0;
  std::uint64_t next_serial_ = 1;
  HedgeBudget hedges_;
  Duration fastest_trip_{};
  Duration mean_gap_ = std::chrono::microseconds(200);  // Between ordinary requests.
  Instant last_reply_;
  Instant clipped_at_;
  Instant slowed_at_;
  Instant forgotten_sent_at_;
  Instant report_at_;
  std::atomic<Instant> timed_at_{};
  PathTrial trial_;
  LinkStats stats_;
  std::vector<Request> requests_;

  Inboxes inboxes_;  // It has locks of its own, and comes last.
};

}  // namespace farheap::client
