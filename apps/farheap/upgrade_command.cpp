// `farheap heap upgrade`: gives heaps that earlier releases left what an opening by this one adds.
#include <fmt/core.h>

#include <map>
#include <optional>

#include "protocol/unfinished_name.hpp"
#include "runtime/catalog/catalog.hpp"
#include "tenant_access.hpp"

namespace farheap::cli {
namespace {

// The opening finishes the heap's journal.
void upgrade_heap(TenantAccess& tenant, const Json& about) {
  if (has_connected_owner(about)) {
    throw HeapInUse(fmt::format("it is open in {}", text_of(about["owner"])));
  }
  Heap heap = tenant.open(about);
  inside(heap).catalog().make_missing_copies();
  heap.close();
}

}  // namespace

int upgrade_heaps(const Access& access, const std::optional<HeapName>& only) {
  const Json heaps = only ? Json::array({look_up_heap(access, *only)}) : call(access, "heap.list");
  if (only && heaps[0].contains("version")) {
    throw InvalidArgument(fmt::format(
        "heap {} is published, so it never changes, and every later release reads it as it is",
        text_of(heaps[0]["name"])));
  }
  std::map<std::string, TenantAccess> tenants;
  Json results = Json::array();
  int status = kExitOk;
  for (const Json& heap : heaps) {
    if (protocol::is_unfinished_name(get_name(heap, "name")) || heap.contains("version")) continue;
    const std::string tenant = heap["tenant"];
    Json error;
    try {
      upgrade_heap(tenants.try_emplace(tenant, access, tenant).first->second, heap);
    } catch (const Error& failure) {
      error = failure.what();
      status = kExitDegraded;
    }
    results.push_back(
        {{"tenant", tenant}, {"name", heap["name"]}, {"id", heap["id"]}, {"error", error}});
    if (access.json) continue;
    fmt::print("Heap {} of tenant {} {}.\n", text_of(heap["name"]), text_of(heap["tenant"]),
               error.is_null() ? "is up to date" : "is not upgraded: " + text_of(error));
  }
  if (access.json) fmt::print("{}\n", results.dump(-1, ' ', false, Json::error_handler_t::replace));
  return status;
}

}  // namespace farheap::cli
