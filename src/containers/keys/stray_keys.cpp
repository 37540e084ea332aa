#include "farheap/detail/stray_keys.hpp"

#include <fmt/core.h>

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
bool try_move_to_key(const ObjectSpace& space, std::string_view stray, std::string_view key) {
  const std::string value(space.read(stray, Access::kOnce).bytes());
  if (!space.read(key, Access::kOnce)) runtime::put_first_unpaid(unwrap(space), key, value);
  if (space.read(key, Access::kOnce).bytes() != value) return false;
  space.erase(stray);
  return true;
}

struct StrayKeys {
  std::uint64_t left = 0;
  bool met_loss = false;
};

StrayKeys respell_all(const ObjectSpace& space, detail::Respell respell, bool may_move) {
  StrayKeys strays;
  try {
    for (ObjectScan scan = space.scan(/*keys_only=*/true); scan.next();) {
      try {
        const std::string key = respell(scan.key());
        if (key != scan.key() && !(may_move && try_move_to_key(space, scan.key(), key))) {
          ++strays.left;
        }
      } catch (const DataLost&) {
        strays.met_loss = true;
      }
    }
    unwrap(space).save_all();
  } catch (const DataLost&) {
    strays.met_loss = true;
  }
  return strays;
}

/// Keeps every handle of a map from being made until its keys are where lookups find them.
class Respelling final : public detail::SharedState {
 public:
  using SharedState::SharedState;
  void before_flush() override { unwrap(space()).let_attachment_rest(); }

  /// Returns how many entries no lookup finds.
  std::uint64_t finish(const ObjectSpace& space, detail::Respell respell) {
    using Spelling = runtime::RootLayouts::Spelling;
    if (is_done_) return strays_.left;
    const auto lock = runtime::AbandonedCalls::lock(mutex_);
    if (is_done_) return strays_.left;
    const runtime::OwnChanges upgrade;
    const runtime::RootLayouts& layouts = unwrap(space).heap().catalog().layouts();
    const std::uint64_t root = unwrap(space).id();
    if (const Spelling spelling = layouts.spelling_of_keys(root); spelling != Spelling::kChecked) {
      // Once a program has used the map, a move could bring back a key that it has erased.
      strays_ = respell_all(space, respell, /*may_move=*/spelling == Spelling::kAsStored);
      if (strays_.left == 0 && !strays_.met_loss) layouts.note_spelling_checked(root);
    }
    is_done_ = true;
    return strays_.left;
  }

 private:
  Mutex mutex_;
  StrayKeys strays_;
  std::atomic<bool> is_done_{false};
};

}  // namespace
}  // namespace farheap::containers

namespace farheap {

std::uint64_t detail::respell_keys_once(const ObjectSpace& space, Respell respell) {
  if (!unwrap(space).is_flushed()) return 0;
  return SharedState::of<containers::Respelling>(space)->finish(space, respell);
}

void detail::throw_doubled_keys(const ObjectSpace& space, std::uint64_t count) {
  throw TypeMismatch(
      fmt::format("root \"{}\" has {} second entries for keys, which release 0.3 stored, and "
                  "nothing says which "
                  "of two is newer; choose with farheap::migrate_root, where a loop over the old "
                  "map gives both, "
                  "and get() gives the one that lookups have found, unless it was erased",
                  unwrap(space).name(), count));
}

}  // namespace farheap
