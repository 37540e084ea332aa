// Frees what a root or a temporary owns when that goes.
//
// `remove_root` is given only a name. So each type with owning fields that a program uses as a root
// is listed when the program starts.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "farheap/detail/claims.hpp"
#include "farheap/object_space.hpp"

namespace farheap {
class Heap;
}

namespace farheap::detail {

/// Its `drop_values` empties it, and frees what its values own.
template <class C>
concept OwningContainer = requires(const ObjectSpace& space) { C::drop_values(space); };

using DropValues = void (*)(const ObjectSpace& space);
void drop_values_when_freed(const ObjectSpace& space, DropValues drop);
void drop_claims_when_freed(ObjectId root, ListClaims list);

template <class C>
ObjectSpace for_container(ObjectSpace space) {
  if constexpr (OwningContainer<C>) drop_values_when_freed(space, &C::drop_values);
  return space;
}

/// For a space that is empty. If the constructor throws, there are no values to drop.
template <class C, class... Arguments>
C new_container(ObjectSpace space, Arguments&&... arguments) {
  if constexpr (OwningContainer<C>) {
    C container(space, std::forward<Arguments>(arguments)...);
    for_container<C>(std::move(space));
    return container;
  } else {
    return C(std::move(space), std::forward<Arguments>(arguments)...);
  }
}

/// It is listed for as long as it lasts.
class OwningRootType {
 public:
  using Tag = std::string (*)();
  /// Checks the root's type, and has what it owns freed with it.
  using Open = void (*)(Heap& heap, std::string_view name);

  OwningRootType(Tag tag, Open open);
  OwningRootType(const OwningRootType&) = delete;
  OwningRootType& operator=(const OwningRootType&) = delete;
  ~OwningRootType();

  /// Opens the root, if the program has an owning type of that name.
  static void open_if_listed(std::string_view type_name, Heap& heap, std::string_view root);

 private:
  Tag tag_;
  Open open_;
};

template <OwningRootType::Tag kTag, OwningRootType::Open kOpen>
inline const OwningRootType kListedRootType(kTag, kOpen);

}  // namespace farheap::detail
