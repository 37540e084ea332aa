// Counts the objects that an export, import or clone has copied, and shows that on standard error.
#pragma once

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <span>
#include <thread>

#include "base/clock.hpp"
#include "base/units.hpp"
#include "export_file.hpp"

namespace farheap::cli {

class CopyProgress {
 public:
  /// Unless `most_bytes_per_s` is zero, `add` sleeps to keep to that.
  explicit CopyProgress(std::uint64_t footprint_bytes, std::uint64_t most_bytes_per_s = 0)
      : total_footprint_(footprint_bytes), most_bytes_per_s_(most_bytes_per_s) {}
  CopyProgress(const CopyProgress&) = delete;
  CopyProgress& operator=(const CopyProgress&) = delete;
  ~CopyProgress() { erase(); }

  void erase() const {
    if (on_terminal_) std::fputs("\r\033[K", stderr);
  }

  void add(std::span<const ExportedObject> objects) {
    objects_ += objects.size();
    const std::uint64_t bytes_before = bytes_;
    for (const auto& [key, value] : objects) {
      bytes_ += key.size() + value.size();
      footprint_ += protocol::footprint(key.size(), value.size());
    }
    using namespace std::chrono_literals;
    if (most_bytes_per_s_ != 0) {
      // A stall earns no burst.
      next_page_at_ =
          std::max<Instant>(next_page_at_, Clock::now() - 2ms) +
          std::chrono::nanoseconds((bytes_ - bytes_before) * 1'000'000'000 / most_bytes_per_s_);
      std::this_thread::sleep_until(next_page_at_);
    }
    if (Clock::now() - shown_at_ < (on_terminal_ ? 200ms : 2s)) return;
    shown_at_ = Clock::now();
    const std::uint64_t percent = 100 * footprint_ / std::max(total_footprint_, footprint_ + 1);
    fmt::print(stderr, "{}{}%: {} objects, {}, {}/s{}", on_terminal_ ? "\r" : "", percent, objects_,
               format_bytes(bytes_),
               format_bytes(static_cast<std::uint64_t>(static_cast<double>(bytes_) / seconds())),
               on_terminal_ ? "\033[K" : "\n");
  }

  std::uint64_t objects() const { return objects_; }
  std::uint64_t bytes() const { return bytes_; }
  double seconds() const { return std::chrono::duration<double>(Clock::now() - start_).count(); }

 private:
  const bool on_terminal_ = isatty(STDERR_FILENO) != 0;
  const std::uint64_t total_footprint_;
  const std::uint64_t most_bytes_per_s_;
  const Instant start_ = Clock::now();
  Instant shown_at_ = start_;
  Instant next_page_at_ = start_;
  std::uint64_t objects_ = 0;
  std::uint64_t bytes_ = 0;
  std::uint64_t footprint_ = 0;
};

}  // namespace farheap::cli
