// What `operator[]` and a mutable iterator give: a stand-in for `T&` that holds no pin.
#pragma once

#include <atomic>
#include <bit>
#include <concepts>
#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <type_traits>
#include <utility>

#include "farheap/detail/call_site.hpp"
#include "farheap/detail/element_comparisons.hpp"
#include "farheap/detail/first_value.hpp"
#include "farheap/detail/lent_copies.hpp"
#include "farheap/detail/owning_writes.hpp"
#include "farheap/detail/temporaries.hpp"
#include "farheap/errors.hpp"

namespace farheap::detail {

/// It has no definition. A `static_assert` would also stop `std::ranges::for_each`, whose
/// constraints try a generic lambda with a copy that it is never given.
[[noreturn,
  gnu::error("`auto x = v[i]` or `auto x = *it` is no copy that you can change, nor is an "
             "element that is passed to a template by value. To write the element, use "
             "`auto&& x`. For a copy, use `T x`, at(), or std::as_const(container)")]] void
refuse_copy() noexcept;

template <class T>
concept ArrayOrCollection = kFormOf<T> == Form::kArray || kFormOf<T> == Form::kCollection;

/// Whether a loop could outlast what `*` gives on a temporary stand-in.
template <class T>
concept LoopMayDangleInStar = LoopMayDangleIn<T> && !ArrayOrCollection<T>;

/// Converts to `T`, and takes assignments, each of which is atomic. Once its container has ended, a
/// call that needs that throws `UsageError`. `Place` names the element, and does the work.
///
/// Containers and iterators give it as a constant. So one that is not constant was declared with
/// `auto` or passed by value, by code that takes it for a value of its own. It gives the value that
/// the element had then, and an operator that would change the element does not compile.
///
/// A constant one with a name may be `const auto x` or `auto&& x`. Once anyone has changed the
/// element by another path, those would read differently, so it throws. An rvalue is taken for the
/// temporary in `T x = v[i]`, which must not throw beside a writer, and shows others' writes.
template <class T, class Place>
class ElementRef : public ElementRefBase {
  struct Projected {
    // NOLINTNEXTLINE(google-explicit-constructor)
    Projected(const ElementRef&& temporary, OnlyInInvoke /*site*/ = FARHEAP_CALLER(OnlyInInvoke))
        : element(&temporary) {}

    const ElementRef* element;
  };

 public:
  using Base = ElementRef;
  using Element = T;

  [[gnu::always_inline]] explicit ElementRef(Place place) : place_(place), first_(place) {}
  /// For an element that was asked for by its distance from an end. Another thread may remove it
  /// before the caller's expression has read it, and the temporary then reads its successor there.
  ElementRef(Place place, typename Place::FromEnd asked)
      : place_(place), first_(place), asked_(asked) {}
  // NOLINTBEGIN(*-noexcept-move-*,*-exception-escape,*-constructor-init)
  ElementRef(ElementRef& other) : ElementRef(other, other.copy_reads_first_value()) {}
  ElementRef(ElementRef&& other) : ElementRef(other) {}
  ElementRef(const ElementRef& other)
      : ElementRef(other, other.is_value(Writers::kAnyone), other.copy_reads_first_value()) {}
  ElementRef(const ElementRef&& other) : ElementRef(other, other.is_value(Writers::kCaller)) {
    other.is_moved_out_ = is_source_replaced_ = std::make_shared<std::atomic<bool>>(false);
  }
  // NOLINTEND(*-noexcept-move-*,*-exception-escape,*-constructor-init)
  [[gnu::always_inline, gnu::flatten]] ~ElementRef() = default;

