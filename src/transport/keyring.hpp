// The keys that a running node accepts, and who is connected with each. Thread-safe.
//
// An operator asks about them under a protocol of its own, which every listener of a node answers.
// No key crosses the network. docs/operating/security.md gives the requests.
//
// Nodes also pass on the latest step that they know of, so one whose file is behind refuses what
// the others have retired.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "transport/pool_keys.hpp"

namespace farheap::transport {

inline constexpr std::string_view kKeysProtocol = "farheap-keys/1";

/// One connection that a node has accepted.
struct KeyUser {
  std::string tenant;  ///< An `Identity::key_name`.
  std::string key;     ///< Its fingerprint.
  std::string name;
  std::string address;
};

/// A node's answer to any request.
struct KeyReport {
  static constexpr std::string_view kUnknownRequest = "this release does not know the request";

  static KeyReport parse(std::string_view text);
  std::string to_text() const;

  std::string error;  ///< Why the request was not carried out.
  std::uint64_t step = 0;
  std::string fingerprint;
  std::vector<KeyUser> users;
};

/// Why a connection is to end.
enum class Cut : std::uint8_t {
  kTrial,  ///< To see with which key its process comes back.
  kRetired,
};

class Keyring {
 public:
  explicit Keyring(std::filesystem::path secret_file);

  /// Those of the latest step that it knows of.
  std::shared_ptr<const PoolKeys> keys() const;
  Credentials in_use() const { return keys()->in_use(); }

  /// Lists a connection until the result is dropped, which must be before this is. Null if its key
  /// has just been retired. `cut` is called on any thread, and must not call back.
  std::shared_ptr<void> admit(KeyUser user, std::function<void(Cut)> cut);
  KeyReport answer(std::string_view request);

  /// Takes its file's step, if that is later. For after a time in which nobody could ask it to.
  void catch_up_with_file();
  /// Whether the pool has gone on to a secret that this node lacks, so that nobody can connect to
  /// it.
  bool lacks_secret_in_use() const;
  /// A `KeyNews`, as text.
  std::string news() const;
  /// Only for a step that is known to be this pool's.
  void hear(const KeyStep& step);
  /// The step of a linked coordinator's file, or none once the link has ended.
  void note_coordinator(const std::string& address, std::optional<std::uint64_t> step);

 private:
  struct Admitted {
    KeyUser user;
    std::function<void(Cut)> cut;
  };

  void reload(std::string_view wanted_fingerprint);
  void cut_users_of(std::string_view key);
  void require_current_coordinators() const;
  /// Empty if the file cannot be read again now.
  std::optional<PoolKeys> look_at_file() const;
  // These need the mutex.
  void take_if_later(const PoolKeys& read);
  void apply_latest_step();

  const std::filesystem::path file_;
  mutable std::mutex mutex_;
  PoolKeys of_file_;
  KeyStep latest_;
  std::string confirmed_file_;  // Of the last step that it has heard from another node.
  std::shared_ptr<const PoolKeys> keys_;
  std::string news_;
  std::map<std::string, std::uint64_t> coordinators_steps_;
  std::list<Admitted> admitted_;
};

}  // namespace farheap::transport
