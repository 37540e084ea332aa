// Sends a job's plan to the servers, and decides when that is worth it.
//
// Nothing is known in advance about how much a plan reduces its input, so the choice is made by
// trying. A job starts on the servers. If replies prove large, it asks them only for the columns
// that it reads, and if those are large too, it fetches the objects. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "frame/query/job.hpp"

namespace farheap::frame {

using VisitPiece = FunctionRef<void(agents::Piece& piece)>;

class Pushdown {
 public:
  /// Whether the caller keeps a call's replies until it ends, or is done with each as it comes.
  enum class Replies : std::uint8_t { kHeld, kStreamed };

  struct Visitor {
    VisitObject on_resident;
    /// A result of the plan.
    VisitPiece on_piece;
    /// A copy of an object, with only the columns that the plan reads. Never if replies are held.
    VisitObject on_copy;
  };

  /// `reply_bytes` is the memory that one caller's replies may take.
  Pushdown(const Job& job, Replies replies, std::size_t reply_bytes);

  bool is_worthwhile() const { return mode_.load(std::memory_order_relaxed) != Mode::kFetch; }
  bool is_mostly_resident() const { return resident_share_ >= 0.75; }
  /// Whether the servers will do most of a large job.
  bool is_mostly_remote() const;
  /// How many parts the next call should have.
  std::uint64_t call_parts() const { return call_parts_.load(std::memory_order_relaxed); }

  /// For threads that share the job out, each calling this until it gives no parts. The runs shrink
  /// near the end, so that the threads finish together.
  std::vector<std::uint64_t> claim_parts();
  /// No more parts are given, as after an error.
  void stop_claims() { claimed_ = job_.parts(); }
  /// How many threads are worth starting for that.
  unsigned claimants() const;

  /// Has the servers process those of the parts that it is worth their while to. Returns, in order,
  /// those that the visitor was not given. `plan` is the job's, or one that has been tightened.
  std::vector<std::uint64_t> run(const agents::Plan& plan, std::vector<std::uint64_t> parts,
                                 const Visitor& visitor);
  /// Processes the whole of a map, wherever the job's placement says.
  void run_on_map(VisitPiece on_piece) const;

 private:
  /// It only ever moves on to a later one.
  enum class Mode : std::uint8_t { kRunPlan, kCopyColumns, kFetch };

  struct Outcome {
    std::vector<std::uint64_t> rest;
    std::uint64_t requests = 0;
    std::uint64_t objects_read = 0;
    std::uint64_t bytes_read = 0;
    std::uint64_t reply_bytes = 0;
    std::uint64_t declined = 0;
  };

  Mode first_mode() const;
  std::uint64_t claim_size() const;
  Outcome call(agents::Plan plan, std::span<const std::uint64_t> parts, VisitObject on_resident,
               VisitPiece on_piece);
  std::vector<std::uint64_t> copy_columns(std::span<const std::uint64_t> parts,
                                          const Visitor& visitor);
  void learn(Mode mode, const Outcome& outcome);
  void move_on(Mode next);
  /// Runs the agent here, on the objects that `feed_all` gives it.
  void run_locally(FunctionRef<void(VisitObject)> feed_all, VisitPiece on_piece) const;

  const Job& job_;
  const Replies replies_;
  const std::size_t reply_bytes_;
  /// The source's columns that the plan reads, or none if copying those is no gain.
  const std::vector<std::uint32_t> columns_;
  const double resident_share_;

  std::atomic<Mode> mode_;
  std::atomic<std::uint64_t> call_parts_;
  /// About how large the reply to one request is.
  std::atomic<std::uint64_t> request_bytes_;
  std::atomic<std::uint64_t> claimed_{0};
};

}  // namespace farheap::frame
