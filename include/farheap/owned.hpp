// A local value that owns objects through its fields, and frees them unless it has been stored.
#pragma once

#include <algorithm>
#include <iterator>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "farheap/detail/owning_writes.hpp"
#include "farheap/detail/temporaries.hpp"

namespace farheap {
namespace detail {
/// The value's tickets have just been issued, so they are surely its own.
struct JustTaken {};
}  // namespace detail

/// It has the calls of `std::optional`. Those that move the value out also hand over what it owns,
/// which the caller must then store or reset. It must go before its heap closes.
template <class T>
class Owned {
 public:
  Owned() = default;
  explicit Owned(std::optional<T> value) : value_(std::move(value)) {}
  /// For the library's own use.
  Owned(std::optional<T> value, detail::JustTaken /*tag*/) : value_(std::move(value)) {
    detail::for_each_owning_field(value_, [this](const detail::AnyOwningField& field) {
      if (!detail::has_ticket(*field.content)) return;
      watched_.push_back({*field.content});
      detail::watch_ticket(*field.content);
    });
    std::ranges::sort(watched_);
  }
  Owned(Owned&& other) noexcept
      : value_(std::exchange(other.value_, std::nullopt)),
        watched_(std::exchange(other.watched_, {})) {}
  Owned& operator=(Owned&& other) noexcept {
    Owned old(std::move(other));
    old.value_ = std::exchange(value_, std::move(old.value_));
    old.watched_.swap(watched_);
    return *this;
  }
  Owned(const Owned&) = delete;
  Owned& operator=(const Owned&) = delete;
  ~Owned() { reset(); }

  bool has_value() const { return value_.has_value(); }
  explicit operator bool() const { return has_value(); }
  bool operator==(std::nullopt_t /*none*/) const { return !has_value(); }

  T* operator->() & { return std::addressof(*value_); }
  const T* operator->() const& { return std::addressof(*value_); }
  T* operator->() && { return std::addressof(*value_); }
  FARHEAP_NOT_ON_A_TEMPORARY T* operator->() &&
    requires detail::LoopMayDangleIn<T>;
  T& operator*() & { return *value_; }
  const T& operator*() const& { return *value_; }
  T& value() & { return value_.value(); }
  const T& value() const& { return value_.value(); }

  T operator*() && { return *release(); }
  T value() && { return release().value(); }
  T value_or(T fallback) && { return release().value_or(std::move(fallback)); }
  operator std::optional<T>() && { return release(); }  // NOLINT(google-explicit-constructor)

  void reset() noexcept {
    detail::for_each_owning_field(value_, [this](const detail::AnyOwningField& field) {
      try_take_watched(*field.content) ? detail::drop_watched_quietly(field)
                                       : detail::drop_if_loose_quietly(field);
    });
    release();
  }

 private:
  struct Watched {
    ObjectId ticket;
    bool is_dropped = false;

    friend auto operator<=>(const Watched&, const Watched&) = default;
  };

  bool try_take_watched(ObjectId ticket) {
    const auto after = std::ranges::upper_bound(watched_, Watched{ticket});
    if (after == watched_.begin() || std::prev(after)->ticket != ticket) return false;
    return std::prev(after)->is_dropped = true;
  }
  std::optional<T> release() {
    for (const auto& [ticket, is_dropped] : std::exchange(watched_, {})) {
      if (!is_dropped) detail::stop_watching_ticket(ticket);
    }
    return std::exchange(value_, std::nullopt);
  }

  std::optional<T> value_;
  /// The tickets that the value came with, in order. Its fields may have changed since.
  std::vector<Watched> watched_;
};

/// What a container returns when it removes a value and hands it over.
template <class T>
using Taken = std::conditional_t<detail::HoldsClaims<T>, Owned<T>, std::optional<T>>;

}  // namespace farheap
