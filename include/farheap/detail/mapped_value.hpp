// What a map's `at(key)` and `[key]` give in place of a reference.
//
// Each holds a copy of the value as it was at that call, and gives out only further copies, so no
// view or reference can outlast it. A class's name is what the compiler says of a missing member.
#pragma once

#include <concepts>
#include <iosfwd>
#include <optional>
#include <type_traits>
#include <utility>

#include "farheap/detail/temporaries.hpp"

#define FARHEAP_NOT_ONCE_NAMED                                                                   \
  FARHEAP_REFUSED(                                                                               \
      "map[key] is no reference, so it cannot be kept or passed on. Read with `V x = map[key]` " \
      "or map.at(key), and write with `map[key] = x` or map.update()")

namespace farheap::detail {

/// For a value that a view could point into.
template <class V>
class CopyTheValueToUseItsMembers {
  using Self = CopyTheValueToUseItsMembers;

 public:
  explicit CopyTheValueToUseItsMembers(V value) : value_(std::move(value)) {}
  CopyTheValueToUseItsMembers(const Self&) = default;
  ~CopyTheValueToUseItsMembers() = default;
  Self& operator=(const Self&) = delete;

  // NOLINTBEGIN(google-explicit-constructor)
  operator V() const& { return value_; }
  operator V() && { return std::move(value_); }
  // NOLINTEND(google-explicit-constructor)
  auto size() const
    requires Iterable<V>
  {
    return value_.size();
  }
  bool empty() const
    requires Iterable<V>
  {
    return value_.empty();
  }
  /// For a range `for`, which names it.
  auto begin() const&
    requires Iterable<V>
  {
    return value_.begin();
  }
  auto end() const&
    requires Iterable<V>
  {
    return value_.end();
  }
  void begin() const&& = delete;
  void end() const&& = delete;

  friend bool operator==(const Self& a, const Self& b) { return a.value_ == b.value_; }
  friend bool operator==(const Self& a, const V& b) { return a.value_ == b; }
  template <class Char>
    requires requires(std::basic_ostream<Char>& out, const V& value) { out << value; }
  friend std::basic_ostream<Char>& operator<<(std::basic_ostream<Char>& out, const Self& copy) {
    return out << copy.value_;
  }

 private:
  V value_;
};

template <class V>
using MappedCopy = std::conditional_t<Iterable<V> || may_hold_range<V>(),
                                      CopyTheValueToUseItsMembers<V>, ConstCopy<V>>;

/// It works only within its expression. Each write is one atomic call of the map's. A read of an
/// absent key inserts `V{}`, as with the standard maps.
template <class Map, class K, class V>
class [[nodiscard(
    "map[key] inserts nothing until it is read or written; use "
    "try_emplace(key)")]] UseGetOrUpdateForMembers {
  using Self = UseGetOrUpdateForMembers;
  static constexpr bool kIsClass = std::is_class_v<V>;

 public:
  UseGetOrUpdateForMembers(Map map, K key)
      : map_(std::move(map)), key_(std::move(key)), value_(map_.get(key_)) {}
  UseGetOrUpdateForMembers(const Self&) = delete;
  ~UseGetOrUpdateForMembers() = default;

  // NOLINTBEGIN(google-explicit-constructor,*-assign*,*-noexcept-move-*,*-param-not-moved,bugprone-exception-escape)
  operator V() && { return take(); }
  FARHEAP_NOT_ONCE_NAMED operator V() const&;
  auto size() &&
    requires Iterable<V>
  {
    return take().size();
  }
  bool empty() &&
    requires Iterable<V>
  {
    return take().empty();
  }
  friend bool operator==(Self&& a, Self&& b)
    requires kIsClass
  {
    return a.take() == b.take();
  }
  friend bool operator==(Self&& a, const V& b)
    requires kIsClass
  {
    return a.take() == b;
  }
  template <class Char>
  friend std::basic_ostream<Char>& operator<<(std::basic_ostream<Char>& out, Self&& entry) {
    return out << entry.take();
  }

  void operator=(const V& value) && { map_.put(key_, value); }
  template <std::same_as<Self> Other>
  void operator=(Other&& other) && {
    map_.put(key_, other.take());
  }
  FARHEAP_NOT_ONCE_NAMED void operator=(const V&) const&;
  void operator=(const volatile Self&) volatile& = delete;

  // NOLINTBEGIN(bugprone-macro-parentheses)
#define FARHEAP_COMPOUND(op)                                    \
  template <class Operand>                                      \
  auto operator op(Operand&& operand)&& {                       \
    const auto& amount = plain(std::forward<Operand>(operand)); \
    return change([&](V& value) { value op amount; });          \
  }                                                             \
  template <class Operand>                                      \
  FARHEAP_NOT_ONCE_NAMED void operator op(const Operand&) const&;
  // NOLINTEND(bugprone-macro-parentheses)
  FARHEAP_COMPOUND(+=)
  FARHEAP_COMPOUND(-=)
  FARHEAP_COMPOUND(*=)
  FARHEAP_COMPOUND(/=)
  FARHEAP_COMPOUND(%=)
  FARHEAP_COMPOUND(&=)
  FARHEAP_COMPOUND(|=)
  FARHEAP_COMPOUND(^=)
#undef FARHEAP_COMPOUND
  // NOLINTEND(google-explicit-constructor,*-assign*,*-noexcept-move-*,*-param-not-moved,bugprone-exception-escape)
  auto operator++() && {
    return change([](V& value) { ++value; });
  }
  auto operator--() && {
    return change([](V& value) { --value; });
  }
  V operator++(int) && {
    return map_.update(key_, [](V& value) { return value++; });
  }
  V operator--(int) && {
    return map_.update(key_, [](V& value) { return value--; });
  }
  FARHEAP_REFUSED("this would rewrite the whole value. Use a ListMap, or map.update()")
  void push_back(auto&&...) const;

 private:
  template <class, class, class>
  friend class UseGetOrUpdateForMembers;

  V take() {
    while (!value_) {
      if (map_.insert(key_, V{})) return V{};
      value_ = map_.get(key_);
    }
    return *value_;
  }
  // An operand that stands for a far value is read before this entry is locked.
  template <class Operand>
  static decltype(auto) plain(Operand&& operand) {
    if constexpr (requires { operand.value_, operand.take(); }) {
      decltype(operand.take()) value = std::forward<Operand>(operand);
      return value;
    } else if constexpr (requires { operand.is_local(), operand.load(); }) {
      return std::forward<Operand>(operand).load();
    } else if constexpr (std::same_as<std::remove_cvref_t<Operand>,
                                      CopyTheValueToUseItsMembers<V>>) {
      return std::forward<Operand>(operand).operator V();
    } else {
      return std::as_const(operand);
    }
  }
  // Gives a number's new value.
  auto change(const auto& apply) {
    return map_.update(key_, [&](V& value) {
      apply(value);
      if constexpr (!kIsClass) return value;
    });
  }

  Map map_;
  K key_;
  std::optional<V> value_;
};

}  // namespace farheap::detail

#undef FARHEAP_NOT_ONCE_NAMED
