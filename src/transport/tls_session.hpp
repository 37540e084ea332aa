// One end of a TLS 1.3 session with an external pre-shared key. It does no I/O: bytes go in and
// out. The handshake is OpenSSL's, and its secrets then go to tls_records.hpp.
//
// The client's PSK identity is "TENANT:NAME", with an empty tenant for the pool secret. No
// certificate is ever accepted, so a finished handshake proves that both ends hold that key.
// Each end states its release in an extension, and refuses a peer that is too old or states none.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/release.hpp"
#include "transport/connection.hpp"
#include "transport/credentials.hpp"
#include "transport/openssl.hpp"
#include "transport/pool_keys.hpp"
#include "transport/tls_records.hpp"

namespace farheap::transport {

/// Agreed through ALPN. Changing it would shut out every other release.
inline constexpr std::string_view kProtocolVersion = "farheap/1";
/// From the range for private use. It holds a `Release`, little-endian, and perhaps more in future.
inline constexpr unsigned kReleaseExtension = 0xfffa;

class TlsSession {
 public:
  static constexpr std::size_t kRecordBytes = transport::kRecordBytes;
  /// RFC 8446, section 5.5, allows 2^24.5 records under one AES-GCM key.
  static constexpr std::uint64_t kRecordsPerKey = std::uint64_t{1} << 23;
  enum class Role : std::uint8_t { kClient, kServer };

  /// A server's credentials are the pool secret.
  TlsSession(Role role, Credentials credentials, std::string_view version = kProtocolVersion,
             std::uint64_t records_per_key = kRecordsPerKey);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  /// Before any input: makes a server accept each of these keys, and questions about them.
  void accept_keys(std::shared_ptr<const PoolKeys> keys) { keys_ = std::move(keys); }

  /// Consumes `input`, advancing the handshake, and returns the plain bytes that it put in `plain`.
  /// That must have room for the input and one more record. A client starts with no input.
  std::string_view decrypt(std::string_view input, std::span<char> plain);
  /// Null until the session is established. What is in output() goes before its records. It may
  /// be used on another thread.
  const std::shared_ptr<RecordSealer>& sealer() const { return sealer_; }
  /// What the peer must be sent as a result of decrypt(). The caller empties it.
  std::string& output() { return output_; }

  bool is_client() const { return role_ == Role::kClient; }
  bool is_established() const { return established_; }
  /// The message lacks its subject, the peer.
  const std::optional<CloseReason>& failure() const { return failure_; }
  /// These are claims until the session is established.
  const Identity& identity() const { return identity_; }
  const std::string& client_name() const { return client_name_; }
  const Credentials& client_key() const { return client_key_; }
  Release peer_release() const { return peer_release_; }
  bool asks_about_keys() const { return asks_about_keys_; }
  void export_secret(std::string_view context, std::span<unsigned char> secret) const;

 private:
  struct Callbacks;

  bool is_peer_too_old() const { return peer_release_ < kOldestPeerRelease; }
  void start_handshake();
  int shake_with_each_key();
  void advance_handshake();
  void note_error(int result);
  void start_records();

  Role role_;
  std::uint64_t records_per_key_;
  Credentials credentials_;
  std::shared_ptr<const PoolKeys> keys_;
  Credentials client_key_;
  std::size_t keys_tried_ = 0;
  bool has_untried_key_ = false;
  bool asks_about_keys_ = false;
  bool has_answered_ = false;
  std::string hello_;      ///< What a server was sent before its first answer.
  std::string protocols_;  ///< The version, in ALPN's encoding.
  std::string psk_identity_;
  Identity identity_;
  Release peer_release_{};
  std::string client_name_;
  Owned<SSL, SSL_free> ssl_;
  std::string_view input_;
  std::string output_;
  std::shared_ptr<RecordSealer> sealer_;
  std::optional<RecordOpener> opener_;
  /// The client's and the server's, from when OpenSSL makes them until the handshake ends.
  std::array<std::optional<Sha256Digest>, 2> secrets_;
  bool established_ = false;
  std::optional<CloseReason> failure_;
};

}  // namespace farheap::transport
