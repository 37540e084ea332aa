// S3-FIFO as its authors describe it (Yang et al., SOSP 2023), counting bytes of values only. It
// shares nothing with the runtime's eviction, for which it is the reference.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <cstdint>
#include <deque>

namespace farheap::bench {

class S3Fifo {
 public:
  /// An object moves from the small queue to the main one if it had `hits_to_stay` hits there.
  S3Fifo(std::uint64_t capacity_bytes, unsigned hits_to_stay)
      : capacity_bytes_(capacity_bytes), hits_to_stay_(hits_to_stay) {}

  /// Returns whether it was a hit. The object has `bytes` afterwards.
  bool access(std::uint32_t key, std::uint32_t bytes);

 private:
  struct Object {
    std::uint32_t bytes = 0;
    std::uint8_t hits = 0;
    bool in_main = false;
  };
  struct Queue {
    std::deque<std::uint32_t> keys;
    std::uint64_t bytes = 0;
  };
  struct Ghost {
    std::uint32_t key;
    std::uint32_t bytes;
  };

  Queue& queue_of(const Object& object) { return object.in_main ? main_ : small_; }
  void push(std::uint32_t key, const Object& object);
  void evict_one();
  void remember(Ghost ghost);

  std::uint64_t capacity_bytes_;
  unsigned hits_to_stay_;
  absl::flat_hash_map<std::uint32_t, Object> objects_;
  Queue small_;
  Queue main_;
  std::deque<Ghost> ghosts_;
  absl::flat_hash_map<std::uint32_t, std::uint64_t> ghost_numbers_;  // Of each key's live ghost.
  std::uint64_t ghosts_dropped_ = 0;
  std::uint64_t ghost_bytes_ = 0;
};

}  // namespace farheap::bench
