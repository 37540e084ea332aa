// Finds the owning fields that a `Codec` has written and no `for_each_owned` has listed.
#include <fmt/core.h>

#include <cstdint>
#include <cstring>
#include <string_view>
#include <typeinfo>

#include "base/demangled.hpp"
#include "containers/loose_claims.hpp"
#include "farheap/detail/owning_types.hpp"
#include "farheap/errors.hpp"

namespace farheap::detail {
namespace {

bool shows_good_ticket(std::string_view bytes, std::uint64_t heap) {
  for (ObjectId field; bytes.size() >= sizeof field; bytes.remove_prefix(1)) {
    const void* const found = memmem(bytes.data(), bytes.size(), &heap, sizeof heap);
    if (found == nullptr) return false;
    bytes.remove_prefix(static_cast<std::size_t>(static_cast<const char*>(found) - bytes.data()));
    if (bytes.size() < sizeof field) return false;
    std::memcpy(&field, found, sizeof field);
    if (has_ticket(field) && containers::is_good_ticket(field)) return true;
  }
  return false;
}

}  // namespace

bool shows_loose_field(std::string_view bytes) {
  const auto is_shown = [&](std::uint64_t heap) { return shows_good_ticket(bytes, heap); };
  return containers::any_heap_with_tickets(is_shown);
}

void throw_unlisted_field(const std::type_info& type) {
  throw UsageError(fmt::format(
      "a class in {} hides an owning field, whose object would never be freed; list its fields "
      "with `void for_each_owned(auto visit) const {{ visit(fields_); }}`",
      demangled(type.name())));
}

}  // namespace farheap::detail
