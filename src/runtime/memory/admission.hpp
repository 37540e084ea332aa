// Decides what becomes of an object that arrives: it enters the main queue, goes on probation, or
// is shown to the one who asked for it and forgotten.
//
// While popularity stands still, few of the objects that arrive have been here lately, and most of
// those by chance. An object must then come back two or three times to displace another. Once is
// enough while many come back, or much of the main queue is cold.
//
// Every call is thread-safe, and a lost update does no harm.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>

#include "base/spin_lock.hpp"
#include "runtime/memory/block_queues.hpp"
#include "runtime/memory/probation_gauge.hpp"
#include "runtime/memory/size_bias.hpp"

namespace farheap::runtime {

class Admission {
 public:
  /// Objects that have had their chance of a second use.
  struct Tally {
    void add(std::size_t entry_bytes) {
      ++objects;
      bytes += entry_bytes;
      weight += SizeBias::weight_of(entry_bytes);
    }

    std::size_t objects = 0;
    std::size_t bytes = 0;
    std::size_t used_again = 0;
    float weight = 0;
  };

  /// `leavings` is what its ghost says.
  Queue queue_for(std::uint64_t hash, unsigned leavings, std::size_t entry_bytes) {
    return queue_for(hash, leavings, entry_bytes, luck_of(hash));
  }
  /// Objects with the same leavings, size and `luck` go to the same queue.
  Queue queue_for(std::uint64_t hash, unsigned leavings, std::size_t entry_bytes,
                  std::uint16_t luck) {
    if (is_sampled(hash)) [[unlikely]]
      count_arrival(leavings != 0);
    return leavings == 0 ? Queue::kProbation
                         : queue_for_returner(hash, leavings, entry_bytes, luck);
  }
  static std::uint16_t luck_of(std::uint64_t hash) {
    return static_cast<std::uint16_t>(hash >> 16);
  }
  /// For another turn in the main queue.
  KeepRule rule_for(std::size_t entry_bytes, std::uint16_t random) const {
    const float usual = uses_needed_.load(std::memory_order_relaxed);
    return {static_cast<std::uint8_t>(size_bias.scale(usual, entry_bytes, random))};
  }
  /// Whether probation would spare so few misses that an object need not go there.
  bool lets_pass() const { return lets_pass_.load(std::memory_order_relaxed); }

  void learn(const Tally& tally);
  /// A block of the main queue has had its turn, and so many of its objects have not earned
  /// another.
  void note_main_swept(std::size_t objects, std::size_t cold);
  /// Tells it whether the main queue has all the memory that it can get.
  void note_main_full(bool is_full);

  ProbationGauge probation;
  alignas(kCacheLineBytes) SizeBias size_bias;

 private:
  static bool is_sampled(std::uint64_t hash) { return (hash >> 8) % 64 == 0; }
  Queue queue_for_returner(std::uint64_t hash, unsigned leavings, std::size_t entry_bytes,
                           std::uint16_t luck);
  void count_arrival(bool has_ghost);

  alignas(kCacheLineBytes) std::atomic<bool> is_main_full_{false};
  std::atomic<bool> lets_pass_{false};
  /// For an object of the usual size.
  std::atomic<float> leavings_needed_{1};
  std::atomic<float> uses_needed_{1};
  /// Of the sample: the arrivals in the low half, and those with a ghost in the high one.
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> arrivals_{0};
  std::atomic<float> cold_share_{0};
};

}  // namespace farheap::runtime
