// Lets a filling member answer reads before its fill has ended.
//
// The member has every write since it joined, and its source all before that. So a read waits here
// while just the hashes that it needs are pulled and merged, and is then served as usual. Once the
// fill is done, nothing is pulled.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "server/replica/jobs.hpp"
#include "server/replica/page_merger.hpp"

namespace farheap::server {

class ReadThrough {
 public:
  /// The hashes of one container that a request reads.
  struct Stretch {
    protocol::ContainerId container = 0;
    std::uint64_t from_hash = 0;
    std::optional<std::uint64_t> until_hash;
    /// The request can stop wherever the source's first page does.
    bool one_page = false;
  };

  struct Request {
    ConnectionId connection = 0;
    std::uint64_t id = 0;
    std::string frame;
    /// Empty if the pulls have failed.
    std::optional<Pulled> pulled;
  };

  ReadThrough(Holdings& holdings, Outputs& outputs, PageMerger& merger)
      : holdings_(holdings), outputs_(outputs), merger_(merger) {}

  /// Returns false unless this server is a filling member that its source would complete.
  bool begin(Request request, const std::shared_ptr<HeapCopy>& heap, protocol::ShardIndex shard,
             std::vector<Stretch> stretches);
  /// The requests that need wait no longer.
  std::vector<Request> take_ended() { return std::exchange(ended_, {}); }
  /// Forgets the requests of an owner's connection.
  void drop(ConnectionId connection);

  void tick(Instant now);
  bool wants_ticks() const { return !sources_.empty(); }
  /// Both return false if the connection is not one to a source.
  bool on_frame(ConnectionId connection, std::string_view frame);
  bool on_close(ConnectionId connection);

 private:
  struct Waiting {
    Request request;
    std::shared_ptr<HeapCopy> heap;
    protocol::ShardIndex shard = 0;
    protocol::Epoch shard_epoch = 0;
    Pulled pulled;
    std::size_t pulls_left = 0;  // Zero once it has ended, however it did.
    MemoryBudget::Charge charge;
    std::shared_ptr<void> keeps_tombstones = heap->shard(shard).await_other_page();
  };

  struct Pull {
    std::shared_ptr<Waiting> waiting;
    Stretch stretch;
    AskedPage page;  // Once it has been asked.
  };

  struct Source {
    ConnectionId connection = 0;  // Zero for a while after a failure.
    Instant active_at;
    std::uint64_t received_bytes = 0;
    std::deque<Pull> queued;
    std::deque<Pull> asked;  // A source runs one connection's pulls in order.
  };
  using Sources = std::map<protocol::ServerId, Source>;

  Source& source_for(protocol::ServerId server, const std::string& address);
  Sources::iterator find_link(ConnectionId connection);
  void ask(Source& source);
  void take_page(Source& source, Pull pull, PageDecoder& page);
  bool has_expired(const Source& source) const;
  void fail(Waiting& waiting);
  void give_up(Source& source);

  Holdings& holdings_;
  Outputs& outputs_;
  PageMerger& merger_;
  Sources sources_;
  std::uint64_t last_pull_ = 0;
  std::vector<Request> ended_;
  Instant now_;
};

}  // namespace farheap::server
