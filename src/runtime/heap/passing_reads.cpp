#include "runtime/heap/passing_reads.hpp"

#include <algorithm>
#include <utility>

#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"

namespace farheap::runtime {
namespace {

constexpr std::size_t kPassesPerReport = 512;

}  // namespace

PassingReads::PassingReads(CoreSpace& space)
    : space_(space),
      store_(space.heap().engine().store()),
      pool_(space.heap().engine().fetches()) {}

Fetch* PassingReads::try_take() {
  if (!store_.admission.lets_pass()) return nullptr;
  // A request may still name one that has ended.
  const auto unused = std::find_if(free_.rbegin(), free_.rend(), [](const Fetch* fetch) {
    return fetch->references.load(std::memory_order_acquire) == 0;
  });
  if (unused == free_.rend()) [[unlikely]] {
    if (!pool_.has_more_trays()) return nullptr;
    for (Fetch& fetch : trays_.emplace_back(pool_).fetches()) free_.push_back(&fetch);
    free_.reserve(trays_.size() * trays_.back().fetches().size());
    return nullptr;
  }
  Fetch* const fetch = std::exchange(*unused, free_.back());
  free_.pop_back();
  fetch->references.store(1, std::memory_order_relaxed);
  return fetch;
}

bool PassingReads::try_begin_reading(Fetch& fetch) {
  const Index::Locked home(store_.index, fetch.hash);
  if (home.find_content(pool_.content_of(fetch)) == nullptr || !space_.is_open() ||
      !space_.drop_gate().admits_fetch_from(fetch.started)) {
    return false;
  }
  fetch.tray_state.store(TrayState::kBeingRead, std::memory_order_relaxed);
  return true;
}

void PassingReads::end_reading(Fetch& fetch) {
  store_.admission.probation.note_leaving(fetch.hash);
  passed_.add(Entry::bytes_for(fetch.key.size(), fetch.tray_bytes));
  give_back(fetch);
  if (passed_.objects == kPassesPerReport) store_.admission.learn(std::exchange(passed_, {}));
}

void PassingReads::give_back(Fetch& fetch) {
  if (space_.heap().is_inherited()) return;  // The lock may belong to a thread that is gone.
  {
    Index::Locked home(store_.index, fetch.hash);
    if (Index::Slot* slot = home.find_content(pool_.content_of(fetch))) home.erase(*slot);
    if (fetch.is_being_read()) home.ghosts().note_leaving(fetch.hash);
  }
  fetch.tray_state.store(TrayState::kFull, std::memory_order_relaxed);
  fetch.end.announce();
  free_.push_back(&fetch);
}

}  // namespace farheap::runtime
