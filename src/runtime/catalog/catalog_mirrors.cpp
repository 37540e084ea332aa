// Which of a heap's records have mirrors, and how a heap comes to have them all.
//
// Release 0.3 changes records and not their mirrors. They are void once it has opened the heap, so
// their container is always listed as garbage: that release frees it, and a later one makes it
// again.
#include <absl/cleanup/cleanup.h>

#include <exception>
#include <functional>
#include <map>

#include "farheap/errors.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/catalog/id_blocks.hpp"
#include "runtime/catalog/unpaid_records.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {
namespace {

// A guess at what a root's small records take, each with its key.
constexpr std::size_t kRootMirrorBytes = 512;

// Returns the loss that it met, if any.
std::exception_ptr scan_sound(const ObjectSpace& space,
                              FunctionRef<void(const ObjectScan&)> visit) try {
  for (ObjectScan scan = space.scan(); scan.next();) visit(scan);
  return nullptr;
} catch (const DataLost&) {
  return std::current_exception();
}

}  // namespace

// Until its keys are set, the container has no handle, and so no writer.
ObjectSpace Catalog::open_container(std::string_view name, const Root& root) {
  ObjectSpace handle = heap_.open_space(root.id, name);
  Space& space = unwrap(handle);
  const MirroredKeys* mirrored = Mirrors::of_container(root.type.name);
  if (mirrored == nullptr || space.set_mirrored(mirrored) != nullptr) return handle;
  absl::Cleanup try_again = [&] { space.set_mirrored(nullptr); };
  space.prefetch(mirrored->keys, Access::kNormal);
  for (const std::string_view key : mirrored->keys) {
    try {
      mirrors_.mend(space, key);
    } catch (const DataLost&) {  // NOLINT(bugprone-empty-catch)
      // The calls that need it will say so.
    }
  }
  std::move(try_again).Cancel();
  return handle;
}

// Only a name whose record and mirrors differ is looked up, which mends it.
std::map<std::string, Catalog::Root> Catalog::list_roots() {
  struct Seen {
    std::optional<std::string> record;
    std::uint32_t equal_mirrors = 0;
  };
  std::map<std::string, Seen> seen;
  const std::exception_ptr loss = scan_sound(
      roots_, [&](const ObjectScan& scan) { seen[std::string(scan.key())].record = scan.value(); });
  scan_sound(heap_.open_space(MirrorFormat::kContainer, ""), [&](const ObjectScan& scan) {
    if (!mirrors_.is_current(scan.key())) return;
    const std::optional<MirrorFormat::Record> mirror = MirrorFormat::decode(scan.value());
    if (!mirror || mirror->container != unwrap(roots_).id()) return;
    Seen& name = seen[std::string(mirror->key)];
    if (name.record == mirror->value) ++name.equal_mirrors;
  });
  if (loss && !mirrors_.serve()) std::rethrow_exception(loss);
  std::map<std::string, Root> roots;
  for (const auto& [name, each] : seen) {
    if (each.equal_mirrors == mirrors_.format().count() ||
        (each.record && !mirrors_.are_complete())) {
      roots.emplace(name, decode_root(*each.record));
      continue;
    }
    const NameLock lock = lock_name(name);
    const std::optional<Root> root = find_root(name);
    if (root) roots.emplace(name, *root);
    if (!root && !mirrors_.are_complete() && !heap_.is_published()) unwrap(roots_).rewrite(name);
  }
  return roots;
}

void Catalog::list_mirrors_as_garbage() {
  constexpr std::uint64_t kId = MirrorFormat::kContainer;
  put_first_unpaid(unwrap(garbage_), {reinterpret_cast<const char*>(&kId), sizeof kId});
}

Mirrors::Payment Catalog::pay_for_root_mirrors(std::string_view name, const RootType& type) {
  const std::size_t bytes = name.size() + type.name.size() + type.layouts.size() + kRootMirrorBytes;
  return mirrors_.pay(unwrap(roots_), name, [&](std::size_t /*old_bytes*/) { return bytes; });
}

// The chores that `start` spawns tell nobody of a failure, so what they left is done here.
void Catalog::make_missing_copies() {
  finish();
  if (format_ == 0 && !format_is_lost_) return;
  if (heap_.lost_shards().any()) throw DataLost("a shard of the heap is lost");
  heap_.wait_for_pool([this] { return heap_.lost_shards().can_others_save(); });
  if (!mirrors_.are_complete()) mirror_everything();
  const auto lock = heap_.lock_in_line(ids_mutex_);
  if (const IdBlocks blocks(settings_); blocks.any_taken()) blocks.renew_copies();
}

// What the program writes meanwhile has mirrors anyway. A full pool ends it, until the next
// opening.
void Catalog::mirror_everything() {
  list_mirrors_as_garbage();
  mirrors_.erase_former();
  unwrap(settings_).rewrite(kFormatKey);
  for (const auto& [name, listed] : list_roots()) {
    const NameLock lock = lock_name(name);
    const std::optional<Root> root = find_root(name);
    if (!root) continue;
    const Mirrors::Payment for_root = pay_for_root_mirrors(name, root->type);
    unwrap(roots_).rewrite(name);
    layouts_.rewrite(root->id);
    const MirroredKeys* mirrored = Mirrors::of_container(root->type.name);
    if (root->type.is_object || mirrored == nullptr) continue;
    const ObjectSpace container = open_container(name, *root);
    for (const std::string_view key : mirrored->keys) {
      const Mirrors::Payment for_entry = mirrors_.pay(unwrap(container), key, std::identity());
      unwrap(container).rewrite(key);
    }
  }
  heap_.save_queued();
  mirrors_.mark_complete();
}

}  // namespace farheap::runtime