  [[gnu::always_inline]] T load() & {
    return copy_reads_first_value() ? load_first_value() : place_.load();
  }
  T load() && { return load(); }
  [[gnu::always_inline]] T load() const& {
    if constexpr (Place::kCachedBytes != 0) {
      if (first_.is_current_copy(place_) && copy_reads_first_value()) [[likely]] {
        return std::bit_cast<T>(first_.copy());
      }
    }
    return reads_first_value() ? load_first_value() : place_.load();
  }
  [[gnu::always_inline]] T load() const&& {
    if constexpr (Place::kCachedBytes != 0) {
      if (first_.is_current_copy(place_)) [[likely]] {
        return std::bit_cast<T>(first_.copy());
      }
    }
    if (is_value(Writers::kCaller)) return load_first_value();
    return asked_ ? Place(place_).load_or_find(*asked_) : place_.load();
  }
  /// A copy of one field. That of an array is a `std::array`.
  template <class Field, class Class>
  auto load(Field Class::* field) & {
    return copy_field(load().*field);
  }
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
    note_write();
    place_.store(value);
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

  [[gnu::always_inline]] operator T() & { return load(); }
  operator T() && { return load(); }
  [[gnu::always_inline]] operator T() const& { return load(); }
  [[gnu::always_inline]] operator T() const&& { return std::move(*this).load(); }
  /// These read a copy, which lasts as long as this reference. They make projections work.
  const T& operator*() & { return lend(copy_reads_first_value()); }
  /// Unlike `const&`, this takes no temporary.
  const T& operator*() const volatile& {
    const auto& self = const_cast<const ElementRef&>(*this);  // NOLINT(*-const-cast)
    return self.lend(self.reads_first_value());
  }
  const T& operator*() const&& FARHEAP_LIFETIME_BOUND
    requires(!LoopMayDangleInStar<T> && !ArrayOrCollection<T>)
  {
    return copies_.lend(std::move(*this).load());
  }
  friend const T& operator*(Projected temporary) {
    return temporary.element->copies_.lend(std::move(*temporary.element).load());
  }
  /// A string or container comes by value, so that a loop keeps it.
  ConstCopy<T> operator*() const&&
    requires ArrayOrCollection<T>
  {
    return std::move(*this).load();
  }
  const T* operator->() & { return std::addressof(**this); }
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
  template <class Copy>
    requires std::derived_from<std::remove_reference_t<Copy>, ElementRef> &&
             (!std::is_const_v<std::remove_reference_t<Copy>>)
  const ElementRef& operator=(Copy&& other) const& {  // NOLINT(*-missing-std-forward)
    return *this = other.load();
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

  // NOLINTBEGIN(misc-unconventional-assign-operator,*-c-copy-assignment-signature,*-missing-std-forward)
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
  // NOLINTEND(misc-unconventional-assign-operator,*-c-copy-assignment-signature,*-missing-std-forward)

  // Each swap is atomic, and changes nothing if it throws.
  // NOLINTBEGIN(*-noexcept-swap,bugprone-exception-escape): a swap may fetch.
  friend void swap(const ElementRef& a, const ElementRef& b) {
    a.note_write();
    b.note_write();
    if constexpr (HoldsClaims<T>) {
      if (!a.place_.is_rearranged_with(b.place_)) return a.swap_owners(b);
    }
    a.place_.swap_with(b.place_, [](std::string_view /*value*/) {});
  }
  friend void swap(T& a, const ElementRef& b) {
    b.note_write();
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

 private:
  enum class Use : std::uint8_t { kUnknown, kValue, kReference };

  ElementRef(const ElementRef& other, bool as_value, bool has_same_first = false)
      : place_(other.place_),
        first_(as_value || has_same_first ? other.first_ : FirstValue<T, Place>(place_)),
        use_(as_value ? Use::kValue : Use::kUnknown) {}

  // A call that writes through it shows that it is meant as a reference.
  bool copy_reads_first_value() const {
    return use_.load(std::memory_order_relaxed) != Use::kReference;
  }
  [[gnu::always_inline]] bool reads_first_value() const {
    return is_value(Writers::kAnyone) || copy_reads_first_value();
  }
  // Whether only the first value can be meant. Throws if either can, and `by` has made them differ.
  [[gnu::always_inline]] bool is_value(Writers by) const {
    const Use use = use_.load(std::memory_order_relaxed);
    if (use != Use::kUnknown) return use == Use::kValue;
    if (is_source_replaced_ && *is_source_replaced_) return true;
    return first_.may_have_changed(place_, by) &&
           first_.reader(place_).is_removed_or_refuse_change();
  }
  [[gnu::always_inline]] T load_first_value() const {
    if constexpr (Place::kCachedBytes != 0) {
      if (first_.is_copy()) return std::bit_cast<T>(first_.copy());
    }
    return first_.reader(place_).load();
  }
  const T& lend(bool first_value) const {
    if constexpr (Flat<T>) {
      return copies_.lend(first_value ? load_first_value() : place_.load());
    } else {
      return copies_.lend_from([&](TakeBytes take) {
        first_value ? first_.reader(place_).read(take) : place_.read(take);
      });
    }
  }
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
    use_.store(Use::kReference, std::memory_order_relaxed);
    first_.give_up();
    if (is_moved_out_) *is_moved_out_ = true;
  }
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
    const ValueChange here(place_.space());
    const ValueChange there(other.place_.space());
    std::optional<T> moved;
    start_moves(moved, [&](auto moving) { place_.swap_with(other.place_, moving); },
                {&here, &there});
  }

