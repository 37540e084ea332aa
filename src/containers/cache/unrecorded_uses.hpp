// Cache hits that could not be marked in their entries at once, for want of local room.
//
// A read never waits to leave its mark. The cache catches up before it next picks a victim, and at
// each flush. Hits beyond a small bound are forgotten. Thread-safe.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/spin_lock.hpp"

namespace farheap::containers {

class UnrecordedUses {
 public:
  struct Use {
    std::uint64_t ticket = 0;
    std::string key;
  };

  std::size_t size() const { return size_; }
  void add(std::uint64_t ticket, std::string_view key) {
    const std::lock_guard lock(lock_);
    if (bytes_ >= kMostBytes || !keys_.emplace(ticket, key).second) return;
    bytes_ += kBytesPerUse + key.size();
    size_ = keys_.size();
  }
  std::optional<Use> take() {
    const std::lock_guard lock(lock_);
    if (keys_.empty()) return std::nullopt;
    auto first = keys_.extract(keys_.begin());
    bytes_ -= kBytesPerUse + first.mapped().size();
    size_ = keys_.size();
    return Use{first.key(), std::move(first.mapped())};
  }

 private:
  static constexpr std::size_t kMostBytes = std::size_t{64} << 10;
  static constexpr std::size_t kBytesPerUse = 80;

  SpinLock lock_;
  std::map<std::uint64_t, std::string> keys_;
  std::size_t bytes_ = 0;
  std::atomic<std::size_t> size_{0};
};

}  // namespace farheap::containers
