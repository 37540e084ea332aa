// Shows stored bytes as JSON, by their layout. docs/operating/cli.md has the forms.
//
// What a layout leaves in doubt is shown as its bytes. Names that start with `$` are no fields.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "farheap/object_id.hpp"
#include "inspect/stored_type.hpp"

namespace farheap::inspect {

using Json = nlohmann::ordered_json;

Json to_json(const StoredType& type, std::string_view bytes);

/// The name under which the field with this index is shown.
std::string field_name(const runtime::Layout::Type& type, std::size_t index);

std::string to_hex(std::string_view bytes);
std::optional<std::string> from_hex(const std::string& text);

/// As in `9dbab51e16116393:4294967301`.
std::string format_pointer(ObjectId id);
std::optional<ObjectId> parse_pointer(const std::string& text);

}  // namespace farheap::inspect
