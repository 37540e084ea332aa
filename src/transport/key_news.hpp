// What nodes tell each other about the rotation of keys. It holds no key.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

namespace farheap::transport {

/// Those of a tenant's key that work.
struct Generations {
  std::uint64_t oldest = 0;
  std::uint64_t newest = 0;
};

/// Which keys work at one step of the secret file.
struct KeyStep {
  std::uint64_t number = 0;
  std::string file;               ///< Its fingerprint.
  std::set<std::string> secrets;  ///< Their fingerprints.
  std::string in_use;             ///< The one of those that nodes prove.
  std::map<std::string, Generations, std::less<>> tenants;
};

struct KeyNews {
  static std::optional<KeyNews> parse(std::string_view text);
  std::string to_text() const;

  std::uint64_t own_step = 0;  ///< That of the file that the sender runs with.
  KeyStep latest;              ///< That it has heard of.
  /// Whether another node has told it of that step. Its own file alone may be another pool's.
  bool is_confirmed = false;
};

}  // namespace farheap::transport
