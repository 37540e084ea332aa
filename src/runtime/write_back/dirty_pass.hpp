// A barrier's one pass over a heap's dirty entries.
//
// Memory is cut into stripes, and each is gone through in order of address, in short steps that any
// thread may take. So when a pass is late, several threads copy while the background thread sends.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "base/clock.hpp"
#include "runtime/memory/block.hpp"
#include "runtime/memory/dirty_walk.hpp"
#include "runtime/memory/entry.hpp"
#include "runtime/memory/pressure.hpp"
#include "runtime/write_back/object_list.hpp"
#include "runtime/write_back/outbox.hpp"

namespace farheap::runtime {

class DirtyPass {
 public:
  /// `group` is the heap's in the store. Its entries' owners are all `SavedContainer`s.
  DirtyPass(Store& store, const void* group, const Outbox& outbox)
      : store_(store), group_(group), outbox_(outbox) {}

  /// What it also saves of the containers that it is not for, where no guard is in the way.
  enum class Extra : std::uint8_t { kNothing, kErasures };
  /// For one container, or with null for all that are flushed.
  void start(const SavedContainer* only, Extra extra);
  /// Compares its progress with its schedule.
  void revise_pressure(Instant now);
  /// Saves about this many entries, if the outbox has room and others have left any.
  void advance(std::size_t entries);
  bool is_on() const { return stage_ != Stage::kOff; }
  bool is_done() const { return stripes_left_.load() == 0; }
  /// Ends the pass, done or not. Lists the objects that it left because they were being written.
  void finish(ObjectList& busy);

  /// Whether a pass is under way that wants this dirty entry, and has yet to reach it.
  bool awaits(const Entry& entry, const SavedContainer& container) const;
  Pressure pressure() const { return pressure_.load(std::memory_order_relaxed); }
  /// Takes one short step, if there is room. True if it did.
  bool help();

 private:
  static constexpr std::uintptr_t kNoAddress = UINTPTR_MAX;
  /// There is one more for the large blocks, which take too long for a helper.
  static constexpr std::size_t kSegmentStripes = 8;

  enum class Stage : std::uint8_t { kOff, kStarting, kOn };

  struct alignas(kCacheLineBytes) Stripe {
    std::atomic<std::uintptr_t> next_address{kNoAddress};
    std::uintptr_t end_address = 0;
    /// Guards the rest.
    SpinLock lock;
    DirtyWalk walk;
    std::vector<ListedObject> busy;
  };

  double share_done() const;
  void set_pressure(Pressure next);
  bool wants(const SavedContainer& container) const;
  bool try_advance(Stripe& stripe, std::size_t entries);
  void save_few(Stripe& stripe, bool goes_on);
  void publish_position(Stripe& stripe);

  Store& store_;
  const void* const group_;
  std::atomic<Extra> extra_{Extra::kNothing};
  const Outbox& outbox_;
  std::atomic<Stage> stage_{Stage::kOff};
  std::atomic<const SavedContainer*> only_{nullptr};
  std::atomic<Pressure> pressure_{0};
  std::atomic<std::size_t> stripe_bytes_{1};
  std::atomic<std::size_t> stripes_left_{0};
  std::array<Stripe, kSegmentStripes + 1> stripes_;

  // The background thread's own.
  Instant started_;
  std::size_t total_bytes_ = 0;
};

}  // namespace farheap::runtime
