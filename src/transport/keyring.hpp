// The keys that a running node accepts, and who is connected with each. Thread-safe.
//
// An operator asks about them under a protocol of its own, which every listener of a node answers.
// No key crosses the network. docs/operating/security.md gives the requests.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <mutex>

#include "transport/pool_keys.hpp"

namespace farheap::transport {

inline constexpr std::string_view kKeysProtocol = "farheap-keys/1";

/// One connection that a node has accepted.
struct KeyUser {
  std::string tenant;
  std::string key;  ///< Its fingerprint.
  std::string name;
  std::string address;
};

/// A node's answer to any request.
struct KeyReport {
  static KeyReport parse(std::string_view text);
  std::string to_text() const;

  std::string error;  ///< Why the request was not carried out.
  std::uint64_t step = 0;
  std::string fingerprint;
  std::vector<KeyUser> users;
};

class Keyring {
 public:
  explicit Keyring(std::filesystem::path secret_file);

  std::shared_ptr<const PoolKeys> keys() const;
  Credentials in_use() const { return keys()->in_use(); }

  /// Lists a connection until the result is dropped, which must be before this is. Null if its key
  /// has just been retired. `cut` is called on any thread, and must not call back.
  std::shared_ptr<void> admit(KeyUser user, std::function<void()> cut);
  KeyReport answer(std::string_view request);

 private:
  struct Admitted {
    KeyUser user;
    std::function<void()> cut;
  };

  void reload(std::string_view wanted_fingerprint);
  void cut_users_of(std::string_view key);

  const std::filesystem::path file_;
  mutable std::mutex mutex_;
  std::shared_ptr<const PoolKeys> keys_;
  std::list<Admitted> admitted_;
};

}  // namespace farheap::transport
