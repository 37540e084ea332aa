// A barrier's one pass over a heap's dirty entries, in order of address.
//
// It goes in short steps that any thread may take, one at a time. So when a pass is slow, threads
// with nothing else to do copy entries out while the background thread sends.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "base/clock.hpp"
#include "runtime/heap/held_erasures.hpp"
#include "runtime/memory/block.hpp"
#include "runtime/memory/entry.hpp"

namespace farheap::runtime {

class OpenHeap;

class DirtyPass {
 public:
  explicit DirtyPass(OpenHeap& heap) : heap_(heap) {}

  void start();
  /// Saves about this many entries, if the outbox has room and no other thread is at it.
  void advance(std::size_t entries);
  bool is_done() const { return next_address_.load() == kNoPass; }
  /// Ends the pass, done or not. Returns the objects that it left because they were being written.
  std::vector<ListedObject> finish();

  bool has_yet_to_reach(const Entry& entry) const {
    return reinterpret_cast<std::uintptr_t>(&entry) >= next_address_.load();
  }
  bool wants_help(Instant now) const { return now >= help_from_.load(std::memory_order_relaxed); }
  /// Takes one step, if the pass wants help.
  bool help(Instant now);

 private:
  static constexpr std::uintptr_t kNoPass = UINTPTR_MAX;

  void collect();
  std::size_t save_few(std::span<Entry*> entries);
  void publish_position();

  OpenHeap& heap_;
  std::atomic<Instant> help_from_{Instant::max()};
  alignas(kCacheLineBytes) std::atomic<std::uintptr_t> next_address_{kNoPass};

  alignas(kCacheLineBytes) SpinLock lock_;
  /// What is left to look at: the segments, and then the large blocks.
  std::array<Block, 2> ranges_;
  std::vector<Entry*> entries_;
  std::size_t prefetched_ = 0;
  std::size_t saved_ = 0;
  std::vector<ListedObject> busy_;
};

}  // namespace farheap::runtime
