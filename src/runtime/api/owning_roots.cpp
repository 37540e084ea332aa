#include "farheap/detail/owning_roots.hpp"

#include <mutex>
#include <vector>

#include "farheap/ptr.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/types/root_type.hpp"

namespace farheap::detail {
namespace {

struct OwningRootTypes {
  std::mutex mutex;
  std::vector<const OwningRootType*> all;
};

OwningRootTypes& owning_root_types() {
  static OwningRootTypes types;  // It is made before any of them, and so outlasts them.
  return types;
}

}  // namespace

OwningRootType::OwningRootType(Tag tag, Open open) : tag_(tag), open_(open) {
  const std::lock_guard lock(owning_root_types().mutex);
  owning_root_types().all.push_back(this);
}

OwningRootType::~OwningRootType() {
  const std::lock_guard lock(owning_root_types().mutex);
  std::erase(owning_root_types().all, this);
}

void OwningRootType::open_if_listed(std::string_view type_name, Heap& heap, std::string_view root) {
  Open open = nullptr;
  {
    const std::lock_guard lock(owning_root_types().mutex);
    for (const OwningRootType* type : owning_root_types().all) {
      const std::string name = runtime::RootType::from_tag(type->tag_(), false).name;
      if (name == type_name ||
          (open == nullptr && runtime::is_same_root_name(name, std::string(type_name)))) {
        open = type->open_;
      }
    }
  }
  if (open != nullptr) open(heap, root);
}

void drop_values_when_freed(const ObjectSpace& space, DropValues drop) {
  unwrap(space).heap().catalog().before_freeing(unwrap(space).id(), drop);
}

// The claims end when the caller's writes do, which take the root's name away.
void drop_claims_when_freed(ObjectId root, ListClaims list) {
  runtime::Catalog& catalog = unwrap(objects_of(root.heap)).heap().catalog();
  catalog.before_freeing(root.number, [root, list](const ObjectSpace& objects) {
    WritePin pin = objects.write(root.key(), Access::kOnce);
    if (!pin.exists()) return;
    ValueChange change(pin);
    change.replaces(pin.view(), list);
    pin.erase_last();
    change.commit();
  });
}

}  // namespace farheap::detail
