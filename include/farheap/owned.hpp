// What a pop or a `take` gives, if the value has owning fields.
#pragma once

#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "farheap/detail/owning_types.hpp"
#include "farheap/detail/temporaries.hpp"

namespace farheap {

/// An optional that is not dropped in silence, since the value's fields then free their objects.
template <class T>
class [[nodiscard]] Owned {
 public:
  Owned() = default;
  explicit Owned(std::optional<T> value)
      : value_(value ? std::make_unique<T>(std::move(*value)) : nullptr) {}

  bool has_value() const { return value_ != nullptr; }
  explicit operator bool() const { return has_value(); }
  bool operator==(std::nullopt_t /*none*/) const { return !has_value(); }

  T* operator->() & { return value_.get(); }
  const T* operator->() const& { return value_.get(); }
  T* operator->() && { return value_.get(); }
  FARHEAP_NOT_ON_A_TEMPORARY T* operator->() &&
    requires detail::LoopMayDangleIn<T>;
  /// Null if there is none.
  T* get() & { return value_.get(); }
  const T* get() const& { return value_.get(); }
  void get() const&& = delete;
  T& operator*() & { return *value_; }
  const T& operator*() const& { return *value_; }
  T& value() & { return existing(); }
  const T& value() const& { return existing(); }

  /// These leave it empty.
  T operator*() && { return *release(); }
  T value() && { return release().value(); }
  T value_or(T fallback) && { return release().value_or(std::move(fallback)); }
  operator std::optional<T>() && { return release(); }  // NOLINT(google-explicit-constructor)

  void reset() noexcept { value_.reset(); }

 private:
  T& existing() const {
    if (!value_) throw std::bad_optional_access();
    return *value_;
  }
  std::optional<T> release() {
    const std::unique_ptr<T> value = std::move(value_);
    return value ? std::optional<T>(std::in_place, std::move(*value)) : std::nullopt;
  }

  std::unique_ptr<T> value_;
};

/// What a container returns when it removes a value and hands it over.
template <class T>
using Taken = std::conditional_t<detail::HoldsClaims<T>, Owned<T>, std::optional<T>>;

}  // namespace farheap
