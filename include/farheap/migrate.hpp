// Moves a root to a new layout of its types. docs/reference/types.md has an example.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "farheap/heap.hpp"

namespace farheap {
namespace detail {

struct Migration {
  std::string_view root;
  std::uint64_t version = 0;
  std::string old_tag;
  std::string new_tag;
};

/// It calls `freeze` once it has opened the old container, which may have to recover.
using Fill = FunctionRef<void(ObjectSpace old, ObjectSpace fresh, FunctionRef<void()> freeze)>;
bool migrate_container(const ObjectSpace& objects, const Migration& migration, Fill fill);
bool migrate_object(const ObjectSpace& objects, const Migration& migration,
                    std::string_view initial, FunctionRef<ObjectId(ObjectId old)> make_successor,
                    FunctionRef<void()> prepare_to_rename,
                    FunctionRef<void(ObjectId)> free_successor);
/// Whether a root of this type has a `Ptr` or an owning field that leads to owning fields.
bool points_to_owners(std::string_view tag, bool is_object);
/// Throws `UsageError` if a conversion has pointed its new handle at another container.
void check_is_successor(const ObjectSpace& filled, const ObjectSpace& successor);
void confirm_root_type(const ObjectSpace& objects, std::string_view name, std::string_view tag,
                       bool is_object);

}  // namespace detail

/// Brings a root up to `version`, and returns whether it had to convert it. Call it at every start,
/// before `Heap::root`, once for each version in order. Roots start at version 0, and one that does
/// not exist is made empty.
///
/// `Old` has the stored layout, or it throws `TypeMismatch`, but its structs may have new names.
/// `convert(Old&, New&)` fills a new container, which then takes the root's place in one step: a
/// crash or an exception leaves the root wholly old or wholly new. So meanwhile any thread's write
/// to the old root throws `UsageError`, and `convert` cannot free what that points to, or take its
/// owning fields. `arguments` go to both containers' constructors.
template <Container Old, Container New, class Convert, class... Arguments>
bool migrate_root(Heap& heap, std::string_view name, std::uint64_t version, Convert convert,
                  const Arguments&... arguments) {
  std::optional<detail::Succession> succession;
  return detail::migrate_container(
      heap.objects(), {name, version, Old::type_tag(), New::type_tag()},
      [&](ObjectSpace old_space, const ObjectSpace& new_space, FunctionRef<void()> freeze) {
        Old old(detail::for_container<Old>(std::move(old_space)), arguments...);
        freeze();  // First, or a copy that is stored in the old root would pass for a carried one.
        if (detail::OwningContainer<Old> ||
            detail::points_to_owners(Old::type_tag(), /*is_object=*/false))
          succession.emplace(heap.objects(), &new_space);
        New fresh = detail::new_container<New>(new_space, arguments...);
        convert(old, fresh);
        if constexpr (requires { fresh.space(); })
          detail::check_is_successor(fresh.space(), new_space);
        if (succession) succession->prepare_to_rename();
      });
}

/// The same for a single object, with `New convert(Old)`. The result is a new object, and the old
/// one is freed.
template <class Old, class New, class Convert>
  requires(!Container<Old> && !Container<New> && Storable<Old> && Storable<New>)
bool migrate_root(Heap& heap, std::string_view name, std::uint64_t version, Convert convert) {
  std::optional<detail::Succession> succession;
  const auto make_successor = [&](ObjectId old) {
    if (detail::HoldsClaims<Old> || detail::points_to_owners(type_tag<Old>(), /*is_object=*/true))
      succession.emplace(heap.objects());
    if constexpr (detail::HoldsClaims<Old>)
      detail::drop_claims_when_freed(old, &detail::list_claims<Old>);
    return heap.make<New>(New(convert(Ptr<Old>(old).load()))).id();
  };
  std::string scratch;
  return detail::migrate_object(
      heap.objects(), {name, version, type_tag<Old>(), type_tag<New>()},
      Stored<New>::bytes(New{}, scratch), make_successor,
      [&] {
        if (succession) succession->prepare_to_rename();
      },
      [](ObjectId unused) { Ptr<New>(unused).free(); });
}

/// Says that a root which was stored by release 0.2 or earlier, with no record of its fields, has
/// those of `Root`. Until then `Heap::root` refuses it. It changes no other root, and throws
/// `TypeMismatch` where `Heap::root` would for another reason.
template <class Root>
  requires Container<Root> || Storable<Root>
void confirm_root_type(Heap& heap, std::string_view name) {
  if constexpr (Container<Root>) {
    detail::confirm_root_type(heap.objects(), name, Root::type_tag(), /*is_object=*/false);
  } else {
    detail::confirm_root_type(heap.objects(), name, type_tag<Root>(), /*is_object=*/true);
  }
}

}  // namespace farheap
