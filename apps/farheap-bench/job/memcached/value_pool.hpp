// Size classes 16 bytes apart, on huge pages, for all threads. Under a tight cap, malloc's
// per-thread arenas strand too much: values are made by one thread and freed by another.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstring>
#include <mutex>
#include <new>
#include <span>
#include <vector>

#include "base/mapping.hpp"
#include "base/spin_lock.hpp"

namespace farheap::bench {

class ValuePool {
 public:
  explicit ValuePool(std::size_t address_bytes) : memory_(address_bytes) {}

  char* allocate(std::size_t bytes) {
    SizeClass& size_class = classes_.at(class_of(bytes));
    if (const std::scoped_lock lock(size_class.lock); size_class.first_free != nullptr) {
      char* block = size_class.first_free;
      std::memcpy(static_cast<void*>(&size_class.first_free), block, sizeof(char*));
      return block;
    }
    const std::size_t rounded = (class_of(bytes) + 1) * kStepBytes;
    const std::size_t offset = used_.fetch_add(rounded, std::memory_order_relaxed);
    if (offset + rounded > memory_.size()) throw std::bad_alloc();
    return memory_.data() + offset;
  }
  void free(std::span<char> block) {
    SizeClass& size_class = classes_[class_of(block.size())];
    const std::scoped_lock lock(size_class.lock);
    std::memcpy(block.data(), static_cast<const void*>(&size_class.first_free), sizeof(char*));
    size_class.first_free = block.data();
  }

 private:
  static constexpr std::size_t kStepBytes = 16;
  struct alignas(64) SizeClass {
    SpinLock lock;
    char* first_free = nullptr;
  };

  static std::size_t class_of(std::size_t bytes) {
    return bytes == 0 ? 0 : (bytes - 1) / kStepBytes;
  }

  Mapping memory_;
  std::atomic<std::size_t> used_{0};
  std::vector<SizeClass> classes_ = std::vector<SizeClass>(4096);
};

}  // namespace farheap::bench
