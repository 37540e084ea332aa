// Turns a call that answers through a callback into one that a thread or task can wait for.
#pragma once

#include <atomic>
#include <exception>
#include <memory>
#include <utility>
#include <variant>

#include "farheap/task.hpp"

namespace farheap::runtime {

template <class Result = std::monostate>
class Pending {
 public:
  /// Takes an error, and a result if there is one. It may outlive this object.
  auto callback() const {
    return [outcome = outcome_](std::exception_ptr error, Result result = {}) {
      outcome->error = std::move(error);
      outcome->result = std::move(result);
      outcome->done.store(true, std::memory_order_release);
    };
  }

  bool ready() const { return outcome_->done.load(std::memory_order_acquire); }
  Result take() const {
    wait_until([this] { return ready(); });
    if (outcome_->error) std::rethrow_exception(std::exchange(outcome_->error, nullptr));
    return std::move(outcome_->result);
  }

 private:
  struct Outcome {
    std::atomic<bool> done{false};
    std::exception_ptr error;
    Result result{};
  };

  std::shared_ptr<Outcome> outcome_ = std::make_shared<Outcome>();
};

}  // namespace farheap::runtime
