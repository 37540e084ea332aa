#include "frame/query/parallel.hpp"

#include <atomic>
#include <condition_variable>
#include <exception>
#include <memory>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "base/fork.hpp"
#include "base/uncancellable.hpp"
#include "farheap/errors.hpp"
#include "farheap/task.hpp"

namespace farheap::frame {
namespace {

class OrderedRun {
 public:
  OrderedRun(unsigned threads, FunctionRef<WorkItem()> next)
      : threads_(threads), next_(next), slots_(std::size_t{threads} * 2) {}

  /// A callback may fork. The child lacks the helpers, and may find the lock held.
  bool is_inherited() const { return process_.is_inherited(); }

  void run() {
    guarded([&] { lead(); });
    // Joining at once would block the thread, and with it any task that a helper is waiting for.
    wait_until([&] { return finished_helpers_.load() == helpers_.size(); });
    if (error_) std::rethrow_exception(error_);
  }

 private:
  struct Slot {
    WorkItem work;
    Delivery delivery;
    std::atomic<bool> ready{false};
  };

  void lead() {
    for (std::uint64_t delivered = 0; !stopped_.load();) {
      Slot& slot = slots_[delivered % slots_.size()];
      if (!ended_ && offered_ < delivered + slots_.size()) {
        WorkItem work = next_();
        check_not_inherited();
        offer(std::move(work));
      } else if (delivered == offered_) {
        return;
      } else if (slot.ready.exchange(false)) {
        if (slot.delivery) std::exchange(slot.delivery, nullptr)();
        check_not_inherited();
        ++delivered;
      } else if (!perform_one(0)) {
        wait_until([&] { return slot.ready.load() || stopped_.load(); });
      }
    }
  }

  void check_not_inherited() const {
    if (is_inherited()) throw Forked("the query began before a fork(), and this is the child");
  }

  void offer(WorkItem work) {
    if (const std::scoped_lock lock(mutex_); work) {
      slots_[offered_++ % slots_.size()].work = std::move(work);
      changed_.notify_one();
    } else {
      ended_ = true;
      changed_.notify_all();
      return;
    }
    // The caller can do the first item itself.
    if (offered_ == 1 || offered_ > threads_) return;
    helpers_.emplace_back([this, thread = static_cast<unsigned>(offered_ - 1)] {
      guarded([&] {
        while (perform_one(thread)) {
        }
      });
      finished_helpers_.fetch_add(1);
    });
  }

  /// A helper waits for an item, if any may yet come.
  bool perform_one(unsigned thread) {
    std::unique_lock lock(mutex_);
    if (thread != 0) changed_.wait(lock, [&] { return stopped_ || ended_ || claimed_ < offered_; });
    if (stopped_ || claimed_ == offered_) return false;
    Slot& slot = slots_[claimed_++ % slots_.size()];
    lock.unlock();
    slot.delivery = std::exchange(slot.work, nullptr)(thread);
    slot.ready.store(true);
    return true;
  }

  void guarded(FunctionRef<void()> body) {
    try {
      body();
    } catch (...) {
      if (is_inherited()) throw;
      const std::scoped_lock lock(mutex_);
      if (!error_) error_ = std::current_exception();
      stopped_.store(true);
      changed_.notify_all();
    }
  }

  const ProcessMark process_;
  const unsigned threads_;
  const FunctionRef<WorkItem()> next_;
  std::vector<Slot> slots_;
  std::atomic<bool> stopped_{false};
  std::atomic<std::size_t> finished_helpers_{0};

  /// Only the calling thread changes `offered_` and `ended_`.
  std::mutex mutex_;
  std::condition_variable changed_;
  std::uint64_t offered_ = 0;
  std::uint64_t claimed_ = 0;
  bool ended_ = false;
  std::exception_ptr error_;
  std::vector<std::jthread> helpers_;
};

}  // namespace

void run_stream(unsigned threads, FunctionRef<WorkItem()> next) {
  const Uncancellable uncancellable;
  const auto end = [](OrderedRun* run) {
    if (!run->is_inherited()) std::default_delete<OrderedRun>()(run);
  };
  const std::unique_ptr<OrderedRun, decltype(end)> run(new OrderedRun(threads, next));
  run->run();
}

void run_ordered(std::uint64_t items, unsigned threads,
                 FunctionRef<Delivery(unsigned, std::uint64_t)> work) {
  std::uint64_t next = 0;
  run_stream(threads, [&]() -> WorkItem {
    if (next == items) return nullptr;
    return [&work, item = next++](unsigned thread) { return work(thread, item); };
  });
}

}  // namespace farheap::frame
