// A local value that owns objects through its fields, and frees them unless it has been stored.
#pragma once

#include <optional>
#include <type_traits>
#include <utility>

#include "farheap/detail/owning_writes.hpp"

namespace farheap {

/// It has the calls of `std::optional`. Those that move the value out also hand over what it owns,
/// which the caller must then store or reset. It must go before its heap closes.
template <class T>
class Owned {
 public:
  Owned() = default;
  explicit Owned(std::optional<T> value) : value_(std::move(value)) {}
  Owned(Owned&& other) noexcept : value_(std::exchange(other.value_, std::nullopt)) {}
  Owned& operator=(Owned&& other) noexcept {
    const Owned old(std::exchange(value_, std::exchange(other.value_, std::nullopt)));
    return *this;
  }
  Owned(const Owned&) = delete;
  Owned& operator=(const Owned&) = delete;
  ~Owned() { reset(); }

  bool has_value() const { return value_.has_value(); }
  explicit operator bool() const { return has_value(); }
  bool operator==(std::nullopt_t /*none*/) const { return !has_value(); }

  T* operator->() { return std::addressof(*value_); }
  const T* operator->() const { return std::addressof(*value_); }
  T& operator*() & { return *value_; }
  const T& operator*() const& { return *value_; }
  T& value() & { return value_.value(); }
  const T& value() const& { return value_.value(); }

  T operator*() && { return *release(); }
  T value() && { return release().value(); }
  T value_or(T fallback) && { return release().value_or(std::move(fallback)); }
  operator std::optional<T>() && { return release(); }  // NOLINT(google-explicit-constructor)

  void reset() noexcept { detail::drop_loose_claims(release()); }

 private:
  std::optional<T> release() { return std::exchange(value_, std::nullopt); }

  std::optional<T> value_;
};

/// What a container returns when it removes a value and hands it over.
template <class T>
using Taken = std::conditional_t<detail::HoldsClaims<T>, Owned<T>, std::optional<T>>;

}  // namespace farheap
