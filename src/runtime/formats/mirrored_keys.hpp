// Says which of a container's records have mirrors: copies in other shards. They are the few
// without which sound data could not be found, or could be misread.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <string_view>

namespace farheap::runtime {

struct MirroredKeys {
  bool contains(std::string_view key) const {
    return (prefix && key.starts_with(*prefix)) || std::ranges::find(keys, key) != keys.end();
  }
  bool is_mere_data(std::string_view value) const {
    return leads_nowhere != nullptr && leads_nowhere(value);
  }

  std::span<const std::string_view> keys;
  /// Only for a container that is never cleared.
  std::optional<std::string_view> prefix;
  /// Whether a value is like any other object, so that its mirrors need only say that it exists.
  bool (*leads_nowhere)(std::string_view value) = nullptr;
};

}  // namespace farheap::runtime
