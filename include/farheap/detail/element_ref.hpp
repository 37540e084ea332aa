// What `operator[]` and a mutable iterator give: a stand-in for `T&` that holds no pin.
#pragma once

#include <atomic>
#include <compare>
#include <concepts>
#include <memory>
#include <optional>
#include <string_view>
#include <type_traits>
#include <utility>

#include "farheap/detail/lent_copies.hpp"
#include "farheap/detail/owning_writes.hpp"
#include "farheap/detail/temporaries.hpp"
#include "farheap/errors.hpp"

namespace farheap::detail {

/// `a <=> b`, or the same from `<` for a type that has only that.
template <class A, class B>
  requires requires(const A& a, const B& b) { a < b&& b < a; }
auto three_way(const A& a, const B& b) {
  if constexpr (std::three_way_comparable_with<A, B>) {
    return a <=> b;
  } else if (a < b) {
    return std::weak_ordering::less;
  } else {
    return b < a ? std::weak_ordering::greater : std::weak_ordering::equivalent;
  }
}

template <class T>
concept ClassWithEquality = std::is_class_v<T> && std::equality_comparable<T>;
template <class T, class U>
concept ClassEquatableWith = std::is_class_v<T> && requires(const T& a, const U& b) { a == b; };
template <class T, class U>
concept ClassOrderedWith =
    std::is_class_v<T> && requires(const T& a, const U& b) { three_way(a, b); };

/// It has no definition. A `static_assert` would also stop `std::ranges::for_each`, whose
/// constraints try a generic lambda with a copy that it is never given.
[[noreturn, gnu::error("`auto x = v[i]` or `auto x = *it` is no copy, nor is an element that is "
                       "passed to a template "
                       "by value: changing x would change the element. To write, use `auto&& x`. "
                       "To read, use `T x`, "
                       "at(), or std::as_const(container)")]] void
refuse_copy() noexcept;

template <class T>
concept ArrayOrCollection = kFormOf<T> == Form::kArray || kFormOf<T> == Form::kCollection;

struct ElementRefBase {};

template <class U>
concept NotElementRef = !std::derived_from<U, ElementRefBase>;

/// Converts to `T`, and takes assignments, each of which is atomic. It lasts while a handle to its
/// container does. `Place` names the element, and does the work.
///
/// Containers and iterators give it as a constant. So a variable that is not constant was declared
/// with `auto` or passed by value, by code that takes it for a value of its own. An operator that
/// would change the element through such a one does not compile.
template <class T, class Place>
class ElementRef : public ElementRefBase {
 public:
  using Base = ElementRef;

  explicit ElementRef(Place place) : place_(place) {}
  /// For an element that was asked for by its distance from an end. Another thread may remove it
  /// before the caller's expression has read it, and the temporary then reads its successor there.
  ElementRef(Place place, typename Place::FromEnd asked) : place_(place), asked_(asked) {}
  ElementRef(const ElementRef& other) : place_(other.place_), moved_(other.if_replaced()) {}
  /// `auto kept = std::move(*it)` means to keep the value, so `std::move(kept)` gives that later.
  // NOLINTNEXTLINE(*-noexcept-move-*,bugprone-exception-escape): it may fetch.
  ElementRef(const ElementRef&& other) : place_(other.place_), moved_(other.if_replaced()) {
    if (moved_) return;
    std::shared_ptr<Moved>& link = other.moved_to_;
    link = moved_ = std::make_shared<Moved>(std::move(other).load());
  }
  ~ElementRef() = default;

