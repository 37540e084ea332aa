// The computations that a cache has under way, so that concurrent callers share one for a key.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstddef>
#include <exception>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "farheap/detail/local_claims.hpp"
#include "farheap/errors.hpp"
#include "farheap/function_ref.hpp"
#include "farheap/task.hpp"
#include "runtime/interface/abandoned_calls.hpp"

namespace farheap::containers {

/// Thread-safe.
class Flights {
 public:
  struct Result {
    std::string bytes;
    /// The entry may be gone before the last caller has its copy.
    detail::KeptNames names;
  };
  /// The argument becomes true if the key is superseded.
  using Compute = FunctionRef<Result(const std::atomic<bool>& superseded)>;

  /// Runs `compute`, or waits for the caller that is running it, and shares its result or
  /// exception.
  std::shared_ptr<const Result> share(std::string_view key, Compute compute) {
    std::unique_lock lock(mutex_);
    const auto [at, leader] = flights_.try_emplace(std::string(key), std::make_shared<Flight>());
    const std::shared_ptr<Flight> flight = at->second;
    count_ = flights_.size();
    lock.unlock();
    if (leader) lead(key, *flight, compute);
    if (!leader) wait_until([&] { return flight->done.load(std::memory_order_acquire); });
    if (flight->error) std::rethrow_exception(flight->error);
    return {flight, &flight->value};
  }

  /// The key has been written or erased, so what is being computed for it is out of date. Those who
  /// wait for that still get it, but later callers start afresh.
  void supersede(std::string_view key) {
    if (count_ == 0) return;
    const std::lock_guard lock(mutex_);
    if (const auto found = flights_.extract(key)) found.mapped()->superseded = true;
    count_ = flights_.size();
  }
  /// None begins until `cut_off` has run.
  void supersede_all(FunctionRef<void()> cut_off) {
    const std::lock_guard lock(mutex_);
    for (const auto& [key, flight] : flights_) flight->superseded = true;
    flights_.clear();
    count_ = 0;
    cut_off();
  }

 private:
  struct Flight {
    std::atomic<bool> done{false};
    std::atomic<bool> superseded{false};
    Result value;
    std::exception_ptr error;
  };

  void lead(std::string_view key, Flight& flight, Compute compute) {
    const auto give_up = [&] {
      flight.error = std::make_exception_ptr(
          Unavailable("the call that was computing this key was abandoned by exit()"));
      land(key, flight);
    };
    try {
      const runtime::OnAbandon on_exit(give_up);
      flight.value = compute(flight.superseded);
    } catch (...) {
      flight.error = std::current_exception();
    }
    land(key, flight);
  }
  void land(std::string_view key, Flight& flight) {
    const std::lock_guard lock(mutex_);
    if (!flight.superseded) flights_.erase(key);
    count_ = flights_.size();
    flight.done.store(true, std::memory_order_release);
  }

  struct KeyHash : std::hash<std::string_view> {
    using is_transparent = void;
  };

  Mutex mutex_;
  absl::flat_hash_map<std::string, std::shared_ptr<Flight>, KeyHash, std::equal_to<>> flights_;
  std::atomic<std::size_t> count_{0};
};

}  // namespace farheap::containers
