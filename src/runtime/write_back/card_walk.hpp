// Goes through the dirty entries of some cards of the dirty map, a few at a time.
//
// The cards' memory stays in use meanwhile, and may be freed and filled again. Each card is
// *awaited* from when it is added until the walk has passed it, and has come back to every place
// there that was *put off*. One thread at a time may use a walk.
#pragma once

#include <cstddef>
#include <deque>
#include <span>
#include <vector>

#include "farheap/function_ref.hpp"
#include "runtime/memory/dirty_map.hpp"

namespace farheap::runtime {

class CardWalk {
 public:
  static constexpr std::size_t kFew = 16;
  /// It is given places where dirty entries were, and returns how many it has dealt with.
  using Visit = FunctionRef<std::size_t(std::span<Entry* const>)>;

  /// In order of address, and before the first step.
  void add(DirtyMap& dirty, DirtyMap::Card card) {
    dirty.begin_awaiting(card);
    cards_.push_back(card);
  }
  /// Visits the next few, and starts loading the few after them.
  void step(DirtyMap& dirty, Visit visit);
  /// For the visit of a `step`. False if too many are waiting, so that it must deal with this one.
  bool try_put_off(Entry& place);
  /// Visits the first few that were put off. False if it has dealt with none.
  bool step_back(DirtyMap& dirty, Visit visit);
  /// Ends it, over or not, and frees its memory.
  void stop(DirtyMap& dirty);

  bool is_over() const { return passed_ == cards_.size(); }
  /// Whether only places that were put off are left.
  bool is_at_end() const { return walked_ == cards_.size(); }
  /// From 0 to 1, for a walk that is not over. What was put off counts as done.
  double share_done(const DirtyMap& dirty) const;
  std::size_t put_off_bytes() const { return put_off_.size() * sizeof(void*); }

 private:
  void collect(DirtyMap& dirty);
  void pass_cards(DirtyMap& dirty);
  void prefetch_until(std::size_t end);

  std::vector<DirtyMap::Card> cards_;
  std::size_t collected_ = 0;
  std::size_t walked_ = 0;
  std::size_t passed_ = 0;
  std::vector<Entry*> entries_;
  std::size_t prefetched_ = 0;
  std::size_t visited_ = 0;
  /// In order of address.
  std::deque<Entry*> put_off_;
};

}  // namespace farheap::runtime
