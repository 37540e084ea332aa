// Derives a key's stored bytes from its text.
#pragma once

#include <string>

#include "inspect/stored_type.hpp"

namespace farheap::inspect {

struct KeyBytes {
  std::string bytes;
  /// Why an equal key might be stored as other bytes. Empty if it cannot.
  std::string doubt;
};

/// A string is its own text, and any other key is JSON as `to_json` gives it. Throws
/// `InvalidArgument` if the text is no such key, or if the type's bytes cannot be derived.
KeyBytes parse_key(const StoredType& type, const std::string& text);

}  // namespace farheap::inspect
