// How group-by, sort and join outgrow memory: rows are dealt into partitions in a temporary
// container, and each partition is then either small enough to finish, or is dealt out again.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <vector>

#include "farheap/task.hpp"
#include "frame/query/group_writer.hpp"
#include "frame/query/job.hpp"
#include "frame/query/parallel.hpp"

namespace farheap::frame {

/// The rows that one thread may hold while it sorts, groups or joins them.
std::size_t leaf_bytes(const Resources& resources);
/// How many partitions should share about this many bytes, in this many rows and columns.
std::size_t fan_out(const Resources& resources, std::uint64_t decoded_bytes, std::uint64_t rows,
                    std::size_t columns);

class Partitions {
 public:
  Partitions(const Job& job, const Schema& schema, std::size_t count);

  std::size_t count() const { return parts_.size(); }
  /// Row i goes to partition `targets[i]`. These two are thread-safe.
  void add(agents::Rows rows, agents::Indices targets);
  /// Deals by the hash of `keys`, independently at each `level`.
  void add_by_hash(agents::Rows rows, agents::Rows keys, unsigned level);
  /// A job for each partition, which keeps its rows in the pool. Ends the adding.
  std::vector<Job> finish();

 private:
  struct Part {
    Part(const ObjectSpace& space, const agents::Types& types, std::uint64_t first_key,
         const Resources& resources)
        : writer(space, types, {.first_key = first_key}, resources.pool) {}

    Mutex mutex;
    GroupWriter writer;
  };

  ObjectSpace space_;
  Schema schema_;
  Resources resources_;
  std::deque<Part> parts_;
};

/// Frees a partition that has been read for the last time, perhaps before it was ever sent away.
void discard(const Job& partition);

/// Goes through partitions in order. Neighbours that `fit` are given to `finish` in parallel, each
/// on one thread. Any other is given to `split`, which has all the threads.
void for_each_partition(std::size_t count, unsigned threads, FunctionRef<bool(std::size_t)> fits,
                        FunctionRef<Delivery(std::size_t)> finish,
                        FunctionRef<void(std::size_t)> split);

}  // namespace farheap::frame
