// `farheap heap publish` and `farheap heap readers`.
#include <fmt/core.h>

#include "farheap/errors.hpp"
#include "operator_session.hpp"
#include "tenant_access.hpp"

namespace farheap::cli {

int publish_heap(const Access& access, const HeapName& name, const std::string& public_name,
                 std::uint32_t read_width) {
  const Json heap = look_up_heap(access, name);
  if (heap.contains("version"))
    throw InvalidArgument(fmt::format("heap {} is published already", text_of(heap["name"])));
  TenantAccess tenant(access, heap["tenant"]);
  const std::uint64_t version = tenant.open(heap).publish(public_name, {.read_width = read_width});
  if (!printed_as_json(access, {{"id", heap["id"]}, {"version", version}}))
    fmt::print("Published heap {} as {}@{}.\n", text_of(heap["name"]), public_name, version);
  return kExitOk;
}

int list_readers(const Access& access, const HeapName& name) {
  const Json versions = call(access, "heap.versions", heap_by_name(name));
  if (printed_as_json(access, versions)) return kExitOk;
  Table table{{"VERSION", "SIZE", "READER", "LAST HEARD"}};
  for (const Json& version : versions) {
    const std::string shown = text_of(version["name"]);
    const std::string size = size_of(version["used_bytes"]);
    if (version["readers"].empty()) table.push_back({shown, size, "-", "-"});
    for (const Json& reader : version["readers"]) {
      table.push_back(
          {shown, size, text_of(reader["process"]), text_of(reader["silent_s"]) + " s ago"});
    }
  }
  fmt::print("{}", format_table(table));
  return kExitOk;
}

}  // namespace farheap::cli
