// One shard's numbered stream of writes, and how far each member has got through it.
//
// The stream is a queue of runs, each a few of one batch's records. A run is saved, and leaves the
// queue, once every member has acknowledged it and all before it within one shard epoch. A refusal,
// a broken link or a new epoch only rewinds a member, because servers ignore what they already
// have. A member that holds a run (protocol/seen_note.hpp) is sent the rest of the stream as it
// then stands, and is rewound once every member has seen that much.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "client/heap_session.hpp"
#include "client/record_run.hpp"
#include "farheap/function_ref.hpp"
#include "protocol/heap_record.hpp"

namespace farheap::client {

/// Whom to tell of a batch's progress.
struct PendingBatch {
  std::function<void(protocol::ShardIndex)> on_run_saved;
  Done saved;
  std::size_t unsaved_runs = 0;
};

struct Run {
  /// Frames share this, and leave alone the counts of its pages, which other cores are changing.
  std::shared_ptr<const RecordRun> records;
  std::shared_ptr<PendingBatch> batch;
  std::uint64_t first_number = 0;
  /// A member keeps much that this replaced, and a crashed owner would send no watermark to free
  /// it.
  bool awaits_watermark = false;

  std::uint64_t last_number() const { return first_number + records->record_count - 1; }
};

class ShardStream {
 public:
  /// Positions count runs from the start of the stream.
  struct Copy {
    protocol::ServerId server = 0;
    std::uint64_t sent = 0;
    std::uint64_t acknowledged = 0;
    /// Changes at each rewind, so that answers to what was sent before are ignored.
    std::uint64_t attempt = 0;
    protocol::Version told_saved;
    bool is_owed_note = true;
    /// It has applied or holds every write up to this number.
    std::uint64_t seen = 0;
    /// Zero unless it has held a run in this attempt.
    std::uint64_t holds_through = 0;
    /// The highest watermark that it has acknowledged.
    std::uint64_t knows_saved = 0;
    Instant resume_at;
    Duration backoff{};
    /// Refusals and broken links since it last took a run.
    std::uint64_t setbacks = 0;
  };

  void follow(const protocol::Shard& shard);
  /// Writes wait, unnumbered, until the stream starts. Levelling writes go before them.
  void append(Run run);
  void level(std::vector<Run> levelling);
  void start();
  /// The shard is lost, so its old copies cannot be levelled. Should they return, the members may
  /// differ until all are complete.
  void note_uneven() { uneven_ = true; }

  bool started() const { return started_; }
  bool levelling_saved() const { return saved_runs_ >= levelling_runs_; }
  bool flowing() const { return started_ && levelling_saved(); }
  bool levelled() const { return flowing() && !uneven_; }
  bool all_saved() const { return levelled() && spent_ == runs_.size(); }
  bool has_unsaved() const { return spent_ != runs_.size() || !held_back_.empty(); }
  /// Whether the first unsaved run needs only answers from such servers, and none keeps putting it
  /// off.
  bool awaits_only(FunctionRef<bool(protocol::ServerId)> matches) const;
  bool earlier_epochs_saved() const { return levelled() && saved_runs_ >= earlier_epochs_runs_; }
  protocol::Epoch epoch() const { return epoch_; }
  std::uint64_t saved_number() const { return saved_number_; }
  std::uint64_t next_number() const { return next_number_; }
  bool members_know_saved(std::uint64_t number) const {
    return std::ranges::all_of(copies_,
                               [&](const Copy& copy) { return copy.knows_saved >= number; });
  }

  /// Null unless the server is a member.
  Copy* find_copy(protocol::ServerId server);
  /// Null if the member has been sent all there is.
  const Run* next_run(const Copy& copy) const;
  void rewind(Copy& copy);
  /// The member has answered for the runs up to `position`, which end at `number`.
  void note_answer(Copy& copy, protocol::DataStatus status, std::uint64_t position,
                   std::uint64_t number);
  std::uint64_t seen_by_all() const;
  /// Moves the runs that are now saved to the end of `saved`.
  void take_saved(std::vector<Run>& saved);
  std::vector<Run> take_all();

 private:
  void number(Run run);

  protocol::Epoch epoch_ = 0;
  absl::InlinedVector<Copy, 3> copies_;
  std::uint64_t last_attempt_ = 0;

  std::vector<Run> runs_;  // The first `spent_` are saved and empty. A deque costs more when idle.
  std::size_t spent_ = 0;
  std::vector<Run> held_back_;
  bool started_ = false;
  bool uneven_ = false;
  std::uint64_t levelling_runs_ = 0;
  std::uint64_t earlier_epochs_runs_ = 0;
  std::uint64_t saved_runs_ = 0;
  std::uint64_t saved_number_ = 0;
  std::uint64_t next_number_ = 1;
};

}  // namespace farheap::client
