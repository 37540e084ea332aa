// Threads that read and write a file for flash queues, where the kernel forbids io_uring, as most
// containers' do.
#pragma once

#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "server/flash/flash_device.hpp"

namespace farheap::server {

class FlashThreads {
 public:
  /// A request's offset counts from `start`.
  FlashThreads(int file, std::uint64_t start);
  FlashThreads(const FlashThreads&) = delete;
  FlashThreads& operator=(const FlashThreads&) = delete;
  ~FlashThreads();

  /// This must outlive it.
  std::unique_ptr<FlashQueue> open_queue();

 private:
  class Queue;
  struct Job {
    FlashQueue::Request request;
    Queue* queue = nullptr;
  };

  void run();
  bool perform(const FlashQueue::Request& request) const;

  const int file_;
  const std::uint64_t start_;
  std::mutex mutex_;  // It is never held across a read or write.
  std::condition_variable has_jobs_;
  std::deque<Job> jobs_;
  bool is_stopping_ = false;
  std::vector<std::thread> threads_;
};

}  // namespace farheap::server
