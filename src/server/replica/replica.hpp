// One worker's side of the protocol: frames, control messages and ticks go in, and `Outputs` come
// out. It has no I/O, clock or randomness, so the simulator runs it as it is.
//
// A whole server is one `Holdings`, a `Replica` and a `DatagramReads` for each worker, and a
// `Reporter`. One thread uses a replica, and is inside its lane from construction.
#pragma once

#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "agents/registry.hpp"
#include "server/disk/checkpointer.hpp"
#include "server/disk/sync_gate.hpp"
#include "server/replica/comparer.hpp"
#include "server/replica/filler.hpp"
#include "server/replica/job_queue.hpp"
#include "server/replica/read_through.hpp"
#include "server/replica/releaser.hpp"
#include "server/replica/scrubber.hpp"
#include "server/replica/snapshot_readers.hpp"
#include "server/replica/spiller.hpp"
#include "server/replica/stream_writer.hpp"
#include "transport/credentials.hpp"

namespace farheap::server {

class Replica {
 public:
  Replica(Holdings& holdings, std::size_t worker, const agents::Registry& agents, Outputs& outputs,
          std::size_t page_bytes = protocol::kPageBytes, const ScrubPace& scrub_pace = {});

  /// For accepted connections only. The others report both dialled and accepted ones.
  /// `seen` has the connection's segment size, as its ID, and the peer's port.
  void on_accept(ConnectionId connection, transport::Identity identity,
                 protocol::ChannelOffer seen = {});
  void on_frame(ConnectionId connection, std::string_view frame);
  void on_close(ConnectionId connection);
  /// Comes before that if the peer's host has closed the connection in good order.
  void on_host_closed(ConnectionId connection);
  /// All control messages go to the same worker.
  void on_control(const protocol::ControlMessage& message);

  /// Gives the time. Call it before other input, and every 20 ms or so while `wants_ticks()`.
  void tick(Instant now);
  bool wants_ticks() const {
    return filler_.wants_ticks() || read_through_.wants_ticks() || releaser_.wants_ticks() ||
           comparer_.wants_ticks() || readers_.wants_ticks() || lane_.awaits_others() ||
           !held_greetings_.empty() || (checkpointer_ && checkpointer_->wants_ticks()) ||
           (spiller_ && spiller_->wants_ticks());
  }
  /// Then `work` must be called again soon, whatever it has returned.
  bool awaits_flash() const {
    return spiller_ && (lane_.flash()->reader.is_busy() || lane_.flash()->writer.is_busy() ||
                        !awaiting_flash_.empty());
  }
  /// Does a few microseconds of long requests and upkeep. Call it until it returns false.
  /// Repairs give way unless the streams have nothing waiting.
  /// Scans and agents wait unless `with_jobs`.
  bool work(bool streams_idle = true, bool with_jobs = true);
  bool has_jobs() const { return !jobs_.empty() || !plug_in_jobs_.empty(); }
  /// Scrubbing asks for no ticks, and makes up for a sleep of `Scrubber::kLongestSleep`.
  bool is_scrub_due(Instant now) const { return scrubber_.is_due(now); }

 private:
  struct Peer {
    transport::Identity identity;
    protocol::ChannelOffer seen;
    Owner owner;             // Set by an owner's greeting.
    bool is_server = false;  // Set by another server's.
    bool told_fenced = false;
    bool has_pulled = false;
    std::size_t withheld_answers = 0;         // Since its first pull.
    protocol::Epoch handed_epoch = 0;         // Of the last record that it was given.
    std::optional<protocol::Hello> lifeline;  // The greeting that made it one.
    std::shared_ptr<void> readers_place;
  };

  struct Call {
    ConnectionId connection;
    Peer& peer;
    std::uint64_t id;
    std::string_view frame;
    std::optional<Pulled> pulled;  // Set when a read has waited for its pulls.
    bool skips_gate = false;       // An owner's read or urgent ping, even if it is refused.
  };

  /// A new owner's greeting, which waits until the owner that it deposed has hung up.
  struct HeldGreeting {
    ConnectionId connection;
    std::uint64_t id;
    Instant until;
  };

