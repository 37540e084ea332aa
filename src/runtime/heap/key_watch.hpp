// Fetches ahead of a thread that goes through a space whose keys are numbers.
//
// Object IDs are close if the objects were made together, so any miss starts a watch. A map's keys
// may be anything, so that takes three misses in a line, with no other task to overlap them. A
// watch ends once it has long fetched nothing, and a thread that has none pays a single test for
// each access.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "farheap/object_space.hpp"

namespace farheap::runtime {

class Space;

class KeyWatch {
 public:
  enum class Keys : std::uint8_t { kOpaque, kIntegers, kObjectIds };

  void expect(Keys keys) {
    if (this->keys() == Keys::kOpaque) keys_.store(keys, std::memory_order_relaxed);
  }

  /// The rest are about the calling thread.
  bool is_on() const { return accesses_left != 0 && keys() != Keys::kOpaque; }
  void note_miss(const Space& space, std::string_view key) const {
    if (keys() != Keys::kOpaque) start_if_promising(space, key);
  }
  /// For a caller that asks where objects are, and so does its own placing. Its next miss starts
  /// none.
  void stop() const;
  /// Call it after each access while the watch is on.
  void follow(Space& space, std::string_view key, std::size_t value_bytes, Access access) const;

 private:
  Keys keys() const { return keys_.load(std::memory_order_relaxed); }
  void start_if_promising(const Space& space, std::string_view key) const;

  static constinit thread_local std::uint32_t accesses_left;
  std::atomic<Keys> keys_{Keys::kOpaque};
};

}  // namespace farheap::runtime