  T load() const& { return is_replaced() ? copy_of<T>(moved_->value) : place_.load(); }
  T load() const&& {
    if (moved_ && !is_written_) return copy_of<T>(moved_->value);
    return asked_ ? place_.load_or_find(*asked_) : place_.load();
  }
  /// A copy of one field. That of an array is a `std::array`.
  template <class Field, class Class>
  auto load(Field Class::* field) const& {
    return copy_field(load().*field);
  }
  template <class Field, class Class>
  auto load(Field Class::* field) const&& {
    return copy_field(std::move(*this).load().*field);
  }
  /// It frees what the old value owned, unless the new one keeps it.
  void store(const T& value) const {
    place_.store(value);
    note_write();
  }
  /// If a temporary is not stored, this frees what it owns.
  void store(T&& value) const
    requires HoldsClaims<T>
  {
    store(*Expiring(value));
  }
  /// Calls `change(T&)` atomically, and returns its result. `change` must not use the container.
  template <class Change>
  auto update(Change change) const {
    note_write();
    if constexpr (std::is_void_v<std::invoke_result_t<Change&, T&>>) {
      place_.update(change);
    } else {
      std::optional<std::remove_cvref_t<std::invoke_result_t<Change&, T&>>> result;
      place_.update([&](T& value) { result.emplace(change(value)); });
      return std::move(*result);
    }
  }
  /// These act on the far object that holds the element, which its neighbours may share.
  bool is_local() const { return place_.is_local(); }
  void evict() const { place_.evict(); }
  void prefetch() const { place_.prefetch(); }

  operator T() const& { return load(); }
  operator T() const&& { return std::move(*this).load(); }
  /// These read a copy, which lasts as long as this reference. They make projections work.
  const T& operator*() const& { return is_replaced() ? moved_->value : copies_.lend_from(place_); }
  const T& operator*() const&& FARHEAP_LIFETIME_BOUND {
    return copies_.lend(std::move(*this).load());
  }
  /// A string or container comes by value, so that a loop keeps it.
  ConstCopy<T> operator*() const&&
    requires ArrayOrCollection<T>
  {
    return std::move(*this).load();
  }
  const T* operator->() const& { return std::addressof(**this); }
  const T* operator->() const&& FARHEAP_LIFETIME_BOUND {
    return std::addressof(copies_.lend(std::move(*this).load()));
  }
  FARHEAP_NOT_ON_A_TEMPORARY const T* operator->() const&&
    requires LoopMayDangleIn<T>;

  // Ranges need a stand-in to be assignable when it is const.
  // NOLINTBEGIN(misc-unconventional-assign-operator,*-c-copy-assignment-signature,*-self-assignment,cert-oop54-cpp)
  const ElementRef& operator=(const T& value) const& {
    require_assignable();
    store(value);
    return *this;
  }
  const ElementRef& operator=(T&& value) const&
    requires HoldsClaims<T>
  {
    return *this = *Expiring(value);
  }
  const ElementRef& operator=(const ElementRef& other) const& { return *this = other.load(); }
  // NOLINTNEXTLINE(*-noexcept-move-*,bugprone-exception-escape): it may fetch.
  const ElementRef& operator=(const ElementRef&& other) const& {
    return *this = std::move(other).load();
  }
  // NOLINTEND(misc-unconventional-assign-operator,*-c-copy-assignment-signature,*-self-assignment,cert-oop54-cpp)
  // NOLINTBEGIN(performance-unnecessary-value-param): a forwarding reference takes no bit-field.
  template <class U = T>
  T operator+=(U x) const& {
    return update_by(std::move(x), [](T& value, const auto& by) { return value += by; });
  }
  template <class U = T>
  T operator-=(U x) const& {
    return update_by(std::move(x), [](T& value, const auto& by) { return value -= by; });
  }
  template <class U = T>
  T operator*=(U x) const& {
    return update_by(std::move(x), [](T& value, const auto& by) { return value *= by; });
  }
  template <class U = T>
  T operator/=(U x) const& {
    return update_by(std::move(x), [](T& value, const auto& by) { return value /= by; });
  }
  // NOLINTEND(performance-unnecessary-value-param)
  T operator++() const& {
    return update([](T& value) { return ++value; });
  }
  T operator--() const& {
    return update([](T& value) { return --value; });
  }
  T operator++(int) const& {
    return update([](T& value) { return value++; });
  }
  T operator--(int) const& {
    return update([](T& value) { return value--; });
  }

