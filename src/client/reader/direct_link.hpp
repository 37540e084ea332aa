// The reads that one thread has queued for, or in flight to, one worker of one server.
//
// No other thread touches it, so it takes no lock. It serves only while all is well, and repeats
// nothing. A read that is late or gets no plain answer goes to the shared links, which know what
// to do, and so do new ones while this link rests. A late reply that still comes first is theirs.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/spin_lock.hpp"
#include "client/reader/link.hpp"

namespace farheap::client {

/// Each read that a direct link takes gets one of the last two calls, on the link's thread.
class DirectSink {
 public:
  virtual ~DirectSink() = default;

  /// A hint that these are about to be answered.
  virtual void expect(std::span<Read* const> reads) = 0;
  /// The values have been checked, and last until this returns.
  virtual void answered(std::span<const Answer> answers, Instant now) = 0;
  /// True if the read is still wanted. It then has a reference for the shared links, whose sink
  /// will get its answer.
  virtual bool try_share(Read& read) = 0;
};

class alignas(kCacheLineBytes) DirectLink {
 public:
  /// `common` is the shared link to the same worker, and must be open. `number` is this link's
  /// alone. Throws `Unavailable` if it cannot have a socket.
  DirectLink(Link& common, LinkOwner& owner, std::uint64_t number);

  bool takes_reads(Instant now) const {
    return now >= rests_until_ && (in_flight_ < window_ || queued_.size() < kFullRequestReads);
  }
  /// The link that other reads should avoid, while its worker has only just been late. After that,
  /// the shared links find out for themselves, and report it.
  const Link* to_avoid(Instant now) const { return now < avoided_until_ ? &common_ : nullptr; }
  void enqueue(Read& read) { queued_.push_back(&read); }
  bool has_work() const { return receive_at_ != Instant::max() || !queued_.empty(); }
  Instant last_sent() const { return last_sent_; }

  /// Takes in replies if any may have come, or gives up on a late one. True if the sink was called.
  bool receive(Instant now, bool is_busy, DirectSink& sink) {
    return now >= (is_busy ? busy_receive_at_ : receive_at_) && look(now, sink);
  }
  /// Whether a look would probably find a reply.
  bool is_reply_due(Instant now) const { return now >= reply_due_at_; }
  /// True if it sent anything.
  bool send_due(Instant now, Duration gather_time);
  /// Drops its reads, with no call of the sink.
  void forget_reads();

  /// Only while it is open.
  int descriptor() const { return socket_->fd(); }
  void close() { socket_.reset(); }
  /// Any thread may call this.
  void add_stats(LinkStats& total) const;

 private:
  static constexpr std::size_t kSlots = 4;

  struct Request {
    std::uint64_t id = 0;
    Instant sent;
    /// Its reads have been shared, and it holds a reference to each. Those not wanted are null.
    bool is_late = false;
    /// Empty while the slot is free.
    std::vector<Read*> reads;
  };

  Duration patience() const;
  bool may_have_several_replies(Instant now) const;
  bool look(Instant now, DirectSink& sink);
  bool on_reply(std::string_view reply, Instant now, DirectSink& sink);
  void on_no_answer(Read& read, const protocol::ReadItem& item, DirectSink& sink);
  void give_up(Instant now, DirectSink& sink);
  static void forget(Request& request);
  void rest(Instant now, Duration least);
  void send(Instant now);
  void plan_looks(Instant not_before);

  std::vector<Read*> queued_;
  Instant rests_until_;
  Instant receive_at_ = Instant::max();
  Instant busy_receive_at_ = Instant::max();
  Instant last_sent_;
  /// Late requests do not count.
  std::uint8_t in_flight_ = 0;
  std::uint8_t window_;
  std::uint8_t busy_percent_ = 0;
  /// The round trip is to be looked up, since this link has heard nothing that it can go by.
  bool has_been_late_ = false;
  std::uint32_t mean_item_bytes_;
  float mean_reads_;
  const bool has_disk_;

  Instant reply_due_at_ = Instant::max();
  Instant late_at_ = Instant::max();
  Instant forget_at_ = Instant::max();
  Instant avoided_until_;
  Duration next_rest_;
  Duration round_trip_;
  Duration fastest_trip_;
  std::uint64_t next_serial_;
  std::array<Request, kSlots> requests_;
  std::unique_ptr<transport::DatagramClient> socket_;
  Link& common_;
  LinkOwner& owner_;

  std::atomic<std::uint64_t> requests_sent_{0};
  std::atomic<std::uint64_t> replies_{0};
  std::atomic<std::uint64_t> late_reads_{0};
  std::atomic<std::uint64_t> bytes_sent_{0};
  std::atomic<std::uint64_t> bytes_received_{0};
};

}  // namespace farheap::client
