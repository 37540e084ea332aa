// One worker's part in completing shards: it claims a fill, pulls one page of it, and merges that.
//
// It asks for a page when the worker has nothing else to do, and otherwise only every few
// milliseconds, or more seldom still if clients keep the worker busy. That is the throttle: a
// repair takes the idle time, and owners' writes go first. Each page in flight has a connection of
// its own, which spreads them over the source's workers. Even idle time is not free while many
// reads come, so the worker then rests after each page, unless the server is too large to afford
// that.
//
// What a page brings corrupt is asked of the shard's other holders before the fill goes on, since
// they may be dropped once it is done. It waits for a complete member for as long as that is one.
// Nor is a fill done before it holds all that the source keeps to take back unsaved writes, nor
// while the source's drive may yet give a value that it did not.
#pragma once

#include <list>
#include <memory>

#include "server/replica/holdings.hpp"
#include "server/replica/outputs.hpp"
#include "server/replica/page_merger.hpp"

namespace farheap::server {

class Filler {
 public:
  /// Of one walk's finds. The next walk finds the rest.
  static constexpr std::size_t kMostMended = 4096;

  /// How long after asking for such a page a worker that is busy with reads may ask for the next.
  static Duration rest_for(std::size_t page_bytes, std::uint64_t stored_bytes);

  Filler(Holdings& holdings, Outputs& outputs, PageMerger& merger);

  /// Notices silent sources, and keeps fills going on a worker that is never idle.
  void tick(Instant now);
  bool wants_ticks() const { return board_.any() || !pullers_.empty(); }
  /// Asks for one more page, if there is room for it. Returns whether it did.
  bool use_idle_time();

  /// Asks the shard's other holders for what a complete copy has corrupt.
  void mend(std::shared_ptr<HeapCopy> heap, protocol::ShardIndex shard, std::uint64_t generation,
            std::deque<Damage> damage);

  /// Both return false if the connection is not one of the filler's.
  bool on_frame(ConnectionId connection, std::string_view frame);
  bool on_close(ConnectionId connection);

 private:
  struct Puller {
    ConnectionId connection = 0;
    protocol::ServerId source = 0;
    std::shared_ptr<Fill> fill;  // Set while a page is awaited.
    Instant active_at;           // When it last asked, or a part of the page came.
    std::uint64_t received_bytes = 0;
    bool receiving = false;
    AskedPage asked;
  };
  using Pullers = std::list<Puller>;

  bool pull_next();
  Puller& free_puller_for(const Fill& fill);
  void take_page(std::shared_ptr<Fill> fill, PageDecoder& page);
  void take_tombstones(std::shared_ptr<Fill> fill, PageDecoder& page);
  void take_held_page(std::shared_ptr<Fill> fill, PageDecoder& page);
  void take_twins_page(std::shared_ptr<Fill> fill, const PageDecoder& page);
  void level_write(std::shared_ptr<Fill> fill, PageDecoder& page);
  /// Chooses whom to ask about the first damage. It drops what there is nobody left to ask about.
  void choose_twins(Fill& fill) const;
  void next_twin(Fill& fill) const;
  /// Puts the fill back, unless it is done.
  void go_on(std::shared_ptr<Fill> fill);
  bool should_hang_up(Puller& puller);
  void note_silence(Fill& fill) const;
  void retry_later(std::shared_ptr<Fill> fill);
  void forget(Pullers::iterator puller);

  protocol::ServerId self_;
  Ledger& ledger_;
  FillBoard& board_;
  Outputs& outputs_;
  PageMerger& merger_;
  Pullers pullers_;
  std::uint64_t last_pull_ = 0;
  Instant now_;
  Instant next_tick_;
  Instant last_asked_;
  Duration rest_{};     // For the last page that came.
  Instant next_claim_;  // After finding nothing to claim.
};

}  // namespace farheap::server
