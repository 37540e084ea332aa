// A queue of cache lines from one thread to another. Each line's header says whether it is new, and
// how many items it has, so the two share no cursor but once a lap.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/spin_lock.hpp"

namespace farheap::runtime {

template <class Line, std::uint32_t kLines>
class LineQueue {
  static_assert(sizeof(Line) == kCacheLineBytes);

 public:
  // For the writer.
  /// Starts to take the lines that this many items need.
  void expect_to_write(std::size_t items) {
    for (std::uint32_t i = 0; i * std::size_t{Line::kItems} < items && i < kLines / 4; ++i) {
      prefetch_for_write(&at(written_ + i));
    }
    if (written_ - known_read_ > kLines / 4 * 3) prefetch_for_read(&read_);
  }
  /// Null if the queue is full.
  Line* next_free() {
    if (written_ - known_read_ == kLines) known_read_ = read_.load(std::memory_order_acquire);
    return written_ - known_read_ == kLines ? nullptr : &at(written_);
  }
  void publish(std::uint32_t items) {
    at(written_).header.store(header_of(written_) + items, std::memory_order_release);
    ++written_;
  }

  // For the reader.
  void expect_to_read() {
    const std::uint32_t next = read_.load(std::memory_order_relaxed);
    for (std::uint32_t i = 0; i < kLinesAhead; ++i) prefetch_for_read(&at(next + i));
  }
  /// Calls `take(line, place)` for each item of up to this many lines.
  template <class Take>
  void read(std::uint32_t most_lines, Take take) {
    const std::uint32_t first = read_.load(std::memory_order_relaxed);
    std::uint32_t next = first;
    for (; next != first + most_lines; ++next) {
      const Line& line = at(next);
      const std::uint32_t items = line.header.load(std::memory_order_acquire) - header_of(next);
      if (items > Line::kItems) break;
      prefetch_for_read(&at(next + kLinesAhead));
      for (std::uint32_t place = 0; place < items; ++place) take(line, place);
    }
    if (next != first) read_.store(next, std::memory_order_release);
  }
  template <class Take>
  void read_all(Take take) {
    read(kLines, take);
  }

 private:
  static constexpr std::uint32_t kLinesAhead = 3;

  static constexpr std::uint32_t header_of(std::uint32_t number) { return (number + 1) * 8; }
  Line& at(std::uint32_t number) { return lines_[number % kLines]; }

  std::array<Line, kLines> lines_;
  alignas(2 * kCacheLineBytes) std::uint32_t written_ = 0;
  std::uint32_t known_read_ = 0;
  alignas(2 * kCacheLineBytes) std::atomic<std::uint32_t> read_{0};
};

}  // namespace farheap::runtime