  Place place_;
  FirstValue<T, Place> first_;
  std::optional<typename Place::FromEnd> asked_;
  mutable LentCopies<T> copies_;
  mutable std::atomic<Use> use_{Use::kUnknown};
  /// One flag that a move's two ends share. It is set when the source is then written, as by
  /// `std::exchange`, which shows that the move was meant to keep the value.
  std::shared_ptr<std::atomic<bool>> is_source_replaced_;
  mutable std::shared_ptr<std::atomic<bool>> is_moved_out_;
};

/// Projections need `*` on the temporary that an iterator gives. On any other it is always refused.
template <class T, class Place>
class GuardedRef : public ElementRef<T, Place> {
 public:
  using Base = ElementRef<T, Place>;
  using Base::Base;
  using Base::operator=;
  // NOLINTBEGIN(*-noexcept-move-*,*-exception-escape,*-constructor-init,*-explicit-constructor)
  GuardedRef(GuardedRef&) = default;
  GuardedRef(GuardedRef&&) = default;
  GuardedRef(const GuardedRef&) = default;
  GuardedRef(const Base& other) : Base(other) {}
  GuardedRef(const GuardedRef&& other) : Base(std::move(other)) {}
  // NOLINTEND(*-noexcept-move-*,*-exception-escape,*-constructor-init,*-explicit-constructor)
  ~GuardedRef() = default;

  const T& operator*() & { return Base::operator*(); }
  const T& operator*() const& { return Base::operator*(); }
  FARHEAP_NOT_ON_A_TEMPORARY const T& operator*() const&&;
};

/// What `[]`, `front` and `back` give.
template <class T, class Place>
using PickedRef =
    std::conditional_t<LoopMayDangleInStar<T>, GuardedRef<T, Place>, ElementRef<T, Place>>;

template <class U>
concept NamedCopy =
    !NotElementRef<std::remove_cvref_t<U>> && !std::is_const_v<std::remove_reference_t<U>>;

// NOLINTBEGIN(cert-dcl58-cpp,*-noexcept-swap,bugprone-exception-escape,*-missing-std-forward)
/// A constant stand-in binds to the `T&` of the general `std::swap`, which would make three moves.
template <std::derived_from<ElementRefBase> Ref>
void swap(const Ref& a, const Ref& b) {
  const typename Ref::Base& first = a;
  const typename Ref::Base& second = b;
  swap(first, second);  // The stand-in's own, which is no template and so is preferred.
}

template <class A, class B>
  requires NamedCopy<A> || NamedCopy<B>
[[gnu::always_inline]] inline void swap(A&& /*a*/, B&& /*b*/) {
  refuse_copy();
}

}  // namespace farheap::detail

namespace std {
using farheap::detail::swap;
}
// NOLINTEND(cert-dcl58-cpp,*-noexcept-swap,bugprone-exception-escape,*-missing-std-forward)
