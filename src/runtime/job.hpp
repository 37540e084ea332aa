// Work that is stepped from when it is woken until it has long been idle.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "base/clock.hpp"

namespace farheap::runtime {

/// The background thread steps it.
class Job {
 public:
  enum class Progress : std::uint8_t { kIdle, kWaiting, kWorked };

  virtual ~Job() = default;
  virtual Progress step(Instant now) = 0;

  /// If true, the caller must have it added to its list.
  bool rouse() { return !awake_.load(std::memory_order_relaxed) && !awake_.exchange(true); }

 private:
  friend class JobList;
  std::atomic<bool> awake_{false};
  bool retired_ = false;
};

/// Whichever thread runs the event loop steps this one, so each step must be short.
class LoopJob final : public Job {
 public:
  explicit LoopJob(std::function<Progress(Instant)> step) : step_(std::move(step)) {}
  Progress step(Instant now) override { return step_(now); }

 private:
  std::function<Progress(Instant)> step_;
};

/// The jobs that are awake. One thread at a time may use it.
class JobList {
 public:
  void add(Job& job);
  /// The job is never stepped again.
  void retire(Job& job);
  bool empty() const { return listed_.empty(); }
  /// Returns whether any job worked.
  bool step(Instant now);

 private:
  /// What changes on every turn is kept here, away from the lines that other threads read.
  struct Listed {
    Job* job;
    Instant last_active;
  };

  void remove(const Job& job);

  std::vector<Listed> listed_;
};

}  // namespace farheap::runtime