  // NOLINTBEGIN(misc-unconventional-assign-operator,*-c-copy-assignment-signature,*-missing-std-forward,*-noexcept-swap)
  template <class U = T>
  [[gnu::always_inline]] void operator=(U&& /*value*/) & {
    refuse_copy();
  }
  template <class U = T>
  [[gnu::always_inline]] T operator+=(U /*x*/) & {
    refuse_copy();
  }
  template <class U = T>
  [[gnu::always_inline]] T operator-=(U /*x*/) & {
    refuse_copy();
  }
  template <class U = T>
  [[gnu::always_inline]] T operator*=(U /*x*/) & {
    refuse_copy();
  }
  template <class U = T>
  [[gnu::always_inline]] T operator/=(U /*x*/) & {
    refuse_copy();
  }
  [[gnu::always_inline]] T operator++() & { refuse_copy(); }
  [[gnu::always_inline]] T operator--() & { refuse_copy(); }
  [[gnu::always_inline]] T operator++(int) & { refuse_copy(); }
  [[gnu::always_inline]] T operator--(int) & { refuse_copy(); }
  [[gnu::always_inline]] friend void swap(ElementRef& /*a*/, ElementRef& /*b*/) { refuse_copy(); }
  template <class U>
  [[gnu::always_inline]] friend void swap(ElementRef& /*a*/, U&& /*b*/) {
    refuse_copy();
  }
  template <class U>
  [[gnu::always_inline]] friend void swap(U&& /*a*/, ElementRef& /*b*/) {
    refuse_copy();
  }
  // NOLINTEND(misc-unconventional-assign-operator,*-c-copy-assignment-signature,*-missing-std-forward,*-noexcept-swap)

  // Each swap is atomic, and changes nothing if it throws.
  // NOLINTBEGIN(*-noexcept-swap,bugprone-exception-escape): a swap may fetch.
  friend void swap(const ElementRef& a, const ElementRef& b) {
    if constexpr (HoldsClaims<T>) {
      if (!a.place_.is_rearranged_with(b.place_)) return a.swap_owners(b);
    }
    a.place_.swap_with(b.place_, [](std::string_view /*value*/) {});
  }
  friend void swap(T& a, const ElementRef& b) {
    if constexpr (HoldsClaims<T>) {
      if (b.place_.is_rearranging()) {
        T value = b.load();
        b.store(a);
        a = std::move(value);
        return;
      }
    }
    a = b.exchange(a);
  }
  friend void swap(const ElementRef& a, T& b) { swap(b, a); }
  // NOLINTEND(*-noexcept-swap,bugprone-exception-escape)

  // Numbers and enumerations compare through the conversion instead. A temporary has overloads of
  // its own, since it reads differently, and the compiler supplies the other order of operands.
  friend bool operator==(const ElementRef& a, const ElementRef& b)
    requires ClassWithEquality<T>
  {
    return a.load() == b.load();
  }
  friend bool operator==(const ElementRef&& a, const ElementRef& b)
    requires ClassWithEquality<T>
  {
    return std::move(a).load() == b.load();
  }
  friend bool operator==(const ElementRef&& a, const ElementRef&& b)
    requires ClassWithEquality<T>
  {
    return std::move(a).load() == std::move(b).load();
  }
  template <NotElementRef U>
    requires ClassEquatableWith<T, U>
  friend bool operator==(const ElementRef& a, const U& b) {
    return a.load() == b;
  }
  template <NotElementRef U>
    requires ClassEquatableWith<T, U>
  friend bool operator==(const ElementRef&& a, const U& b) {
    return std::move(a).load() == b;
  }
  friend auto operator<=>(const ElementRef& a, const ElementRef& b)
    requires ClassOrderedWith<T, T>
  {
    return three_way(a.load(), b.load());
  }
  friend auto operator<=>(const ElementRef&& a, const ElementRef& b)
    requires ClassOrderedWith<T, T>
  {
    return three_way(std::move(a).load(), b.load());
  }
  friend auto operator<=>(const ElementRef&& a, const ElementRef&& b)
    requires ClassOrderedWith<T, T>
  {
    return three_way(std::move(a).load(), std::move(b).load());
  }
  template <NotElementRef U>
    requires ClassOrderedWith<T, U>
  friend auto operator<=>(const ElementRef& a, const U& b) {
    return three_way(a.load(), b);
  }
  template <NotElementRef U>
    requires ClassOrderedWith<T, U>
  friend auto operator<=>(const ElementRef&& a, const U& b) {
    return three_way(std::move(a).load(), b);
  }

