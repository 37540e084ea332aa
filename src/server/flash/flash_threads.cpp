#include "server/flash/flash_threads.hpp"

#include <pthread.h>
#include <unistd.h>

#include <utility>

namespace farheap::server {
namespace {

constexpr std::size_t kFlashThreads = 16;

}  // namespace

class FlashThreads::Queue final : public FlashQueue {
 public:
  explicit Queue(FlashThreads& threads) : threads_(threads) {}
  ~Queue() override {
    while (under_way_ != 0) {
      poll([](std::uint64_t /*tag*/, bool /*succeeded*/) {});
      std::this_thread::yield();
    }
  }

  void add(const Request& request) override {
    added_.push_back({request, this});
    ++under_way_;
  }

  void poll(OnEnd on_end) override {
    std::unique_lock lock(threads_.mutex_, std::try_to_lock);
    if (!lock) return;
    threads_.jobs_.insert(threads_.jobs_.end(), added_.begin(), added_.end());
    const auto ended = std::exchange(ended_, {});
    lock.unlock();
    if (!added_.empty()) threads_.has_jobs_.notify_one();
    added_.clear();
    under_way_ -= ended.size();
    for (const auto& [tag, succeeded] : ended) on_end(tag, succeeded);
  }

  /// Under the threads' mutex.
  void end(std::uint64_t tag, bool succeeded) { ended_.emplace_back(tag, succeeded); }

 private:
  FlashThreads& threads_;
  std::vector<Job> added_;
  std::size_t under_way_ = 0;
  std::vector<std::pair<std::uint64_t, bool>> ended_;
};

FlashThreads::FlashThreads(int file, std::uint64_t start) : file_(file), start_(start) {
  while (threads_.size() < kFlashThreads) {
    threads_.emplace_back([this] { run(); });
    ::pthread_setname_np(threads_.back().native_handle(), "farheap-flash");
  }
}

FlashThreads::~FlashThreads() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  has_jobs_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

std::unique_ptr<FlashQueue> FlashThreads::open_queue() { return std::make_unique<Queue>(*this); }

void FlashThreads::run() {
  for (std::unique_lock lock(mutex_);;) {
    has_jobs_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    if (is_stopping_) return;
    const Job job = jobs_.front();
    jobs_.pop_front();
    const bool has_more = !jobs_.empty();
    lock.unlock();
    // Each thread wakes the next, so that a worker wakes only one.
    if (has_more) has_jobs_.notify_one();
    const bool succeeded = perform(job.request);
    lock.lock();
    job.queue->end(job.request.tag, succeeded);
  }
}

bool FlashThreads::perform(const FlashQueue::Request& request) const {
  const std::span<char> bytes = request.bytes;
  const auto offset = static_cast<off_t>(start_ + request.offset);
  const ssize_t done = request.is_write ? ::pwrite(file_, bytes.data(), bytes.size(), offset)
                                        : ::pread(file_, bytes.data(), bytes.size(), offset);
  return std::cmp_equal(done, bytes.size());
}

}  // namespace farheap::server
