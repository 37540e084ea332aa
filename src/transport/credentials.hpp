// The keys that peers prove to each other, and the files that hold them.
//
// Nodes and operators hold the pool secret. A tenant's key is HMAC(pool secret, tenant's name), so
// a node can check any tenant without a list of them, and a tenant can derive no other key.
#pragma once

#include <array>
#include <filesystem>
#include <string>
#include <string_view>

namespace farheap::transport {

/// Who holds a key.
struct Identity {
  std::string tenant;  ///< Empty for a holder of the pool secret.

  bool is_pool() const { return tenant.empty(); }
  bool may_act_for(std::string_view other) const { return is_pool() || tenant == other; }
  bool operator==(const Identity&) const = default;
};

/// 1 to 64 letters, digits, '.', '_' and '-'.
bool is_valid_name(std::string_view name);

struct Credentials {
  using Key = std::array<unsigned char, 32>;

  static Credentials generate_pool_secret();
  /// Throws AccessDenied if these are another tenant's, and InvalidArgument for a bad name.
  Credentials for_tenant(std::string_view tenant) const;

  /// A key for one purpose, which reveals nothing about this one.
  Key derive(std::string_view purpose) const;

  /// These throw InvalidArgument.
  static Credentials parse(std::string_view text);
  static Credentials load(const std::filesystem::path& path);
  /// Loads the file that FARHEAP_KEY_FILE names.
  static Credentials from_environment();

  std::string to_text() const;
  /// Creates a file that only its owner can read. Never replaces one: that could lose a secret.
  void save(const std::filesystem::path& path) const;

  Identity identity;
  Key key{};
};

}  // namespace farheap::transport
