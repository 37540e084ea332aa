// Counts one request's round trips to the pool, by container.
//
// A trace counts what the thread or task that made it reads from the pool, in any heap, for as long
// as the trace lasts. Traces may nest, and each counts everything. It leaves out other tasks, a
// `Loop`'s operations, the fetches that pipelines share among requests, and all saving.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

namespace farheap {

namespace runtime {
class TraceLog;
}

struct TraceCounts {
  /// As in `ContainerStats`. The heap's own records are "(internal)", and all containers after a
  /// trace's first 64 are "(others)".
  std::string name{};
  /// A miss is one, and so are a batch or a prefetch of up to 64 objects, and a page of a scan or
  /// of a query on the servers. They may overlap in time.
  std::uint64_t round_trips = 0;
  /// Those that were fetched by key.
  std::uint64_t objects = 0;
  /// For any fetch, another caller's too. In a task it includes the wait for its turn.
  std::chrono::nanoseconds waited{0};
};

/// Its calls are thread-safe.
class Trace {
 public:
  Trace();
  Trace(const Trace&) = delete;
  Trace& operator=(const Trace&) = delete;

  /// In the order of their first use of the pool.
  std::vector<TraceCounts> containers() const;
  TraceCounts total() const;

 private:
  std::shared_ptr<runtime::TraceLog> log_;
};

}  // namespace farheap
