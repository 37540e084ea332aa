// The line in which queries wait for memory, so that many at once do not all spill.
//
// A query stands in it from its start to its end, but waits only when it would spill. It then lets
// go of its memory, until fewer than two that began before it are left. Those that read far more
// than it does are not counted, so its wait follows its own size. No query in the line calls the
// program back, or waits for a later one. See journal/no-cliffs.md.
#pragma once

#include <cstdint>
#include <list>

#include "frame/query/job.hpp"

namespace farheap::frame {

class PlaceInLine {
 public:
  /// The job has its resources, from these options. Both must outlive this. `other` is the other
  /// side of a join.
  PlaceInLine(Job& job, const QueryOptions& options, const Job* other = nullptr);
  PlaceInLine(const PlaceInLine&) = delete;
  PlaceInLine& operator=(const PlaceInLine&) = delete;
  ~PlaceInLine();

  /// Whether the job should wait rather than spill. Any thread may ask.
  bool should_wait() const;
  /// Nothing else may hold the job's resources. It has new ones afterwards, and waits no more.
  void wait();

 private:
  struct Query {
    const void* budget;
    std::uint64_t parts;
  };
  struct Line;

  Job& job_;
  const QueryOptions& options_;
  /// Null for a query that takes no place.
  Line* line_ = nullptr;
  std::list<Query>::iterator place_;
  bool has_waited_ = false;
};

}  // namespace farheap::frame
