#include "farheap/migrate.hpp"

#include <exception>

#include "farheap/detail/whole_call.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::detail {
namespace {

using runtime::Catalog;
using runtime::RootType;

Catalog::Migration for_catalog(const runtime::OpenHeap& heap, const Migration& migration,
                               bool is_object) {
  return {migration.root, migration.version, RootType::from_tag(migration.old_tag, is_object),
          RootType::from_tag(migration.new_tag, is_object), heap.losses()};
}

// A task must not yield while an exception is in flight, and `undo` may.
void run_or_undo(FunctionRef<void()> run, FunctionRef<void()> undo) {
  std::exception_ptr error;
  try {
    return run();
  } catch (...) {
    error = std::current_exception();
  }
  undo();
  std::rethrow_exception(error);
}

}  // namespace

bool migrate_container(const ObjectSpace& objects, const Migration& migration,
                       FunctionRef<void(ObjectSpace old, ObjectSpace fresh)> fill) {
  const WholeCall whole;
  runtime::OpenHeap& heap = unwrap(objects).heap();
  const Catalog::Migration step = for_catalog(heap, migration, false);
  const std::optional<std::uint64_t> old = heap.catalog().start_migration(step, {});
  if (!old) return false;
  runtime::Space& successor = heap.catalog().make_successor(step);
  run_or_undo(
      [&] {
        fill(heap.handle(heap.space(*old, step.name)), heap.handle(successor));
        heap.catalog().finish_migration(step, *old, successor.id());
      },
      [&] { heap.catalog().free_container(successor); });
  return true;
}

bool migrate_object(const ObjectSpace& objects, const Migration& migration,
                    std::string_view initial, FunctionRef<ObjectId(ObjectId old)> make_successor,
                    FunctionRef<void()> prepare_to_rename,
                    FunctionRef<void(ObjectId)> free_successor) {
  const WholeCall whole;
  runtime::OpenHeap& heap = unwrap(objects).heap();
  const Catalog::Migration step = for_catalog(heap, migration, true);
  const std::optional<std::uint64_t> old = heap.catalog().start_migration(step, initial);
  if (!old) return false;
  const ObjectId successor = make_successor(heap.catalog().pointer_ids().name(*old));
  run_or_undo(
      [&] {
        prepare_to_rename();
        heap.catalog().finish_migration(step, *old, successor.number);
      },
      [&] { free_successor(successor); });
  return true;
}

void check_is_successor(const ObjectSpace& filled, const ObjectSpace& successor) {
  if (&unwrap(filled) == &unwrap(successor)) return;
  throw UsageError(
      "an assignment to a migration's new container moves only a handle; copy the elements into "
      "it");
}

}  // namespace farheap::detail
