#include "containers/ownership/shown_values.hpp"

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <mutex>
#include <utility>

#include "base/fork.hpp"
#include "base/spin_lock.hpp"
#include "farheap/detail/local_claims.hpp"
#include "farheap/detail/showing_pin.hpp"
#include "runtime/interface/caller.hpp"

namespace farheap::containers {
namespace {

constexpr std::size_t kShownValueLanes = 61;

/// Those that have named nothing yet. Any thread may end a guard.
struct alignas(kCacheLineBytes) ShownValueLane {
  static ShownValueLane& of(const runtime::Caller* holder) {
    using Lanes = std::array<ShownValueLane, kShownValueLanes>;
    return per_process<Lanes>()[absl::HashOf(holder) % kShownValueLanes];
  }

  SpinLock lock;
  absl::flat_hash_set<ShownValue*> unnamed;
  std::atomic<std::size_t> count{0};
};

}  // namespace

class ShownValue {
 public:
  ShownValue(const ReadPin& pin, detail::ListClaims list) : bytes_(pin.bytes()), names_(list) {
    if (pin.is_on_copy()) {
      names_.add(bytes_);
      return;
    }
    ShownValueLane& lane = ShownValueLane::of(holder_);
    const std::lock_guard lock(lane.lock);
    lane.unnamed.insert(this);
    ++lane.count;
  }
  ShownValue(const ShownValue&) = delete;
  ShownValue& operator=(const ShownValue&) = delete;
  ~ShownValue() {
    ShownValueLane& lane = ShownValueLane::of(holder_);
    const std::lock_guard lock(lane.lock);
    lane.count -= lane.unnamed.erase(this);
  }

  /// The writer has moved the object by now, so the value is known by its bytes.
  bool try_name(const runtime::Caller* writer, std::string_view value) {
    if (writer != holder_ || value != bytes_) return false;
    names_.add(bytes_);
    return true;
  }

 private:
  const runtime::Caller* const holder_ = &runtime::Caller::current();
  const std::string_view bytes_;
  detail::KeptNames names_;
};

void name_in_own_guards(std::string_view value) {
  const runtime::Caller* const writer = &runtime::Caller::current();
  ShownValueLane& lane = ShownValueLane::of(writer);
  if (lane.count == 0) return;
  const std::lock_guard lock(lane.lock);
  absl::erase_if(lane.unnamed, [&](ShownValue* shown) { return shown->try_name(writer, value); });
  lane.count = lane.unnamed.size();
}

}  // namespace farheap::containers

namespace farheap::detail {

void ShowingPin::show(ListClaims list) { shown_.reset(new containers::ShownValue(pin_, list)); }

void ShowingPin::End::operator()(containers::ShownValue* value) const noexcept { delete value; }

}  // namespace farheap::detail
