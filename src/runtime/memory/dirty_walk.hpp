// Goes through the dirty entries of a range of memory, in order of address and a few at a time.
//
// The range stays in use meanwhile, and may be freed and filled again. One thread at a time may use
// a walk.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <vector>

#include "farheap/function_ref.hpp"
#include "runtime/memory/block.hpp"
#include "runtime/memory/hazards.hpp"
#include "runtime/memory/store.hpp"

namespace farheap::runtime {

class DirtyWalk {
 public:
  static constexpr std::size_t kFew = 16;
  using Shared = absl::InlinedVector<Resident, kFew>;
  enum class Choice : std::uint8_t { kTake, kSkip, kStopBefore };

  /// The range starts where a card of the dirty map does.
  void start(Block range);
  /// Ends it early, and frees its memory.
  void stop() { *this = {}; }
  /// No entry before this is left. Null once the walk is over.
  const char* position() const;

  /// Pins for reading those of the next few that `choose` takes, or gives them to `on_busy` if they
  /// are being written. With `goes_on`, it starts loading the few after them.
  Shared share_few(Store& store, HazardSlot& slot, bool goes_on,
                   FunctionRef<Choice(const Entry&, const Shared&)> choose,
                   FunctionRef<void(const Entry&)> on_busy);

 private:
  void collect(DirtyMap& dirty);

  /// What is left to look at.
  Block range_;
  std::vector<Entry*> entries_;
  std::size_t prefetched_ = 0;
  std::size_t next_ = 0;
};

}  // namespace farheap::runtime
