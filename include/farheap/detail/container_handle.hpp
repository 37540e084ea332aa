// Keeps a container's handle from passing for a value, as a standard container is one.
#pragma once

#include <cstddef>
#include <type_traits>

#include "farheap/object_space.hpp"

// NOLINTBEGIN(bugprone-macro-parentheses,*-noexcept-move-*,bugprone-exception-escape)
/// For the public part of a container. A copy would share the elements, so it must be asked for.
/// The compiler shows the line that uses this, so put the advice there.
#define FARHEAP_CONTAINER_HANDLE(Name)    \
 private:                                 \
  Name& operator=(const Name&) = default; \
                                          \
 public:                                  \
  Name(const Name&) = delete;             \
  Name(Name&&) noexcept = default;        \
  Name& operator=(Name&&) = default;      \
  ~Name() = default;                      \
  using HandleOf = Name;                  \
  [[nodiscard]] Name share() const {      \
    Name other;                           \
    other = *this;                        \
    return other;                         \
  }
// NOLINTEND(bugprone-macro-parentheses,*-noexcept-move-*,bugprone-exception-escape)

namespace farheap::detail {

/// A container's first member. An assignment of a temporary's over a root's throws `UsageError`,
/// even if the root's has been moved from, since later writes would not be saved.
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
  bool is_root_ = false;
  bool is_temporary_ = false;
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
