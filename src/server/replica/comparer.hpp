// Compares the copies that a server has loaded with the shards' other holders, and tells the leader
// which have yet to pass. protocol/restart.hpp has the rules. It runs on the worker that takes the
// control messages.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "server/replica/copy_check.hpp"
#include "server/replica/page_merger.hpp"

namespace farheap::server {

class Comparer {
 public:
  Comparer(Holdings& holdings, Outputs& outputs, PageMerger& merger)
      : holdings_(holdings), outputs_(outputs), merger_(merger) {}

  void begin(const protocol::Briefing& briefing);
  void waive(const protocol::WaiveCheck& waiver);
  /// Both return whether the connection is one of its own.
  bool on_frame(ConnectionId connection, std::string_view frame);
  bool on_close(ConnectionId connection);
  void tick(Instant now);
  bool wants_ticks() const { return !copies_.empty() || !links_.empty(); }

 private:
  using Name = std::pair<protocol::HeapId, protocol::ShardIndex>;

  /// One that is unchecked or missing.
  /// How far a holder's tail has been merged. It stands while the link and the tail are the same.
  struct TailPull {
    ConnectionId connection = 0;
    protocol::Version saved;
    protocol::Version newest;
    std::uint64_t cursor = 0;
  };

  struct Copy {
    std::shared_ptr<HeapCopy> heap;
    protocol::Epoch briefed_in = 0;
    std::shared_ptr<const protocol::HeapRecord> record;
    std::optional<CopyCheck> check;
    std::uint64_t generation = 0;  // At the last review. A record may have ended the copy since.
    bool is_old = false;
    bool is_behind = false;  // At the last review.
    std::set<protocol::ServerId> asked;
    std::map<protocol::ServerId, TailPull> pulls;
    Instant ask_at;
    Duration pause{};
  };

  struct Request {
    Name name;
    protocol::Epoch shard_epoch = 0;
    AskedPage page;
  };

  struct Link {
    ConnectionId connection = 0;
    std::map<std::uint64_t, Request> requests;
    Instant active_at;
    std::uint64_t received_bytes = 0;
  };
  using Links = std::map<protocol::ServerId, Link>;

  /// Gives the verdicts that are due, asks again where there is none, and lists what is left.
  void review();
  void list_doubts();
  std::set<protocol::HeapId> unchecked_heaps() const;
  void follow(Copy& copy, protocol::ShardIndex index,
              std::shared_ptr<const protocol::HeapRecord> record) const;
  void judge(Copy& copy, const Name& name);
  void pass(const Copy& copy, protocol::ShardIndex index);
  void ask(Copy& copy, const Name& name, protocol::ServerId holder,
           protocol::DataRequest::Body body);
  void take_answer(const Request& request, protocol::ServerId holder,
                   const protocol::DataReply::Body& answer, std::string_view frame);
  Links::iterator find_link(ConnectionId connection);
  Links::iterator forget(Links::iterator link);

  Holdings& holdings_;
  Outputs& outputs_;
  PageMerger& merger_;
  std::map<Name, Copy> copies_;
  Links links_;
  std::uint64_t last_request_ = 0;
  Instant now_;
  Name next_to_review_;
  Instant review_at_;
  Instant want_records_at_;
};

}  // namespace farheap::server
