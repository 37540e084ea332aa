// Carries heaps' names, which are any bytes, in JSON, which is UTF-8.
#pragma once

#include <absl/strings/escaping.h>

#include <string>

#include "coordinator/operator/operator_json.hpp"

namespace farheap::coordinator {

/// A name that is not UTF-8 is shown with U+FFFD under `key`, and kept whole under `key` + "_hex".
inline void set_name(Json& object, const std::string& key, const std::string& name) {
  object[key] = Json::parse(to_text(name));
  if (object[key] != name) object[key + "_hex"] = absl::BytesToHexString(name);
}

inline std::string get_name(const Json& object, const std::string& key) {
  if (!object.contains(key + "_hex")) return object.at(key);
  return absl::HexStringToBytes(object[key + "_hex"].get<std::string>());
}

}  // namespace farheap::coordinator
