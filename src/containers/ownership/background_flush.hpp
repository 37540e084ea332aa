// Flushes of one heap that no caller waits for. Those who ask together share one, and closing the
// heap waits for it. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>

namespace farheap::runtime {
class OpenHeap;
}

namespace farheap::containers {

class BackgroundFlush : public std::enable_shared_from_this<BackgroundFlush> {
 public:
  enum class Outcome : std::uint8_t { kPending, kSaved, kFailed };
  using Result = std::shared_ptr<const std::atomic<Outcome>>;

  explicit BackgroundFlush(runtime::OpenHeap& heap) : heap_(heap) {}

  /// It covers every write that has ended, and keeps trying while the pool is out of reach.
  Result request();

 private:
  /// Null if there is none, and the task then ends.
  std::shared_ptr<std::atomic<Outcome>> take_next();
  Outcome flush();

  runtime::OpenHeap& heap_;
  std::mutex mutex_;
  std::shared_ptr<std::atomic<Outcome>> next_;
  bool running_ = false;
};

}  // namespace farheap::containers