  void take_frame(ConnectionId connection, std::string_view frame,
                  const std::optional<Pulled>& pulled = {});
  template <class Request>
  void dispatch(const Call& call, const Request& request);
  void serve(const Call& call, const protocol::Hello& hello);
  void serve(const Call& call, const protocol::Ping& ping);
  void serve(const Call& call, const protocol::UrgentPing& ping);
  void serve(const Call& call, const protocol::Write& write);
  void serve(const Call& call, const protocol::AskCredit& request);
  void serve(const Call& call, const protocol::ClaimCredit& claim);
  void serve(const Call& call, const protocol::Read& read);
  void serve(const Call& call, const protocol::Mend& mend);
  void serve(const Call& call, const protocol::Scan& scan);
  void serve(const Call& call, const protocol::Count& count);
  void serve(const Call& call, const protocol::CallAgent& request);
  void serve(const Call& call, const protocol::ReadTail& request);
  void serve(const Call& call, const protocol::Pull& pull);
  void serve(const Call& call, const protocol::PullNewer& pull);
  void serve(const Call& call, const protocol::PullStretch& pull, bool may_be_unchecked = false);
  void serve(const Call& call, const protocol::PullUnchecked& request) {
    serve(call, request.pull, true);
  }
  void serve(const Call& call, const protocol::SaveNotice& save_notice);
  void serve(const Call& call, const protocol::AskState& request);
  void serve(const Call& call, const protocol::PullTail& pull);
  /// Null if the request has been refused.
  std::shared_ptr<HeapCopy> admit_comparison(const Call& call, const protocol::AskState& request);
  /// Null if the pull has been refused.
  std::shared_ptr<HeapCopy> admit_pull(const Call& call, const protocol::Pull& pull,
                                       bool may_be_unchecked = false);
  /// Returns whether the read now waits for pulls.
  template <class Request>
  bool pull_first(const Call& call, const Request& request);
  void resume_reads();
  void mend_from_other_copies(const Call& call, const protocol::Mend& mend);
  /// Serves the request again once flash has given something.
  void await_flash(const Call& call);
  bool resume_after_flash();
  void serve_reader(const Call& call, const protocol::DataRequest& request);
  void welcome(const Call& call);
  protocol::DataStatus greet_owner(Peer& peer, const protocol::Hello& hello);
  protocol::DataStatus greet_lifeline(Peer& peer, const protocol::Hello& hello);

  /// Every frame to a peer that has dialled this server goes this way.
  void send(ConnectionId connection, ReplyFrame frame, bool skips_gate = false);
  void reply(const Call& call, protocol::DataReply::Body body);
  void refuse(const Call& call, protocol::DataStatus status, std::string_view reason = {});
  void enqueue(const Call& call, std::unique_ptr<Job> job, std::size_t more_bytes = 0,
               bool is_plug_in = false);
  /// Sends the record, if the status says that the owner has missed it.
  void hand_over_record(const Call& call, protocol::DataStatus status);
  void expel(ConnectionId connection);
  void want_record(protocol::HeapId heap);
  void adopt(const protocol::HeapRecord& record);
  /// Starts the work that a heap's record calls for.
  void follow(const std::shared_ptr<HeapCopy>& heap, const protocol::HeapRecord& record);
  void start_digest(const protocol::WantDigest& request);
  void tell_deposed_owners();
  void answer_held_greetings();
  bool run_job(JobQueue& jobs, bool other_work);

  Holdings& holdings_;
  Lane& lane_;
  MemoryBudget& budget_;
  WorkerCounts& counts_;
  const agents::Registry& agents_;
  Outputs& outputs_;
  const std::size_t page_bytes_;
  std::map<ConnectionId, Peer> peers_;
  StreamWriter writer_;
  UpkeepQueue upkeep_;
  PageMerger merger_;
  Filler filler_;
  Scrubber scrubber_;
  ReadThrough read_through_;
  SnapshotReaders readers_;
  Releaser releaser_{holdings_, lane_, outputs_};
  Comparer comparer_{holdings_, outputs_, merger_};
  SyncGate gate_{holdings_.archive()};
  std::optional<Checkpointer> checkpointer_;
  std::optional<Spiller> spiller_;
  std::vector<ReadThrough::Request> awaiting_flash_;
  std::uint64_t flash_progress_ = 0;
  bool follows_restored_heaps_;  // At its first tick.
  JobQueue jobs_{budget_};
  JobQueue plug_in_jobs_{budget_};  // Apart, so that one that hangs holds up no scan or query.
  JobQueue pulls_{budget_};
  std::uint32_t turns_without_pulls_ = 0;
  std::uint64_t depositions_seen_ = 0;
  std::vector<HeldGreeting> held_greetings_;
  std::set<protocol::HeapId> wanted_lately_;
  Instant wanted_since_;
  Instant now_;
};

}  // namespace farheap::server
