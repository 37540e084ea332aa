// The shards that this server has to complete. Thread-safe.
//
// A fill belongs to no worker. Whichever has time claims it for one page and puts it back, so a
// worker that is busy with reads holds no repair up.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "base/clock.hpp"
#include "server/replica/heap_copy.hpp"

namespace farheap::server {

/// Another holder of the shard, which may have sound what the source has corrupt.
struct Twin {
  protocol::ServerId server = 0;
  std::string address;
  bool complete = false;  // It is a member with every saved write.
  bool is_unchecked = false;
};

/// Each is the shard epochs from the first up to, and without, the second.
using EpochSpans = std::set<std::pair<protocol::Epoch, protocol::Epoch>>;

/// One attempt to complete a shard. A record that changes its `since` or source ends it.
struct Fill {
  std::shared_ptr<HeapCopy> heap;
  protocol::ShardIndex shard = 0;
  protocol::Member member;
  std::string source_address;
  std::uint64_t generation = 0;
  std::atomic<protocol::FillState> state{protocol::FillState::kRunning};
  std::atomic<bool> ended{false};
  /// The copy is complete, and has `damage` alone to pull. The leader gets only a damage note.
  bool only_mends = false;
  /// With `only_mends`: the copy is recalled instead, and `damage` is its tail (shard_recall.cpp).
  bool levels_tail = false;

  // These belong to whoever has claimed it.
  protocol::ContainerId next_container = protocol::kHeldWrites;
  std::uint64_t next_hash = 0;
  /// The copy lacks nothing up to here. Empty until the source has offered to leave that out.
  std::optional<protocol::Version> above;
  /// A copy from an earlier span may need the room of what has been erased since. So a fill can
  /// read ahead to the shard's end, for saved tombstones alone.
  struct Cursor {
    protocol::ContainerId container = 0;
    std::uint64_t hash = 0;
  };
  std::optional<Cursor> ahead;
  bool may_read_ahead = false;
  std::optional<Instant> unanswered_since;
  Instant not_before;
  int timeouts = 0;
  bool pulled_all = false;
  bool has_listed_tail = false;
  /// The newest unsaved write that has come without what it replaced.
  protocol::Version without_undo;
  /// What came corrupt in such pages. It can be taken back once the rest has been pulled.
  std::vector<Damage> awaiting_undo;

  /// What the last page brought corrupt. Each is asked of the twins in turn, before the next page.
  std::deque<Damage> damage;
  std::vector<Twin> twins;  // Still to be asked about the first, the next one last.
  std::optional<std::uint64_t> twin_next_hash;
  EpochSpans unsaved_in;         // By the word of those that have been asked.
  bool awaits_check = false;     // One of those is unchecked, and may yet pass.
  protocol::Epoch asked_in = 0;  // The shard epoch of the last request.
  std::set<protocol::ServerId> silent_twins;
  /// What only they, or twins that have yet to pass, could mend. It is asked for again once the
  /// copy is complete.
  std::deque<Damage> put_off;
  std::atomic<bool> has_put_off{false};
  /// What the source could not read, and no twin has given. The fill ends with rounds in which the
  /// source is asked for it again.
  std::deque<Damage> unread;
  int rounds_for_unread = 0;
  std::atomic<protocol::Epoch> recorded_since{0};  // For its `CopyReport`, once it is done.

  protocol::ServerId next_server() const {
    return damage.empty() ? member.source : twins.back().server;
  }
};

class FillBoard {
 public:
  /// Follows a record that the heap has just adopted. Returns whether any fill began.
  bool follow(const std::shared_ptr<HeapCopy>& heap, const protocol::HeapRecord& record,
              protocol::ServerId self);

  /// For a fill that only mends. It is dropped if the shard has another.
  void add(std::shared_ptr<Fill> fill);
  void remove(const Fill& fill);

  /// The longest waiting fill that `suits`, of those whose next server it `may_ask`, or null. Put
  /// it back, unless it is done.
  std::shared_ptr<Fill> claim(absl::FunctionRef<bool(protocol::ServerId)> may_ask,
                              absl::FunctionRef<bool(const Fill&)> suits);
  void put_back(std::shared_ptr<Fill> fill);
  /// Spares the waiting fills from a silent source each having to find that out.
  void mark_stalled(protocol::ServerId source);

  /// Whether there is any fill, done or not, that no record has ended yet.
  bool any() const { return any_.load(std::memory_order_acquire); }
  /// Adds the fills, and what they have found out about their copies.
  void report(protocol::Heartbeat& beat) const;

 private:
  using Name = std::pair<protocol::HeapId, protocol::ShardIndex>;

  struct Waiting {
    std::uint64_t ticket = 0;
    std::shared_ptr<Fill> fill;
  };

  void enqueue(std::shared_ptr<Fill> fill);

  mutable std::mutex mutex_;
  std::map<Name, std::shared_ptr<Fill>> fills_;
  /// What finished fills have put off. It outlasts later ones, which may not pull it again.
  std::map<Name, std::deque<Damage>> unmended_;
  /// By the server that each asks next, so that a silent one's fills are passed over together.
  std::map<protocol::ServerId, std::deque<Waiting>> waiting_;
  std::uint64_t last_ticket_ = 0;
  std::atomic<bool> any_{false};
};

}  // namespace farheap::server
