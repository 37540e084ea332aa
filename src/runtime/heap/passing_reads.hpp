// Reads of objects that are not worth keeping. Such a value comes to its fetch's tray and is read
// there, so it never becomes an entry, and nothing has to evict it.
//
// The fetch stays in the index until then, which proves that the value is still the newest. Others
// who want the object take the fetch's place, so an owner that stops holds nobody up. Only while
// the value is being read do they wait. One thread at a time may use this.
#pragma once

#include <cstddef>
#include <deque>
#include <span>
#include <vector>

#include "runtime/fetch_pool.hpp"
#include "runtime/memory/admission.hpp"

namespace farheap::runtime {

class Store;

class PassingReads {
 public:
  explicit PassingReads(CoreSpace& space);

  /// A fetch with a tray, to be started and then given back. Null if its object should be kept.
  Fetch* try_take();
  /// For a fetch whose end has come: starts to load its value. False if that is not in its tray.
  static bool try_load(const Fetch& fetch) {
    if (fetch.tray_state.load(std::memory_order_acquire) != TrayState::kFull) return false;
    prefetch_bytes(reinterpret_cast<const char*>(&fetch), sizeof fetch, true);
    prefetch_bytes(fetch.tray, std::max<std::size_t>(fetch.tray_bytes, Whereabouts::kUsualBytes),
                   false);
    return true;
  }
  /// After that. False if the object must be looked for in the index.
  bool try_begin_reading(Fetch& fetch);
  /// Gives it back too.
  void end_reading(Fetch& fetch);
  /// For one that was not read. It may still be under way.
  void give_back(Fetch& fetch);

 private:
  CoreSpace& space_;
  Store& store_;
  FetchPool& pool_;
  std::deque<FetchPool::Trays> trays_;
  /// The last has been used most lately.
  std::vector<Fetch*> free_;
  Admission::Tally passed_;
};

}  // namespace farheap::runtime
