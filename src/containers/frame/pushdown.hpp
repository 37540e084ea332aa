// Sends a job's plan to the servers, and decides when that is worth it.
//
// Nothing is known in advance about how much a plan reduces its input, so the choice is made by
// trying: a job starts on the servers with a few objects, goes on with ever more, and changes to
// fetching once replies prove to be nearly as large as the objects. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "containers/frame/job.hpp"

namespace farheap::frame {

using VisitPiece = FunctionRef<void(agents::Piece& piece)>;

class Pushdown {
 public:
  /// `reply_bytes` is the memory that the replies to one call may take.
  Pushdown(const Job& job, std::size_t reply_bytes);

  bool is_worthwhile() const { return worthwhile_.load(std::memory_order_relaxed); }
  /// How many parts the next call should have.
  std::uint64_t call_parts() const { return call_parts_.load(std::memory_order_relaxed); }

  /// For threads that share the job out, each calling this until it gives no parts. The runs shrink
  /// near the end, so that the threads finish together.
  std::vector<std::uint64_t> claim_parts();
  /// No more parts are given, as after an error.
  void stop_claims() { claimed_ = job_.parts(); }
  /// How many threads are worth starting for that.
  unsigned claimants() const;

  /// Has the servers process those of the parts that they can. Returns, in order, the others that
  /// `on_resident` was not given. `plan` is the job's, or one that has been tightened.
  std::vector<std::uint64_t> run(agents::Plan plan, std::span<const std::uint64_t> parts,
                                 VisitObject on_resident, VisitPiece on_piece);
  /// Processes the whole of a map, wherever the job's placement says.
  void run_on_map(VisitPiece on_piece) const;

 private:
  void learn(std::uint64_t parts, std::uint64_t bytes_read, std::uint64_t reply_bytes);
  /// Runs the agent here, on the objects that `feed_all` gives it.
  void run_locally(FunctionRef<void(VisitObject)> feed_all, VisitPiece on_piece) const;

  const Job& job_;
  const std::size_t reply_bytes_;

  std::atomic<bool> worthwhile_;
  std::atomic<std::uint64_t> call_parts_;
  std::atomic<std::uint64_t> claimed_{0};
};

}  // namespace farheap::frame
