// A mutex for each name that is in use. Thread-safe.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "farheap/task.hpp"

namespace farheap::runtime {

class NameLocks {
 public:
  /// All who hold the result for one name hold the same mutex.
  std::shared_ptr<Mutex> of(std::string_view name) {
    const std::lock_guard lock(mutex_);
    std::erase_if(in_use_, [](const auto& named) { return named.second.expired(); });
    std::weak_ptr<Mutex>& known = in_use_[std::string(name)];
    std::shared_ptr<Mutex> named = known.lock();
    if (!named) known = named = std::make_shared<Mutex>();
    return named;
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<Mutex>> in_use_;
};

}  // namespace farheap::runtime
