// Typed guards. Each pins one object, under the rules in pin.hpp.
//
// What `*guard` gives depends on how the type is stored:
//
//   type             ReadGuard              WriteGuard
//   flat T           const T&               T&
//   std::string      std::string_view       std::span<char>
//   std::vector<E>   std::span<const E>     std::span<E>
//   any other        const T& (a copy)      none: call `update` or `store`
//
// What a temporary guard gives lasts without it: a copy, or a view that takes over the pin.
// detail/temporaries.hpp says what is refused where neither will do.
#pragma once

#include <concepts>
#include <optional>
#include <span>
#include <string>
#include <type_traits>
#include <utility>

#include "farheap/codec.hpp"
#include "farheap/detail/owning_writes.hpp"
#include "farheap/detail/pinned_view.hpp"
#include "farheap/detail/showing_pin.hpp"
#include "farheap/detail/temporaries.hpp"
#include "farheap/detail/working_copy.hpp"
#include "farheap/errors.hpp"
#include "farheap/pin.hpp"

namespace farheap {

template <class T>
class ReadGuard {
 public:
  ReadGuard() = default;
  explicit ReadGuard(ReadPin pin) : ReadGuard([&] { return std::move(pin); }) {}
  /// Has `take_pin` make the pin in place.
  template <std::invocable TakePin>
  explicit ReadGuard(const TakePin& take_pin) : pin_(take_pin()) {
    if (!pin_) return;
    Stored<T>::check(pin_.bytes());
    if constexpr (kShowsFields) pin_.show(&detail::list_claims<T>);
    if constexpr (!Flat<T>) view_.emplace(Stored<T>::view(pin_.bytes()));
  }

  /// False when the object does not exist, and `*guard` then throws `UsageError`.
  explicit operator bool() const { return static_cast<bool>(pin_); }
  const auto& operator*() const& {
    if (!pin_) [[unlikely]]
      detail::throw_empty_handle();
    if constexpr (Flat<T>) {
      return Stored<T>::view(pin_.bytes());
    } else {
      return *view_;  // NOLINT(bugprone-unchecked-optional-access)
    }
  }
  decltype(auto) operator*() && {
    const View& value = **this;
    if constexpr (Sequence<T>) {
      return detail::PinnedView(value, std::move(pin_));
    } else if constexpr (!Flat<T>) {
      return static_cast<detail::ConstCopy<T>>(std::move(*view_));
    } else if constexpr (sizeof(T) > detail::kMaxCopiedBytes) {
      return detail::NameTheGuardForAReference(value, std::move(pin_));
    } else {
      return static_cast<detail::ConstCopy<T>>(value);
    }
  }
  const auto* operator->() const& { return std::addressof(**this); }
  FARHEAP_NO_ARROW const T* operator->() const&&;
  /// A copy of one field. That of an array is a `std::array`.
  template <class Field, class Class>
  detail::FieldCopy<Field> load(Field Class::* field) const {
    return detail::copy_field((**this).*field);
  }

  void reset() { pin_.reset(); }

 private:
  struct Nothing {};
  using View = std::remove_cvref_t<typename Stored<T>::View>;
  static constexpr bool kShowsFields = detail::HoldsClaims<T> && (Flat<T> || Sequence<T>);

  std::conditional_t<kShowsFields, detail::ShowingPin, ReadPin> pin_;
  [[no_unique_address]] std::conditional_t<Flat<T>, Nothing, std::optional<View>> view_;
};

/// A string or vector that can grow in place, in time that depends only on what is added.
template <class T>
concept Appendable = Sequence<T> && !detail::HoldsClaims<T>;

namespace detail {
/// It is `std::span<const char>`, but for string literals.
struct AppendedCharacters : std::span<const char> {
  AppendedCharacters() = default;
  AppendedCharacters(auto first, auto end_or_count) : std::span<const char>(first, end_or_count) {}
  // NOLINTBEGIN(google-explicit-constructor,*-avoid-c-arrays,*-forwarding-reference-overload)
  template <std::convertible_to<std::span<const char>> Range>
  AppendedCharacters(Range&& range) : std::span<const char>(std::forward<Range>(range)) {}
  template <std::same_as<const char> Character, std::size_t kSize>
  FARHEAP_REFUSED("a string literal ends in a zero, which would be appended; pass a string_view")
  AppendedCharacters(Character (&)[kSize]);
  // NOLINTEND(google-explicit-constructor,*-avoid-c-arrays,*-forwarding-reference-overload)
};
template <class T>
using Appended = std::conditional_t<std::is_same_v<T, std::vector<char>>, AppendedCharacters,
                                    typename Stored<T>::In>;

/// `bytes` may be a part of the pinned value.
void append_pinned(WritePin& pin, std::string_view bytes);
}  // namespace detail

template <class T>
class WriteGuard {
  static_assert(Flat<T> || Sequence<T>, "this type changes through update() or store()");

