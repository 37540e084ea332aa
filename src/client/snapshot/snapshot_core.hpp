// The reader's side of protocol/snapshot.hpp, with no I/O, clock, thread or randomness.
//
// It is driven as a `SessionCore` is. Each shard is read from any copy that took the snapshot, so
// it outlasts the owner, the leader and either server. Every snapshot of a closed heap is the same
// until that is opened, so there it outlasts both, by taking another. Callbacks must not call back
// into it.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/coordinator_link.hpp"
#include "client/heap_session.hpp"
#include "farheap/errors.hpp"
#include "protocol/tally.hpp"

namespace farheap::client {

/// No copy of some shard can give the snapshot any more. Another may well succeed.
class SnapshotLost : public Unavailable {
 public:
  using Unavailable::Unavailable;
};

struct SnapshotOptions {
  std::vector<std::string> coordinators;
  protocol::FindHeap heap;
  Duration timeout{};
  /// The caller reads none of the shards that `record()` gives as lost.
  bool accepts_lost_shards = false;
};

struct TallyPage {
  protocol::Tally tally;
  std::optional<std::uint64_t> next_hash;  // Empty at the end of the shard.
};

class SnapshotCore {
 public:
  SnapshotCore(SessionIo& io, SnapshotOptions options, Instant now, Done taken);

  void set_time(Instant now) { context_.set_time(now); }
  void on_frame(LinkId link, std::string_view frame);
  void on_end(LinkId link, const LinkEnd& end);
  Instant advance();
  bool ended() const { return stage_ == Stage::kEnded; }
  /// Fails every call that is waiting. Servers free the snapshot as its links close.
  void close();

  // The rest is for a snapshot that has been taken.
  const protocol::HeapRecord& record() const { return record_; }
  void scan(const ScanRequest& request, Reply<ScanPage> reply);
  /// Counts the next stretch of a scan: on the server, or here if that is too old.
  void tally(const ScanRequest& request, const protocol::TallyFilter& filter,
             Reply<TallyPage> reply);
  void release(protocol::ShardIndex shard);
  /// Gives `Unavailable` at once while the new heap is under repair, and may then be called again.
  void name_heap(protocol::NameHeap request, Done done);

 private:
  enum class Stage : std::uint8_t {
    kFinding,
    kGreeting,
    kFreezing,
    kThawing,
    kPausing,
    kTaken,
    kEnded,
  };

  struct Peer {
    LinkId link = 0;
    /// The last stage whose request it has granted.
    Stage passed = Stage::kFinding;
    std::vector<protocol::Epoch> shard_epochs;
    Instant heard_at;
    std::uint64_t received_bytes = 0;
    bool has_sent_frame = false;  // Since the last look at its bytes.
    bool can_tally = true;        // Until it refuses to.
  };

  struct PageRead {
    ScanRequest request;
    Reply<ScanPage> reply;
    Instant deadline;
    Instant not_before;
    protocol::ServerId asked = 0;
    std::uint64_t id = 0;
    std::set<protocol::ServerId> corrupt;
    bool may_be_sent_again = false;  // One of those does not know that the object is saved.
    /// With these, a server may be asked for a tally instead of the page.
    std::string tally_filter;
    Reply<TallyPage> reply_with_tally;
    bool has_asked_for_tally = false;
  };

  // Taking it.
  void find_heap();
  void on_found(const protocol::HeapReply& reply);
  void greet();
  void enter(Stage stage);
  void ask_all(Stage next, const protocol::DataRequest::Body& request);
  void on_stage_answer(protocol::ServerId server, const protocol::DataReply::Body& answer);
  void advance_stage();
  void try_again(protocol::ShardIndex uncovered);
  void pause();
  void take_again(std::exception_ptr loss, Instant deadline);
  /// Those that have passed the stage, and are complete members as far as it shows.
  std::vector<protocol::ServerId> copies_of(protocol::ShardIndex shard, Stage stage) const;
  /// Whether one of those is not being moved off its server. After one attempt, any will do.
  bool has_lasting_copy(protocol::ShardIndex shard) const;
  /// A server that answers the greeting and is then late leaves its shards with one copy, which one
  /// corrupt object or one crash would cost the snapshot. That is worth another attempt.
  bool has_time_for_every_copy() const;
  void forget(protocol::ServerId server);
  void ask_for_name();
  void end();

  // Reading it, in snapshot_reads.cpp.
  void keep_alive();
  /// Its pages come one after another, so those behind have not been waiting in vain.
  void note_page_arriving(protocol::ServerId server);
  /// These four return whether the read has been called back.
  bool advance_read(PageRead& read);
  bool on_page(PageRead& read, const protocol::DataReply::Body& answer, std::string_view frame);
  bool on_tally(PageRead& read, protocol::ServerId server, const protocol::AgentResult& result);
  bool on_no_copy(const PageRead& read);
  /// Null if another snapshot may do better.
  std::exception_ptr reason_for_no_copy(const PageRead& read) const;

  SessionContext context_;
  CoordinatorLink coordinator_;
  protocol::FindHeap wanted_;
  const bool accepts_lost_shards_;
  protocol::HeapRecord record_;
  std::map<protocol::ServerId, Peer> peers_;

  Stage stage_ = Stage::kFinding;
  Instant stage_began_;
  int attempts_ = 0;
  std::size_t greeted_ = 0;  // The servers that answered the last greeting.
  bool is_confirmed_ = false;
  /// The last owner's epoch, if it had closed the heap before the freeze.
  protocol::Epoch closed_by_ = 0;
  /// Why the snapshot has had to be taken again.
  std::exception_ptr loss_;
  std::string trouble_;
  /// Of the taking, and later of the naming.
  Done waiter_;
  Instant deadline_;
  protocol::NameHeap naming_;
  Instant ask_for_name_at_ = Instant::max();

  std::list<PageRead> reads_;
  std::uint64_t last_read_id_ = 0;
  Instant keep_alive_at_;
  bool is_telling_leader_ = false;
  bool lacked_room_ = false;
};

}  // namespace farheap::client
