// Keeps a container's handle from passing for a value, as a standard container is one.
#pragma once

#include <cstddef>
#include <memory>
#include <source_location>
#include <string_view>
#include <type_traits>

#include "farheap/object_space.hpp"

// NOLINTBEGIN(bugprone-macro-parentheses,*-noexcept-move-*,bugprone-exception-escape)
/// For the public part of a container. A copy would share the elements, so it must be asked for.
/// The compiler shows the line that uses this, so put the advice there.
#define FARHEAP_CONTAINER_HANDLE(Name)                                             \
 private:                                                                          \
  friend ::farheap::detail::HandleExpression;                                      \
  Name& operator=(const Name&) = default;                                          \
                                                                                   \
 public:                                                                           \
  Name(const Name&) = delete;                                                      \
  Name(Name&&) noexcept = default;                                                 \
  Name& operator=(Name&&) = default;                                               \
  ~Name() = default;                                                               \
  using HandleOf = Name;                                                           \
  [[nodiscard]] Name share(const ::farheap::detail::HandleExpression& expression = \
                               std::source_location::current()) const {            \
    Name other;                                                                    \
    other = *this;                                                                 \
    expression.mark(other);                                                        \
    return other;                                                                  \
  }
// NOLINTEND(bugprone-macro-parentheses,*-noexcept-move-*,bugprone-exception-escape)

namespace farheap::detail {

/// A container's first member. A root's throws `UsageError`, even once moved from, if it is
/// assigned a temporary's or another root's, since the next run would not find later writes under
/// its name. The result of `root()` or `share()` says that it is only a handle, so that may be
/// another root's, unless both are arguments of one call.
class ContainerSpace : public ObjectSpace {
 public:
  ContainerSpace() = default;
  explicit ContainerSpace(ObjectSpace space);
  ContainerSpace(const ContainerSpace&) = default;
  ContainerSpace(ContainerSpace&&) noexcept = default;
  ContainerSpace& operator=(const ContainerSpace& other) {
    *this = ContainerSpace(other);
    return *this;
  }
  // NOLINTNEXTLINE(*-noexcept-move-*,*-exception-escape)
  ContainerSpace& operator=(ContainerSpace&& other);
  ~ContainerSpace() = default;

 private:
  friend class HandleExpression;

  /// It stays with a handle that is moved from.
  struct Expression : std::weak_ptr<const std::source_location> {  // NOLINT(*-special-member-*)
    Expression() = default;
    Expression(const Expression&) = default;
    using weak_ptr::operator=;
  };

  bool is_another_root(const ContainerSpace& other) const;
  bool is_only_a_handle(const ContainerSpace& other) const;

  bool is_root_ = false;
  bool is_temporary_ = false;
  std::size_t heap_name_hash_ = 0;
  std::size_t root_name_hash_ = 0;
  Expression expression_;
};

/// An argument of the calls that give a handle, which lasts until their expression ends. No
/// overload can tell their result from `std::move(name)`, but this can.
class HandleExpression {
 public:
  // NOLINTNEXTLINE(google-explicit-constructor)
  HandleExpression(std::source_location place = std::source_location::current())
      : life_(std::make_shared<std::source_location>(place)) {}
  /// For a handle that is never assigned. It allocates nothing.
  explicit HandleExpression(std::nullptr_t) {}

  template <class Container>
  void mark(Container& container) const {
    if constexpr (requires { container.map_; }) {
      mark(container.map_);
    } else if constexpr (requires { container.own_space; }) {
      container.own_space.expression_ = life_;
    } else {
      container.space_.expression_ = life_;
    }
  }

 private:
  std::shared_ptr<const std::source_location> life_;
};

struct RootName {
  template <class Text>
    requires std::is_convertible_v<const Text&, std::string_view>
  // NOLINTNEXTLINE(google-explicit-constructor)
  RootName(const Text& name, std::source_location place = std::source_location::current())
      : text(name), expression(place) {}

  std::string_view text;
  HandleExpression expression;
};

template <class Container>
concept ContainerHandle = std::is_same_v<Container, typename Container::HandleOf>;

/// Views ask whether a container can be swapped, so only a call may fail.
template <class Container>
void refuse_swap() {
  static_assert(!ContainerHandle<Container>,
                "this would swap the handles, and not what is stored under their names. Copy the "
                "elements, or for two temporaries write `a = std::exchange(b, std::move(a))`");
}

namespace for_std {
template <template <class...> class Kind, class... Types>
  requires ContainerHandle<Kind<Types...>>
void swap(Kind<Types...>& /*a*/, Kind<Types...>& /*b*/) noexcept {
  refuse_swap<Kind<Types...>>();
}
template <template <class, std::size_t> class Kind, class T, std::size_t kSize>
  requires ContainerHandle<Kind<T, kSize>>
void swap(Kind<T, kSize>& /*a*/, Kind<T, kSize>& /*b*/) noexcept {
  refuse_swap<Kind<T, kSize>>();
}
}  // namespace for_std

}  // namespace farheap::detail

namespace std {  // NOLINT(cert-dcl58-cpp)
using farheap::detail::for_std::swap;
}
