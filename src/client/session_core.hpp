// The owner's side of the protocol for one heap, with no I/O, clock, thread or randomness.
//
// A driver calls `set_time`, then any events and requests, then `advance`, which says when to call
// it again. The calls mean what `HeapSession`'s do. Callbacks must not call back into the core.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/dropper.hpp"
#include "client/idle_witness.hpp"
#include "client/leveller.hpp"
#include "client/lifelines.hpp"
#include "client/opening.hpp"
#include "client/reader_lease.hpp"
#include "client/save_notifier.hpp"
#include "client/stream_reader.hpp"
#include "client/upload_watch.hpp"

namespace farheap::client {

struct CoreOptions {
  std::vector<std::string> coordinators;
  protocol::OpenHeap open;
  Duration timeout{};
  /// Runs on a thread that spends credit, to ask for an `advance`.
  std::function<void()> on_low_credit;
  Opening::Manner manner;
  bool hands_over = false;
  /// Reads the current version that is published under the name, unless it is this heap.
  std::optional<protocol::HeapId> reads_other_than;
};

class SessionCore {
 public:
  SessionCore(SessionIo& io, CoreOptions options, Instant now, Done opened);

  void set_time(Instant now) { context_.set_time(now); }
  void on_frame(LinkId link, std::string_view frame);
  void on_end(LinkId link, const LinkEnd& end);
  /// Returns `Instant::max()` when only an event or a request can give it more to do.
  Instant advance();
  /// Does a small part of the next `advance` early, and returns whether there was any.
  bool send_one_frame() { return !context_.failure && replicator_.send_one_frame(); }
  bool is_open() const { return stage_ == Stage::kOpen; }
  /// It has no link left, and will use its `SessionIo` no more.
  bool ended() const { return stage_ == Stage::kEnded; }

  // The rest is for a session that has opened.
  const protocol::HeapRecord& record() const { return context_.record; }
  bool was_handed_over() const { return opening_ && opening_->was_heeded(); }
  std::uint64_t version() const { return version_; }
  /// These six are thread-safe.
  protocol::Epoch record_epoch() const { return context_.record_epoch; }
  bool is_leaderless() const { return context_.is_leaderless; }
  Purse& purse() { return credit_.purse(); }
  std::uint64_t pool_bytes() const { return credit_.pool_bytes(); }
  std::uint64_t upload_progress() const { return upload_watch_.progress(); }
  std::uint64_t runs_to_lost_shards() const { return context_.runs_to_lost_shards; }

  void charge(protocol::ShardIndex shard, std::uint64_t bytes, Done done,
              ChargeName name = nullptr);
  void hurry(ChargeName name) { credit_.hurry(name); }
  void withdraw(ChargeName name) { credit_.withdraw(name); }
  void expect_journal(JournalFootprint journal) { credit_.expect_journal(journal); }
  void pledge(const std::vector<std::uint64_t>& bytes, Done heard);
  void cover(bool may_wait, Reply<bool> reply);
  void end_cover() { credit_.end_cover(); }
  void return_unused_credit(Done heard);
  void settle(const std::vector<std::uint64_t>& bytes);
  void write(WriteBatch batch, Done saved);
  void drop(protocol::ContainerId container, Done saved, bool counts_losses = true);
  void read(protocol::ContainerId container, std::string key, StreamReader::ValueReply reply,
            std::size_t expected_bytes = 0);
  void report_corrupt(protocol::ServerId server, protocol::ContainerId container, std::string key);
  void report_silent(protocol::ServerId server);
  void report_bad_path(protocol::ServerId server, bool only_large);
  void scan(const ScanRequest& request, const Reply<ScanPage>& reply);
  void count(protocol::ContainerId container, Reply<std::uint64_t> reply);
  void call_agent(AgentRequest request, const Reply<AgentPage>& reply);
  void on_fenced(Done fenced);
  void on_recall(std::function<void()> recalled) { credit_.on_recall(std::move(recalled)); }
  void on_handover_request(std::function<void()> asked) { handover_requested_ = std::move(asked); }
  void repeat(Duration interval, std::function<void()> action);
  void close(bool destroy, Done done, const std::exception_ptr& reason = nullptr);
  /// Closes once the containers have been dropped, or that has taken too long.
  void drop_and_close(const std::vector<protocol::ContainerId>& containers, Done done);
  void publish(const std::vector<protocol::ContainerId>& garbage, protocol::Publication publication,
               Reply<std::uint64_t> reply);

 private:
  enum class Stage : std::uint8_t { kOpening, kOpen, kClosing, kEnded };

  void on_open_reply(const protocol::HeapReply& reply);
  void on_record(const protocol::HeapRecord& record);
  void adopt(const protocol::HeapRecord& record);
  void publish_routes();

  void work();
  void run_due_callbacks();
  void show_life_to_servers();
  void check_open();
  void finish_opening();
  void drop_before_closing(const std::vector<protocol::ContainerId>& containers, Done done);
  void check_last_drops();
  void begin_closing(Done done, const std::exception_ptr& reason);
  void ask_to_close(bool destroy);
  void check_close();
  std::exception_ptr closed_error() const;
  void fail_requests();
  void end(const std::exception_ptr& error);

  // In session_published.cpp.
  bool is_known_to_be_saved() const;
  void publish_when_saved();
  void ask_to_publish();
  std::exception_ptr unanswered_publication() const;
  void adopt_as_reader(const protocol::HeapRecord& record);
  void work_as_reader(ReaderLease& lease);
  std::exception_ptr read_only_error() const;

  /// False, after calling back with the reason, if the session takes no more requests.
  template <class Callback, class... Result>
  bool admit(const Callback& callback, Result... nothing) {
    if (!context_.failure && !after_last_drops_) return true;
    callback(context_.failure ? context_.failure : closed_error(), std::move(nothing)...);
    return false;
  }
  /// The same for what only an owner may do.
  template <class Callback, class... Result>
  bool admit_change(const Callback& callback, Result... nothing) {
    if (!context_.only_reads) return admit(callback, std::move(nothing)...);
    callback(read_only_error(), std::move(nothing)...);
    return false;
  }

  SessionContext context_;
  CoordinatorLink coordinator_;
  ServerLinks links_;
  Lifelines lifelines_{context_, coordinator_, links_};
  CreditBook credit_;
  Replicator replicator_;
  UploadWatch upload_watch_{context_, links_, replicator_};
  Leveller leveller_;
  Dropper dropper_{context_, replicator_};
  SaveNotifier save_notifier_;
  IdleWitness idle_witness_{context_, coordinator_, replicator_};
  ShardRequests requests_;
  StreamReader reader_;
  /// An owner has the first, and a reader the second.
  std::optional<Opening> opening_;
  std::optional<ReaderLease> lease_;

  Stage stage_ = Stage::kOpening;
  Done stage_done_;  // Of the open, and later of the close.
  Done after_last_drops_;
  std::size_t last_drops_left_ = 0;
  Done fenced_;
  std::function<void()> handover_requested_;
  std::function<void()> repeated_;
  Duration repeat_interval_{};
  Instant repeat_at_;
  Instant close_deadline_;
  Instant show_life_at_;
  bool destroying_ = false;
  std::optional<protocol::Publication> publish_as_;  // Until the leader has answered.
  std::exception_ptr publication_error_;
  std::uint64_t version_ = 0;
  Instant reach_shards_by_;
};

}  // namespace farheap::client
