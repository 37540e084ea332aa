// What a heap must be before it is published. Its readers write nothing, so they cannot finish what
// a crash has left half done.
#include <fmt/core.h>

#include <string_view>

#include "farheap/errors.hpp"
#include "runtime/catalog/catalog.hpp"

namespace farheap::runtime {
namespace {

/// The key of the record that says that such a container needs repair. Empty for the kinds that
/// need at most a new count, which each reader can make.
std::string_view repair_record_of(std::string_view type) {
  if (type.starts_with("Vector<") || type.starts_with("Queue<")) return "u";
  return type.starts_with("List<") || type.starts_with("Cache<") ? "m" : "";
}

}  // namespace

// Reading a record makes its mirrors agree with it.
void Catalog::settle_mirrors() {
  for (const auto& [name, root] : list_roots()) {
    const NameLock lock = lock_name(name);
    static_cast<void>(layouts_.read(root.id));
    if (!root.type.is_object) open_container(name, root);
  }
}

void Catalog::check_may_publish() {
  if (heap_.lost_shards().any())
    throw DataLost(fmt::format("heap \"{}\" was not published: a shard is lost", heap_.name()));
  if (is_imported() && !objects_.unowned_handle().empty()) {
    throw UsageError(fmt::format(
        "heap \"{}\" was not published, since it is a clone or an import with far objects, and a "
        "Ptr could not tell it from another copy; build the version in a new heap",
        heap_.name()));
  }
  for (const auto& [name, root] : list_roots()) {
    const std::string_view record = root.type.is_object ? "" : repair_record_of(root.type.name);
    if (record.empty()) continue;
    const NameLock lock = lock_name(name);
    const ObjectSpace container = open_container(name, root);
    if (!container.read(record)) continue;
    throw UsageError(fmt::format(
        "heap \"{}\" was not published, since a crash or a clone caught root \"{}\" in the midst "
        "of a change; open that root as {} and ask for its size, which repairs it",
        heap_.name(), name, root.type.spell()));
  }
}

}  // namespace farheap::runtime
