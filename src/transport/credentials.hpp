// The keys that peers prove to each other, and the files that hold them.
//
// Nodes and operators hold the pool secret. A tenant's key is HMAC(pool secret, tenant's name), so
// a node can check any tenant without a list of them, and a tenant can derive no other key.
// A tenant's *read-only* key opens only its published heaps. It is derived, rotated and retired in
// the same way, under a name of its own that no tenant can have, so neither key reveals the other.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

namespace farheap::transport {

/// Who holds a key.
struct Identity {
  std::string tenant;  ///< Empty for a holder of the pool secret.
  bool only_reads = false;

  /// The inverse of `key_name`. It checks nothing.
  static Identity of_key(std::string_view key_name);
  /// What its key goes by in handshakes and secret files: "analytics", or "analytics+read-only".
  std::string key_name() const;
  bool is_pool() const { return tenant.empty() && !only_reads; }
  bool may_read_published(std::string_view other) const { return is_pool() || tenant == other; }
  bool may_act_for(std::string_view other) const {
    return !only_reads && may_read_published(other);
  }
  bool operator==(const Identity&) const = default;
};

/// 1 to 64 letters, digits, '.', '_' and '-'.
bool is_valid_name(std::string_view name);

/// The file that FARHEAP_KEY_FILE names. Throws InvalidArgument if it names none.
std::string default_key_file();
/// These throw InvalidArgument. The second puts the file and its name on disk.
std::string read_key_file(const std::filesystem::path& path, std::size_t most_bytes);
void sync_key_file(const std::filesystem::path& path);

struct Credentials {
  using Key = std::array<unsigned char, 32>;

  static Credentials generate_pool_secret();
  /// Throws AccessDenied if these are another tenant's, and InvalidArgument for a bad name.
  Credentials for_tenant(std::string_view tenant, std::uint64_t generation = 0) const;
  /// The same for a tenant's key of either kind.
  Credentials for_holder(const Identity& holder, std::uint64_t generation = 0) const;

  /// A key for one purpose, which reveals nothing about this one.
  Key derive(std::string_view purpose) const;
  /// A short public name for this key, or for a text that its holder wrote.
  std::string fingerprint(std::string_view text = {}) const;

  /// These throw InvalidArgument.
  static Credentials parse(std::string_view text);
  static Credentials load(const std::filesystem::path& path);

  std::string to_text() const;
  /// Creates a file that only its owner can read. Never replaces one: that could lose a secret.
  void save(const std::filesystem::path& path) const;

  Identity identity;
  Key key{};
};

}  // namespace farheap::transport