 public:
  WriteGuard() = default;
  explicit WriteGuard(WritePin pin) : WriteGuard([&] { return std::move(pin); }) {}
  /// Has `take_pin` make the pin in place.
  template <std::invocable TakePin>
  explicit WriteGuard(const TakePin& take_pin) : pin_(take_pin()) {
    if (pin_.exists()) Stored<T>::check(pin_.view());
    pin_.become_guard();
  }

  /// False when the object does not exist. `assign` then creates it.
  explicit operator bool() const { return pin_.exists(); }
  decltype(auto) operator*() & {
    const std::span<char> bytes = pin_.undoable_bytes();
    if constexpr (Flat<T>) {
      if (!pin_.exists()) [[unlikely]]
        detail::throw_empty_handle();
      return *reinterpret_cast<T*>(bytes.data());
    } else {
      using Element = typename T::value_type;
      // It is constant, since `*guard = value` would only point it elsewhere.
      using Elements = const std::span<Element>;
      return Elements(reinterpret_cast<Element*>(bytes.data()), bytes.size() / sizeof(Element));
    }
  }
  auto operator*() && {
    decltype(auto) value = **this;
    if constexpr (Flat<T>) {
      return detail::NameTheGuardForAReference(value, std::move(pin_));
    } else {
      return detail::PinnedView(value, std::move(pin_));
    }
  }
  T* operator->() &
    requires Flat<T>
  {
    return std::addressof(**this);
  }
  FARHEAP_NO_ARROW T* operator->() &&;

  /// These invalidate what `*guard` gave. If one throws, the object keeps its old value. They may
  /// wait for the pool, with the guard held.
  void assign(typename Stored<T>::In value) {
    pin_.keep_old_value();
    if constexpr (detail::HoldsClaims<T>) {
      pin_.assign(value);
    } else {
      std::string scratch;
      pin_.assign(Stored<T>::bytes(value, scratch));
    }
  }
  void resize(std::size_t elements)
    requires Sequence<T>
  {
    constexpr std::size_t kElementBytes = sizeof(typename T::value_type);
    elements < pin_.view().size() / kElementBytes ? pin_.keep_old_value() : pin_.keep_old_size();
    pin_.resize(elements > SIZE_MAX / kElementBytes ? SIZE_MAX : elements * kElementBytes);
  }
  /// It creates the object if that does not exist.
  void append(detail::Appended<T> elements)
    requires Appendable<T>
  {
    std::string scratch;
    pin_.keep_old_size();
    detail::append_pinned(pin_, Stored<T>::bytes(elements, scratch));
  }

  void reset() { pin_.reset(); }

 private:
  std::conditional_t<detail::HoldsClaims<T>, detail::OwningPin<T>, WritePin> pin_;
};

namespace detail {

/// A string or a vector that can take a short append without being copied again.
template <Sequence T>
  requires std::is_copy_assignable_v<typename T::value_type>
T copy_with_room(std::string_view pinned) {
  constexpr std::size_t kRoomDivisor = 16;
  Stored<T>::check(pinned);
  const auto elements = Stored<T>::view(pinned);
  T value;
  value.reserve(elements.size() + (elements.size() / kRoomDivisor));
  value.assign(elements.data(), elements.data() + elements.size());
  return value;
}

/// Calls `change` on a copy of the pinned value, or on a new one, and stores the result. If
/// `change` throws, the object keeps its old value.
template <class T, class Change>
auto update_pinned(WritePin& pin, Change&& change) {
  WorkingCopy<T> copy;
  T& value = [&]() -> T& {
    if constexpr (std::is_default_constructible_v<T>) {
      if (!pin.exists()) return copy.emplace();
    }
    if constexpr (requires { copy_with_room<T>(pin.view()); }) {
      return copy.emplace(copy_with_room<T>(pin.view()));
    } else {
      return copy.load(pin.view());
    }
  }();
  OwningChange<T> claims(pin);
  if (pin.exists()) claims.replaces(pin.view());
  std::string scratch;
  const auto call_back = [&](T& own) {
    const DuringCallback during(pin);
    return std::forward<Change>(change)(own);
  };
  const auto store = [&] {
    if constexpr (HoldsClaims<T>) {
      if (claims.may_wait_to_commit()) pin.keep_old_value();  // An exit may come meanwhile.
    }
    pin.assign(Stored<T>::bytes(value, scratch));
    claims.commit();
  };
  return run_update(claims, [&] {
    if constexpr (std::is_void_v<std::invoke_result_t<Change, T&>>) {
      change_and_adopt(claims, value, call_back);
      store();
    } else {
      auto result = change_and_adopt(claims, value, call_back);
      store();
      return result;
    }
  });
}

}  // namespace detail
}  // namespace farheap
