// Tells the loops over a tree that a leaf which they have copied may have changed. Thread-safe.
//
// A writer calls it after its change, and a loop before its copy. While there is no loop, a writer
// only reads one number.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/spin_lock.hpp"
#include "containers/tree/node.hpp"

namespace farheap::containers {

class LeafVersions {
 public:
  using Version = std::atomic<std::uint64_t>;

  void add_watcher() { ++watchers_; }
  void remove_watcher() { --watchers_; }
  /// Leaves share these.
  const Version& of(NodeId leaf) const { return stripes_[leaf % stripes_.size()].version; }

  void note_change(NodeId leaf) {
    if (watchers_ != 0) ++stripes_[leaf % stripes_.size()].version;
  }
  void note_change_of_any() {
    for (NodeId leaf = 0; leaf < stripes_.size(); ++leaf) note_change(leaf);
  }

 private:
  struct alignas(kCacheLineBytes) Stripe {
    Version version{0};
  };

  std::atomic<std::uint32_t> watchers_{0};
  std::array<Stripe, 7> stripes_;
};

}  // namespace farheap::containers
