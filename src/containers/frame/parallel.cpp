#include "containers/frame/parallel.hpp"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <exception>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "farheap/task.hpp"

namespace farheap::frame {
namespace {

using Work = FunctionRef<Delivery(unsigned, std::uint64_t)>;

class OrderedRun {
 public:
  OrderedRun(std::uint64_t items, unsigned threads, Work work)
      : items_(items), work_(work), slots_(std::size_t{threads} * 2) {}

  void run(unsigned threads) {
    std::vector<std::jthread> helpers;
    guarded([&] {
      for (unsigned thread = 1; thread < threads; ++thread) {
        helpers.emplace_back([this, thread] {
          guarded([&] { help(thread); });
          finished_helpers_.fetch_add(1);
        });
      }
      lead();
    });
    // Joining at once would block the thread, and with it any task that a helper is waiting for.
    wait_until([&] { return finished_helpers_.load() == helpers.size(); });
    if (error_) std::rethrow_exception(error_);
  }

 private:
  struct Slot {
    Delivery delivery;
    std::atomic<bool> ready{false};
  };

  void help(unsigned thread) {
    while (const std::optional<std::uint64_t> item = claim(true)) perform(thread, *item);
  }

  void lead() {
    for (std::uint64_t next = 0; next < items_ && !stopped_.load();) {
      Slot& slot = slots_[next % slots_.size()];
      if (slot.ready.exchange(false)) {
        if (slot.delivery) std::exchange(slot.delivery, nullptr)();
        const std::scoped_lock lock(mutex_);
        delivered_ = ++next;
        room_.notify_all();
      } else if (const std::optional<std::uint64_t> item = claim(false)) {
        perform(0, *item);
      } else {
        wait_until([&] { return slot.ready.load() || stopped_.load(); });
      }
    }
  }

  std::optional<std::uint64_t> claim(bool wait) {
    std::unique_lock lock(mutex_);
    const auto ended = [&] { return stopped_.load() || claimed_ == items_; };
    const auto has_room = [&] { return claimed_ < delivered_ + slots_.size(); };
    if (wait) room_.wait(lock, [&] { return ended() || has_room(); });
    if (ended() || !has_room()) return std::nullopt;
    return claimed_++;
  }

  void perform(unsigned thread, std::uint64_t item) {
    Slot& slot = slots_[item % slots_.size()];
    slot.delivery = work_(thread, item);
    slot.ready.store(true);
  }

  void guarded(FunctionRef<void()> body) {
    try {
      body();
    } catch (...) {
      const std::scoped_lock lock(mutex_);
      if (!error_) error_ = std::current_exception();
      stopped_.store(true);
      room_.notify_all();
    }
  }

  const std::uint64_t items_;
  const Work work_;
  std::vector<Slot> slots_;
  std::atomic<bool> stopped_{false};
  std::atomic<std::size_t> finished_helpers_{0};

  std::mutex mutex_;
  std::condition_variable room_;
  std::uint64_t claimed_ = 0;
  std::uint64_t delivered_ = 0;
  std::exception_ptr error_;
};

}  // namespace

void run_ordered(std::uint64_t items, unsigned threads, Work work) {
  threads = static_cast<unsigned>(std::clamp<std::uint64_t>(items, 1, threads));
  OrderedRun(items, threads, work).run(threads);
}

}  // namespace farheap::frame
