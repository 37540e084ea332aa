// Queries that one thread keeps in progress without a task for each.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>

#include "base/clock.hpp"

namespace farheap::bench {

struct QueryTimes {
  Instant due;
  Instant admitted;
};

class QueryLine {
 public:
  using Done = std::function<void(const QueryTimes&)>;

  QueryLine() = default;
  QueryLine(const QueryLine&) = delete;
  QueryLine& operator=(const QueryLine&) = delete;
  virtual ~QueryLine() = default;

  /// Starts the query that `seed` picks. Its `Done` comes in a later `poll` or `wait`.
  virtual void start(std::uint64_t seed, const QueryTimes& times) = 0;
  virtual bool poll() = 0;
  /// It may sleep meanwhile.
  virtual void run_until(Instant time) {
    while (Clock::now() < time) poll();
  }
  virtual void wait() = 0;
  virtual std::size_t in_progress() const = 0;
};

}  // namespace farheap::bench
