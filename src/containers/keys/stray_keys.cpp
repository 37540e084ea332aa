#include "farheap/detail/stray_keys.hpp"

#include <atomic>

#include "farheap/detail/shared_state.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/catalog/unpaid_records.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::containers {
namespace {

// The new entry is saved before the old one is erased, so a crash leaves at worst two equal ones.
// Two that differ both stay, since nothing says which is newer. A full pool must not refuse this.
void move_to_key(const ObjectSpace& space, std::string_view stray, std::string_view key) {
  const std::string value(space.read(stray, Access::kOnce).bytes());
  if (!space.read(key, Access::kOnce)) runtime::put_first_unpaid(unwrap(space), key, value);
  if (space.read(key, Access::kOnce).bytes() == value) space.erase(stray);
}

// Returns false if some of the keys are lost.
bool respell_all(const ObjectSpace& space, detail::Respell respell) try {
  bool is_whole = true;
  for (ObjectScan scan = space.scan(/*keys_only=*/true); scan.next();) {
    try {
      if (const std::string key = respell(scan.key()); key != scan.key()) {
        move_to_key(space, scan.key(), key);
      }
    } catch (const DataLost&) {
      is_whole = false;
    }
  }
  unwrap(space).save_all();
  return is_whole;
} catch (const DataLost&) {
  return false;
}

/// Keeps every handle of a map from being made until its keys are where lookups find them.
class Respelling final : public detail::SharedState {
 public:
  using SharedState::SharedState;
  void before_flush() override {}

  void finish(const ObjectSpace& space, detail::Respell respell) {
    if (is_done_) return;
    const auto lock = runtime::AbandonedCalls::lock(mutex_);
    if (is_done_) return;
    const runtime::RootLayouts& layouts = unwrap(space).heap().catalog().layouts();
    const std::uint64_t root = unwrap(space).id();
    if (!layouts.are_keys_respelt(root) && respell_all(space, respell)) {
      layouts.note_keys_respelt(root);
    }
    is_done_ = true;
  }

 private:
  Mutex mutex_;
  std::atomic<bool> is_done_{false};
};

}  // namespace
}  // namespace farheap::containers

namespace farheap {

void detail::respell_keys_once(const ObjectSpace& space, Respell respell) {
  if (!unwrap(space).is_flushed()) return;
  SharedState::of<containers::Respelling>(space)->finish(space, respell);
}

}  // namespace farheap
