// `farheap heap roots` and `get`.
#include <fmt/core.h>

#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "inspect/inspector.hpp"
#include "operator_session.hpp"
#include "tenant_access.hpp"

namespace farheap::cli {
namespace {

/// Returns the exit code. The snapshot has ended by then, so a slow terminal cannot prolong it.
int inspect_heap(const Access& access, const HeapName& name,
                 FunctionRef<void(inspect::Inspector&)> look) try {
  const Json about = look_up_heap(access, name);
  require_one_history(about);
  require_no_seal(about);
  const protocol::FindHeap heap{.name = get_name(about, "name"),
                                .heap = std::stoull(about["id"].get<std::string>(), nullptr, 16)};
  const TenantAccess tenant(access, about["tenant"].get<std::string>());
  runtime::outlast_lost_snapshots([&] {
    inspect::Inspector inspector(heap, tenant.options());
    look(inspector);
  });
  return kExitOk;
} catch (const DataLost& error) {
  fmt::print(stderr, "farheap: data is lost: {}\n", error.what());
  return kExitDamaged;
}

Json root_size_json(const std::optional<inspect::Size>& size) {
  if (!size) return {{"count", nullptr}, {"bytes", nullptr}};
  return {{"count", size->count}, {"bytes", size->bytes}};
}

void print_roots(const Json& listing) {
  Table table{{"ROOT", "COUNT", "BYTES", "TYPE"}};
  const auto add = [&](const std::string& name, const Json& size, const std::string& type) {
    table.push_back({name, text_of(size["count"]), size_of(size["bytes"]), type});
  };
  for (const Json& root : listing["roots"]) add(text_of(root["name"]), root, text_of(root["type"]));
  if (listing["objects"]["count"] != 0) add("(objects)", listing["objects"], "");
  fmt::print("{}", format_table(table));
}

}  // namespace

int list_roots(const Access& access, const HeapName& name) {
  std::vector<inspect::RootSummary> roots;
  std::optional<inspect::Size> objects;
  const int status = inspect_heap(access, name, [&](inspect::Inspector& inspector) {
    roots = inspector.roots();
    objects = inspector.objects();
  });
  if (status != kExitOk) return status;
  Json listing{{"roots", Json::array()}, {"objects", root_size_json(objects)}};
  bool is_whole = objects.has_value();
  for (const inspect::RootSummary& root : roots) {
    Json row;
    set_name(row, "name", root.name);
    row["kind"] = inspect::name_of(root.kind);
    set_name(row, "type", root.type);
    row.update(root_size_json(root.size));
    listing["roots"].push_back(std::move(row));
    is_whole = is_whole && root.size;
  }
  if (!printed_as_json(access, listing)) print_roots(listing);
  if (is_whole) return kExitOk;
  fmt::print(stderr,
             "farheap: shards were lost before this heap was imported, so what is older cannot be "
             "counted\n");
  return kExitDamaged;
}

int get_value(const Access& access, const HeapName& name, const GetOptions& options) {
  std::optional<inspect::Key> key;
  if (options.key) key = {*options.key, options.is_hex};
  const std::optional<ObjectId> pointer =
      options.is_pointer ? inspect::parse_pointer(options.key.value_or("")) : std::nullopt;
  if (options.is_pointer && !pointer)
    throw InvalidArgument(
        "give a pointer as `heap get` shows it, such as 9dbab51e16116393:4294967301");
  inspect::Lookup lookup;
  const int status = inspect_heap(access, name, [&](inspect::Inspector& inspector) {
    lookup = pointer ? inspector.get_object(options.root, *pointer, options.pointer_type)
                     : inspector.get(options.root, key);
  });
  if (status != kExitOk) return status;
  Json answer{{"found", lookup.value.has_value()}, {"type", lookup.type}};
  if (lookup.value) answer["value"] = *lookup.value;
  if (!printed_as_json(access, answer)) {
    lookup.value ? fmt::print("{}\n", lookup.value->dump(2))
                 : fmt::print(stderr, "farheap: absent\n");
  }
  return lookup.value ? kExitOk : kExitAbsent;
}

}  // namespace farheap::cli
