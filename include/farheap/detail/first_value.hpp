// The value that an element had when a stand-in was made.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

#include "farheap/detail/element_watch.hpp"
#include "farheap/detail/typed_bytes.hpp"

namespace farheap::detail {

enum class Writers : std::uint8_t { kCaller, kAnyone };

/// It never fetches when it is made. An element in the thread's line cache is copied at once, and
/// any other is watched. `Place::kCachedBytes` is zero where elements are never cached.
///
/// No call that is out of line gets `this`, so that a loop can keep a stand-in in registers.
template <class T, class Place>
class FirstValue {
  using Copy = std::array<char, Place::kCachedBytes>;

 public:
  /// It lasts as long as the `FirstValue`.
  struct Reader {
    void read(TakeBytes take) const {
      if (watch == nullptr) return take({copy.data(), copy.size()});
      take(first_bytes(*watch, [&](std::uint64_t /*position*/, TakeBytes to) {
        const auto held = place.lifeline.hold();  // A copy may be read while its container ends.
        place.read(to);
      }));
    }
    [[gnu::noinline]] T load() const {
      return detail::load<T>([&](TakeBytes take) { read(take); });
    }
    /// Whether the element is gone, so that only the first value can be meant. Throws `UsageError`
    /// if it has another value.
    [[gnu::noinline]] bool is_removed_or_refuse_change() const {
      bool is_removed = false;
      read([&](std::string_view first) {
        const auto held = place.lifeline.hold();
        bool is_same = false;
        try {
          place.read([&](std::string_view present) { is_same = present == first; });
        } catch (const typename Place::Removed&) {
          is_removed = true;
        }
        if (!is_same && !is_removed) throw_changed_element();
      });
      return is_removed;
    }

    Place place;
    ElementWatch* watch;
    WriteMark made_at;
    Copy copy;
  };

  [[gnu::always_inline]] explicit FirstValue(const Place& place) {
    if constexpr (Place::kCachedBytes != 0) {
      version_ = &place.version();
      copied_at_ = version_->load(std::memory_order_acquire);
      if (place.try_copy_cached(copy_)) [[likely]]
        return;
    }
    watch_ = WatchHandle(start_watch(place.name()));
  }
  FirstValue(const FirstValue&) = default;
  FirstValue& operator=(const FirstValue&) = delete;
  [[gnu::always_inline]] ~FirstValue() = default;

  /// Whether `copy()` is the first value, and the present one too.
  bool is_current_copy(const Place& place) const {
    return watch_.get() == nullptr && !place.lifeline.is_cut() &&
           version_->load(std::memory_order_acquire) == copied_at_;
  }
  const Copy& copy() const { return copy_; }
  bool is_copy() const { return Place::kCachedBytes != 0 && watch_.get() == nullptr; }
  [[gnu::always_inline]] bool may_have_changed(const Place& place, Writers by) const {
    if (by == Writers::kCaller) {
      return !made_at_.is_now() && may_have_written(made_at_, place.name());
    }
    return is_copy() ? !is_current_copy(place) : has_first_bytes(*watch_.get());
  }
  [[gnu::always_inline]] Reader reader(const Place& place) const {
    return {place, watch_.get(), made_at_, copy_};
  }
  /// This one will not be read, though its copies may.
  void give_up() const {
    if (watch_.get() != nullptr) stop_unless_shared(*watch_.get());
  }

 private:
  WatchHandle watch_;
  WriteMark made_at_;
  const std::atomic<std::uint64_t>* version_ = nullptr;
  std::uint64_t copied_at_ = 0;
  Copy copy_{};
};

}  // namespace farheap::detail
