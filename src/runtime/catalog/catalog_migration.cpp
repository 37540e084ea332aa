// How a root gets a successor of another type.
//
// Both containers are marked as garbage under the root's name, which spares whichever of them has
// that name. So one write decides which survives a crash, and the next owner frees the other.
// The old root is frozen from before the conversion reads it, so a retry finds it whole.
#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include "base/pause_point.hpp"
#include "farheap/detail/whole_call.hpp"
#include "farheap/errors.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {

std::optional<std::uint64_t> Catalog::start_migration(const Migration& migration,
                                                      std::string_view initial) {
  if (migration.version == 0) throw InvalidArgument("a root's first migration is to version 1");
  Caller::current().check_may_flush();
  note_pointers_of(migration.to);
  const NameLock lock = lock_name(migration.name);
  const std::optional<Root> root = find_root(migration.name);
  if (!root) {
    make_root(migration.name, migration.to, initial, migration.version);
    return std::nullopt;
  }
  RootLayouts::Record record = layouts_.read(root->id);
  if (record.version >= migration.version) return std::nullopt;
  auto difference = record.find_difference(root->type, migration.from, Renaming::kAllowed);
  if (!difference) difference = layouts_.find_abi_difference(root->id, migration.from);
  if (!difference) {
    if (root->type.is_object) return root->id;
    const ObjectSpace container = open_container(migration.name, *root);
    return heap_.space(root->id, migration.name).id();  // Held, for the caller to find it so.
  }
  if (record.find_difference(root->type, migration.to, Renaming::kAllowed) ||
      layouts_.find_abi_difference(root->id, migration.to)) {
    throw TypeMismatch(fmt::format(
        "root \"{}\" of heap \"{}\" does not have the old type of its migration to version {}: {}",
        migration.name, heap_.name(), migration.version, *difference));
  }
  record.version = migration.version;  // It was made with the new type.
  layouts_.write(root->id, record);
  return std::nullopt;
}

void Catalog::remember_version(std::string_view name, const Root& root) try {
  RootLayouts::Record record = layouts_.read(root.id);
  if (record.version == 0) return;
  const std::lock_guard lock(mutex_);
  removed_versions_.insert_or_assign(std::string(name), Reached{root.type, std::move(record)});
} catch (const DataLost&) {  // NOLINT(bugprone-empty-catch)
  // The root must still be removable.
}

std::uint64_t Catalog::first_version(std::string_view name, const RootType& type) {
  const std::lock_guard lock(mutex_);
  const auto found = removed_versions_.find(name);
  if (found == removed_versions_.end()) return 0;
  const auto& [old_type, layouts] = found->second;
  return layouts.find_difference(old_type, type, Renaming::kRefused) ? 0 : layouts.version;
}

void Catalog::convert(const Migration& migration, FunctionRef<void()> conversion) {
  const int of_pointers = migration.from.plain_pointers() ? 1 : 0;
  const int of_owners = migration.from.points_to_owners() ? 1 : 0;
  conversions_of_pointers_ += of_pointers;
  conversions_of_pointers_to_owners_ += of_owners;
  const absl::Cleanup ended = [&] {
    conversions_of_pointers_ -= of_pointers;
    conversions_of_pointers_to_owners_ -= of_owners;
  };
  conversion();
}

void Catalog::check_may_free() const {
  if (conversions_of_pointers_ == 0 || Caller::current().makes_own_changes()) return;
  throw UsageError(fmt::format(
      "nothing was freed, since migrate_root is converting a root of heap \"{}\" that may point to "
      "the object, and it must be whole if that fails; free it once migrate_root has returned",
      heap_.name()));
}

void Catalog::check_objects_may_disown() const {
  if (conversions_of_pointers_to_owners_ == 0) return;
  throw UsageError(fmt::format(
      "an object cannot give up an owning field, or be put under a write guard while it has one, "
      "since migrate_root is converting a root of heap \"{}\" that may point to it, and that must "
      "be whole if it fails; copy the field or what it owns instead",
      heap_.name()));
}

Space& Catalog::make_successor(const Migration& migration) {
  const std::uint64_t id = new_id();
  mark_as_garbage(id, migration.name);
  Space& space = heap_.space(id, migration.name);
  start_container(space, migration.to);
  return space;
}

void Catalog::finish_migration(const Migration& migration, std::uint64_t old,
                               std::uint64_t successor) {
  const std::string_view name = migration.name;
  pause_point("migrate.filled");
  const detail::WholeCall whole;
  const OwnChanges to_the_frozen_root;
  layouts_.write(successor, migration.version, migration.to);
  heap_.save_all();
  pause_point("migrate.saved");
  if (heap_.losses() != migration.losses) {
    throw DataLost(fmt::format(
        "root \"{}\" was not migrated, since a part of its successor may lie in a shard that has "
        "lost every copy",
        name));
  }

  const NameLock lock = lock_name(name);
  const std::optional<Root> root = find_root(name);
  if (!root || root->id != old) {
    throw UsageError(
        fmt::format("root \"{}\" was removed or replaced while it was migrated", name));
  }
  // No write to the successor may be saved while a restart would still find the old root.
  const auto rename = [&] { roots_.put_first(name, encode_root(successor, migration.to)); };
  root->type.is_object ? rename() : remove_container(name, heap_.space(old, name), rename);
  // An object that no root reaches must take no writes, so it thaws only once it has gone.
  const auto free_old_object = [this, id = ObjectId{heap_.id(), old}] {
    pause_point("migrate.freeing");
    heap_.save_queued();
    free_owned_or_leak(id.number, objects_);
    layouts_.erase(id.number);
    objects_.unowned_handle().erase_last(id.key());
    objects_.thaw(id.key());
  };
  try {
    const ErrorsUnheard by_the_caller;
    root->type.is_object ? free_old_object() : unmark(successor);
  } catch (...) {
    // The migration is done, and a mark on a named root means nothing.
    if (root->type.is_object)
      spawn_chore([this, free_old_object] { outlast_outages(free_old_object); });
  }
}

}  // namespace farheap::runtime
