#include "farheap/migrate.hpp"

#include <absl/cleanup/cleanup.h>

#include <exception>
#include <optional>
#include <utility>

#include "base/pause_point.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/dropped_writes.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"
#include "runtime/memory/shut_gate.hpp"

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

// Freezes the key, or with none the whole space, at an instant when no call is half way through its
// changes. If it throws, nothing is frozen.
void freeze_behind_gate(runtime::Space& space, std::string_view key) {
  runtime::OpenHeap& heap = space.heap();
  pause_point("freeze.awaiting");
  const auto turn = heap.lock_in_line(heap.gate().migrations_turn());
  runtime::ShutGate gate(heap.gate(), runtime::HeapGate::Keeper::kMigration);
  const runtime::Caller& caller = runtime::Caller::current();
  const auto drain = [&] {
    const auto gives_up = [&] {
      return Clock::now() - gate.last_progress() >= heap.timeout() || caller.is_cut_short();
    };
    if (gate.drain(gives_up, [&] { heap.check_owned(); })) return;
    caller.check_not_cut_short();
    throw Unavailable("a root of heap \"" + heap.name() +
                      "\" was not migrated, because another thread or task has stayed in the midst "
                      "of a write for the heap's timeout; nothing was changed, so try again");
  };
  drain();
  space.freeze(key);
  absl::Cleanup thaw = [&] { space.thaw(key); };
  if (!gate.is_held()) drain();  // A caller was let in, perhaps before the freeze.
  std::move(thaw).Cancel();
}

}  // namespace

bool migrate_container(const ObjectSpace& objects, const Migration& migration, Fill fill) {
  runtime::OpenHeap& heap = unwrap(objects).heap();
  runtime::DroppedWrites::await({.heap = &heap});
  const Catalog::Migration step = for_catalog(heap, migration, false);
  const std::optional<std::uint64_t> old = heap.catalog().start_migration(step, {});
  if (!old) return false;
  const runtime::OpenMigration whole(heap.gate());
  runtime::Space& original = heap.space(*old, step.name);
  runtime::Space& successor = heap.catalog().make_successor(step);
  bool is_frozen = false;
  // The flush closes the fast paths that check nothing.
  const auto freeze = [&] {
    freeze_behind_gate(original, {});
    is_frozen = true;
    heap.catalog().unfinished_clears().await(original);
    heap.save_all();
  };
  run_or_undo(
      [&] {
        heap.catalog().convert(
            step, [&] { fill(heap.handle(original), heap.handle(successor), freeze); });
        heap.catalog().finish_migration(step, *old, successor.id());
      },
      [&] {
        if (is_frozen) original.thaw({});
        heap.catalog().free_container(successor);
      });
  return true;
}

bool migrate_object(const ObjectSpace& objects, const Migration& migration,
                    std::string_view initial, FunctionRef<ObjectId(ObjectId old)> make_successor,
                    FunctionRef<void()> prepare_to_rename,
                    FunctionRef<void(ObjectId)> free_successor) {
  runtime::OpenHeap& heap = unwrap(objects).heap();
  runtime::DroppedWrites::await({.heap = &heap});
  const Catalog::Migration step = for_catalog(heap, migration, true);
  const std::optional<std::uint64_t> old = heap.catalog().start_migration(step, initial);
  if (!old) return false;
  const runtime::OpenMigration whole(heap.gate());
  const ObjectId original = heap.catalog().pointer_ids().name(*old);
  freeze_behind_gate(unwrap(objects), original.key());
  absl::Cleanup thaw = [&] { unwrap(objects).thaw(original.key()); };
  ObjectId successor;
  heap.catalog().convert(step, [&] { successor = make_successor(original); });
  run_or_undo(
      [&] {
        prepare_to_rename();
        heap.catalog().finish_migration(step, *old, successor.number);
      },
      [&] {
        const runtime::OwnChanges undoing;
        free_successor(successor);
      });
  std::move(thaw).Cancel();  // It stays frozen until it is freed.
  return true;
}

void confirm_root_type(const ObjectSpace& objects, std::string_view name, std::string_view tag,
                       bool is_object) {
  unwrap(objects).heap().catalog().confirm_root_type(name, RootType::from_tag(tag, is_object));
}

bool points_to_owners(std::string_view tag, bool is_object) {
  return RootType::from_tag(tag, is_object).points_to_owners();
}

void check_is_successor(const ObjectSpace& filled, const ObjectSpace& successor) {
  if (&unwrap(filled) == &unwrap(successor)) return;
  throw UsageError(
      "an assignment to a migration's new container moves only a handle; copy the elements into "
      "it");
}

}  // namespace farheap::detail