 private:
  struct Moved {
    explicit Moved(T moved) : value(std::move(moved)) {}

    const T value;
    /// Its source has been written since, as by `std::exchange`, so only this is the old value.
    std::atomic<bool> is_replaced{false};
  };

  // The operand keeps its own type, as it would beside a `T&`. An element is read beforehand.
  template <class U, class Change>
  T update_by(U&& operand, Change change) const {
    if constexpr (NotElementRef<std::remove_cvref_t<U>>) {
      return update([&](T& value) { return change(value, operand); });
    } else {
      return update_by(std::forward<U>(operand).load(), change);
    }
  }
  // An algorithm that assigns may hold a copy of the owner that it overwrites, to store later.
  void require_assignable() const {
    if constexpr (HoldsClaims<T>) {
      if (!place_.is_rearranging()) {
        throw UsageError(
            "`=` on an element with owning fields could free an object that is only being moved. "
            "Overwrite it with store() or update(), and move elements with swap, sort() or inside "
            "rearrange()");
      }
    }
  }
  void note_write() const {
    if (moved_) is_written_ = true;
    if (moved_to_) moved_to_->is_replaced = true;
  }
  bool is_replaced() const { return moved_ && !is_written_ && moved_->is_replaced; }
  std::shared_ptr<Moved> if_replaced() const { return is_replaced() ? moved_ : nullptr; }
  // Returns the old value, with its claims.
  T exchange(const T& value) const {
    [[maybe_unused]] const OwningChange<T> keeps_moves_open;
    std::optional<T> old;
    try {
      place_.update([&](T& stored) {
        take_claims(old.emplace(std::move(stored)));
        stored = copy_of<T>(value);
      });
    } catch (...) {
      drop_loose_claims(old);
      throw;
    }
    return std::move(*old);
  }
  void swap_owners(const ElementRef& other) const {
    if (place_.is_rearranging() || other.place_.is_rearranging()) {
      throw UsageError("rearrange() may only move elements within their own container");
    }
    const ValueChange keeps_moves_open(place_.space());
    const ValueChange in_both_places(other.place_.space());
    std::optional<T> moved;
    start_moves(moved, [&](auto moving) { place_.swap_with(other.place_, moving); });
  }

  Place place_;
  std::optional<typename Place::FromEnd> asked_;
  mutable LentCopies<T> copies_;
  /// The value that was moved here, which counts until a write through this stand-in.
  std::shared_ptr<Moved> moved_;
  mutable std::shared_ptr<Moved> moved_to_;
  mutable std::atomic<bool> is_written_{false};
};

/// Projections need `*` on the temporary that an iterator gives. On any other it can be refused.
template <class T, class Place>
class GuardedRef : public ElementRef<T, Place> {
 public:
  using Base = ElementRef<T, Place>;
  using Base::Base;
  using Base::operator=;
  GuardedRef(const Base& other) : Base(other) {}  // NOLINT(google-explicit-constructor)

  const T& operator*() const& { return Base::operator*(); }
  FARHEAP_NOT_ON_A_TEMPORARY const T& operator*() const&&;
};

/// What `[]`, `front` and `back` give.
template <class T, class Place>
using PickedRef = std::conditional_t<LoopMayDangleIn<T> && !ArrayOrCollection<T>,
                                     GuardedRef<T, Place>, ElementRef<T, Place>>;

}  // namespace farheap::detail

// NOLINTBEGIN(cert-dcl58-cpp,*-noexcept-swap,bugprone-exception-escape)
namespace std {

/// A constant stand-in binds to the `T&` of the general `std::swap`, which would make three moves.
template <class Ref>
  requires is_const_v<Ref> && derived_from<Ref, farheap::detail::ElementRefBase>
void swap(Ref& a, Ref& b) {
  const typename Ref::Base& first = a;
  const typename Ref::Base& second = b;
  swap(first, second);  // The stand-in's own, which is no template and so is preferred.
}

}  // namespace std
// NOLINTEND(cert-dcl58-cpp,*-noexcept-swap,bugprone-exception-escape)
