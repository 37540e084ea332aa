// Asks whoever is writing one of a container's objects to save it as the write ends.
//
// A barrier can copy an object only between writes, and would miss the gaps between those that
// follow each other at once. Thread-safe.
#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>
#include <string_view>
#include <vector>

#include "base/spin_lock.hpp"
#include "farheap/function_ref.hpp"
#include "runtime/interface/abandoned_calls.hpp"

namespace farheap::runtime {

class SaveRequests {
 public:
  class Request {
   public:
    /// The key must outlive it.
    Request(SaveRequests& all, std::string_view key) : key_(key), withdraw_(Withdraw{all, this}) {
      const std::lock_guard lock(all.lock_);
      all.open_.push_back(this);
      all.has_any_ = true;
    }

    /// If so, the outbox has every write of the object that had ended when this was made.
    bool is_met() const { return is_met_; }

   private:
    friend class SaveRequests;
    struct Withdraw {
      void operator()() const {
        const std::lock_guard lock(all.lock_);
        std::erase(all.open_, request);
        all.has_any_ = !all.open_.empty();
      }
      SaveRequests& all;
      Request* request;
    };

    const std::string_view key_;
    std::atomic<bool> is_met_{false};
    CallCleanup<Withdraw> withdraw_;
  };

  bool has_any() const { return has_any_.load(std::memory_order_relaxed); }
  bool asks_for(std::string_view key) {
    const std::lock_guard lock(lock_);
    return std::ranges::any_of(
        open_, [&](const Request* request) { return request->key_ == key && !request->is_met_; });
  }
  /// For a writer that has saved the entry, and still has it locked. A `clear` may have given the
  /// key another entry meanwhile.
  void note_saved(std::string_view key, FunctionRef<bool()> is_current) {
    const std::lock_guard lock(lock_);
    for (Request* request : open_) {
      if (request->key_ == key && is_current()) request->is_met_ = true;
    }
  }

 private:
  std::atomic<bool> has_any_{false};
  SpinLock lock_;
  std::vector<Request*> open_;
};

}  // namespace farheap::runtime
