// Gets one answer to a read-only request from whichever complete copy of a shard can give it.
//
// The preferred copy is asked first, or for a long request the less busy one. The next is asked too
// when that one refuses, disconnects, crawls or goes quiet, and the first answer wins. No
// coordinator is involved. An agent call waits here while both copies have plenty of others, so a
// slow server gets fewer.
//
// An agent call may be what ends a server, so it runs on one at a time. If that one dies, the call
// is handed back to the program, or else is sent once more when no shard is down to its last copy.
//
// While no complete copy can be reached, a filling member is asked, which pulls what it lacks.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "client/replicator.hpp"
#include "client/server_links.hpp"

namespace farheap::client {

using ServerSet = absl::InlinedVector<protocol::ServerId, 2>;

struct ShardRequest {
  protocol::ShardIndex shard = 0;
  /// What it borrows must live as long as `on_answer` does.
  protocol::DataRequest::Body body;
  Instant deadline;
  /// Copies that are known to be corrupt. With no other, the request fails with `DataLost`.
  ServerSet shunned;
  /// Returns false if the answer is of the wrong kind. Either this succeeds or `on_error` runs.
  std::function<bool(protocol::ServerId, const protocol::DataReply::Body&)> on_answer;
  Done on_error;
  /// How long the answer will be, if that is known.
  std::size_t expected_bytes = 0;
  /// If set, it ends an agent call whose server has died or stays silent, in place of the others.
  std::function<void()> hand_back;
  /// The agent call has already outlived a server.
  bool awaits_repair = false;
  /// Called when the shunned servers are to be asked again, since they may have been mended.
  std::function<void()> forgive;
  /// As in `AgentRequest`.
  std::shared_ptr<const std::atomic<bool>> abandoned;
};

class ShardRequests {
 public:
  ShardRequests(SessionContext& context, ServerLinks& links, const Replicator& replicator)
      : context_(context), links_(links), replicator_(replicator) {}

  /// A read is asked for at once, and may fail inside this call. Others wait for `advance`.
  void submit(ShardRequest request);

  void advance();
  void fail_all(const std::exception_ptr& error);

 private:
  struct Progress {
    ShardRequest request;
    bool ended = false;
    bool awaits_mend = false;
    bool is_mendable = false;  // The shard had an ousted copy at the last look.
    ServerSet asked;           // These owe an answer.
    ServerSet relaying;        // So do these filling members.
    ServerSet refused;         // These are not asked again before `retry_at`.
    ServerSet cut_off;         // Their links ended while they owed an answer.
    ServerSet without_room;    // These hold too much to run a plug-in.
    Instant without_room_since;
    Instant retry_at;
    Instant asked_at;
  };

  struct EpochCheck {
    protocol::Epoch epoch = 0;
    bool passed = false;
    Instant ask_at;
  };

  void pursue(const std::shared_ptr<Progress>& progress);
  void overtake_if_slow(const std::shared_ptr<Progress>& progress);
  /// Whether an agent call may go to a server now. If not, it may have ended.
  bool may_send_call(Progress& progress);
  void note_no_room(Progress& progress, protocol::ServerId server) const;
  bool every_shard_has_two_copies() const;
  void ask(const std::shared_ptr<Progress>& progress, protocol::ServerId server);
  void ask_filling_members(const std::shared_ptr<Progress>& progress);
  /// A filling member that has not reached the shard's epoch may have missed writes unawares. If
  /// that is not known, it is asked.
  bool holds_epoch(protocol::ServerId server, protocol::ShardIndex shard);
  void on_reply(Progress& progress, protocol::ServerId server,
                const protocol::DataReply::Body* reply) const;
  static void fail(Progress& progress, const std::exception_ptr& error);

  SessionContext& context_;
  ServerLinks& links_;
  const Replicator& replicator_;
  std::list<std::shared_ptr<Progress>> requests_;
  /// How many objects each server's unanswered agent calls name.
  std::map<protocol::ServerId, std::size_t> agent_objects_;
  std::map<std::pair<protocol::ShardIndex, protocol::ServerId>, EpochCheck> epoch_checks_;
};

}  // namespace farheap::client
