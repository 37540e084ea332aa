// What `[]`, `front` and `back` give in place of a reference.
//
// C++ does not tell a proxy whether its name stands for a value or for a reference. So a `Slot`
// reads its element at once, cannot be copied or moved, and works only while it has no name.
#pragma once

#include <concepts>
#include <optional>
#include <type_traits>
#include <utility>

#include "farheap/detail/element_writes.hpp"
#include "farheap/detail/stand_in.hpp"
#include "farheap/detail/temporaries.hpp"

namespace farheap::detail {

/// What a list in braces is taken for. On a class with an `=` for numbers, `= {5}` would call that
/// one, so it is refused.
template <class T>
using Braced = std::conditional_t<std::is_class_v<T> &&
                                      (kFormOf<T> == Form::kWhole || kFormOf<T> == Form::kStruct) &&
                                      std::is_assignable_v<T&, std::integral_constant<int, 0>>,
                                  void, T>;

/// Each write is atomic. `Place` names the element and does the work. `Seen` is an optional where
/// the element may be absent, and `Place::load_or_insert` then supplies it.
template <class T, class Place, class Seen = T>
class [[nodiscard("c[i] alone does nothing; to insert into a map, use try_emplace(key)")]] Slot
    : public StandInBase {
  static constexpr bool kReadsOnceNamed = requires { typename Place::ReadsOnceNamed; };

 public:
  using Element = T;

  [[gnu::always_inline]] explicit Slot(Place place)
      : place_(std::move(place)), seen_(place_.load()) {}
  /// For an element that was asked for by its distance from an end.
  Slot(Place place, auto asked) : place_(std::move(place)), seen_(place_.load_or_find(asked)) {}
  Slot(const Slot&) = delete;
  template <MisleadsConditional<T> Other>
  // NOLINTNEXTLINE(google-explicit-constructor,*-forwarding-reference-overload)
  FARHEAP_NOT_IN_CONDITIONAL Slot(Other&&);
  ~Slot() = default;

  // NOLINTBEGIN(google-explicit-constructor)
  [[gnu::always_inline]] operator T() &&
      requires(kReadsOnceNamed || !HoldsClaims<T>) { return std::move(seen()); } FARHEAP_REFUSED(
          "this would be a copy that owns nothing, even after std::move. Take the element with a "
          "pop, "
          "as in `T x = *c.pop_front()`, or with swap. To read it, write c[i].load()")
      operator T() &&
      requires(!kReadsOnceNamed && HoldsClaims<T>);
  operator T() const&
    requires kReadsOnceNamed
  {
    return seen_;
  }
  FARHEAP_NOT_ONCE_NAMED operator T() const&
    requires(!kReadsOnceNamed);
  // NOLINTEND(google-explicit-constructor)
  [[gnu::always_inline]] ConstCopy<T> load() && { return std::move(seen()); }
  /// A copy of one field. That of an array is a `std::array`.
  template <class Field, class Class>
  FieldCopy<Field> load(Field Class::* field) && {
    return copy_field(seen().*field);
  }
  auto size() &&
    requires Iterable<T>
  {
    return seen().size();
  }
  bool empty() &&
    requires Iterable<T>
  {
    return seen().empty();
  }

  /// It frees what the old value owned, unless the new one keeps it.
  void store(const T& value) && { place_.store(value); }
  void store(T&& value) &&
    requires HoldsClaims<T>
  {
    place_.store(*Expiring(value));
  }
  /// Calls `change(T&)`, and returns its result. `change` must not use the container.
  template <class Change>
  auto update(Change change) && {
    return update_element<T>(place_, change);
  }

  // A number comes by value, since a forwarding reference takes no bit-field. Ranges need `=` to
  // work on a constant.
  // NOLINTBEGIN(bugprone-macro-parentheses,*-assign*)
#define FARHEAP_ASSIGNMENT(op, qualifiers, work)                    \
  template <class U = Braced<T>>                                    \
    requires std::is_scalar_v<U>                                    \
  auto operator op(U operand) qualifiers {                          \
    return work(operand);                                           \
  }                                                                 \
  template <class U = Braced<T>>                                    \
    requires(!std::is_scalar_v<std::decay_t<U>> && !KeptStandIn<U>) \
  auto operator op(U&& operand) qualifiers {                        \
    return work(detail::value_of(std::forward<U>(operand)));        \
  }                                                                 \
  template <KeptStandIn U>                                          \
  FARHEAP_NOT_ONCE_NAMED void operator op(U&&) qualifiers;          \
  template <class U = T>                                            \
  FARHEAP_NOT_ONCE_NAMED void operator op(const U&) const volatile&;
#define FARHEAP_COMPOUND(op) \
  FARHEAP_ASSIGNMENT(        \
      op, &&, [this](const auto& by) { return this->apply([&](T& value) { value op by; }); })
  FARHEAP_ASSIGNMENT(=, const&&, assign)
  FARHEAP_COMPOUND(+=)
  FARHEAP_COMPOUND(-=)
  FARHEAP_COMPOUND(*=)
  FARHEAP_COMPOUND(/=)
  FARHEAP_COMPOUND(%=)
  FARHEAP_COMPOUND(&=)
  FARHEAP_COMPOUND(|=)
  FARHEAP_COMPOUND(^=)
  FARHEAP_COMPOUND(<<=)
  FARHEAP_COMPOUND(>>=)
#undef FARHEAP_COMPOUND
#undef FARHEAP_ASSIGNMENT
  void operator=(const volatile Slot&) volatile& = delete;
  // NOLINTEND(bugprone-macro-parentheses,*-assign*)
  auto operator++() && {
    return apply([](T& value) { ++value; });
  }
  auto operator--() && {
    return apply([](T& value) { --value; });
  }
  ConstCopy<T> operator++(int) && {
    return update_element<T>(place_, [](T& value) { return value++; });
  }
  ConstCopy<T> operator--(int) && {
    return update_element<T>(place_, [](T& value) { return value--; });
  }

  // Each swap is atomic for threads, and changes nothing if it throws.
  // NOLINTBEGIN(*-noexcept-swap,bugprone-exception-escape,*-param-not-moved): a swap may fetch.
  friend void swap(Slot&& a, Slot&& b)
    requires std::is_same_v<Seen, T>
  {
    swap_elements<T>(a.place_, b.place_);
  }
  friend void swap(T& a, Slot&& b)
    requires std::is_same_v<Seen, T>
  {
    swap_with_element(a, b.place_);
  }
  friend void swap(Slot&& a, T& b)
    requires std::is_same_v<Seen, T>
  {
    swap_with_element(b, a.place_);
  }
  // NOLINTEND(*-noexcept-swap,bugprone-exception-escape,*-param-not-moved)

  FARHEAP_NOT_ONCE_NAMED T load(const auto&...) const volatile&;
  FARHEAP_NOT_ONCE_NAMED void store(const T&) const volatile&;
  FARHEAP_NOT_ONCE_NAMED void update(const auto&) const volatile&;
  FARHEAP_NOT_ONCE_NAMED T operator++() const&;
  FARHEAP_NOT_ONCE_NAMED T operator--() const&;
  FARHEAP_NOT_ONCE_NAMED T operator++(int) const&;
  FARHEAP_NOT_ONCE_NAMED T operator--(int) const&;
  FARHEAP_REFUSED("a far element has no address. Take that of a copy: `T x = c[i]`")
  const T* operator&() const;  // NOLINT(google-runtime-operator)
  FARHEAP_NO_ARROW const T* operator->() const;
  FARHEAP_NO_ARROW const T& operator*() const;
  FARHEAP_REFUSED("c[i] has fetched the element. Write c.is_local(i)") bool is_local() const;
  FARHEAP_REFUSED("c[i] has fetched the element. Write c.evict(i)") void evict() const;
  FARHEAP_REFUSED("c[i] has fetched the element. Write c.prefetch(i)") void prefetch() const;
  FARHEAP_REFUSED("this would rewrite the whole value. Use update(), or a ListMap")
  void push_back(auto&&...) const;

 private:
  friend StandInBase;

  [[gnu::always_inline]] T& seen() {
    if constexpr (std::is_same_v<Seen, T>) {
      return seen_;
    } else {
      return seen_ ? *seen_ : insert();
    }
  }
  // If it were inlined, GCC 12 would warn of the unused bytes of a short string.
  [[gnu::noinline]] T& insert() { return seen_.emplace(place_.load_or_insert()); }
  const T& held_value() && { return seen(); }
  const T& held_value() const&
    requires kReadsOnceNamed
  {
    return seen_;
  }
  template <class U>
  void assign(U&& operand) const {
    assign_element<T>(place_, std::forward<U>(operand));
  }
  // Gives a number's new value. That of a class could take a further write, which would be lost.
  auto apply(const auto& change) {
    return update_element<T>(place_, [&](T& value) {
      change(value);
      if constexpr (std::is_scalar_v<T>) return value;
    });
  }

  Place place_;
  Seen seen_;
};

namespace for_std {
/// For `std::swap(v[i], v[j])`. A template that cannot see this one does not compile.
template <class T, class Place>
// NOLINTNEXTLINE(*-noexcept-swap,bugprone-exception-escape)
void swap(Slot<T, Place>&& a, Slot<T, Place>&& b) {
  swap(std::move(a), std::move(b));  // The slot's own, which is no template and so is preferred.
}
}  // namespace for_std

}  // namespace farheap::detail

namespace std {  // NOLINT(cert-dcl58-cpp)
using farheap::detail::for_std::swap;
}
