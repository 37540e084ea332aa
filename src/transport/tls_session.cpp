#include "transport/tls_session.hpp"

#include <fmt/core.h>
#include <openssl/err.h>

#include <array>
#include <cstring>
#include <utility>

#include "base/check.hpp"
#include "base/fork.hpp"
#include "farheap/errors.hpp"
#include "transport/fault_injector.hpp"
#include "transport/keyring.hpp"

namespace farheap::transport {
namespace {

using Kind = CloseReason::Kind;

constexpr std::array<unsigned char, 2> kCipherSuite = {0x13, 0x01};  // TLS_AES_128_GCM_SHA256

std::string protocol_list(std::string_view protocol) {
  return static_cast<char>(protocol.size()) + std::string(protocol);
}

SSL_SESSION* make_psk(SSL* ssl, const Credentials& credentials) {
  const Credentials::Key key = credentials.derive("tls");
  Owned<SSL_SESSION, SSL_SESSION_free> psk(SSL_SESSION_new());
  const bool made =
      psk && SSL_SESSION_set1_master_key(psk.get(), key.data(), key.size()) == 1 &&
      SSL_SESSION_set_cipher(psk.get(), SSL_CIPHER_find(ssl, kCipherSuite.data())) == 1 &&
      SSL_SESSION_set_protocol_version(psk.get(), TLS1_3_VERSION) == 1;
  return made ? psk.release() : nullptr;
}

CloseReason peer_is_too_old() {
  return {Kind::kWrongVersion, fmt::format("is of a release before {0}: upgrade it to {0} first",
                                           format_release(kOldestPeerRelease))};
}

CloseReason explain_handshake_error(unsigned long error, std::string_view version,
                                    bool offered_read_only_key) {
  // That is how 0.6 answers a name that no tenant can have.
  if (offered_read_only_key && ERR_GET_REASON(error) == SSL_R_TLSV1_ALERT_INTERNAL_ERROR)
    return peer_is_too_old();
  switch (ERR_GET_REASON(error)) {
    case SSL_R_BINDER_DOES_NOT_VERIFY:
      return {Kind::kWrongKey, "offered a key that is not from this pool, or was retired"};
    // OpenSSL's alert for a wrong key differs among its releases.
    case SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER:
    case SSL_R_TLSV1_ALERT_DECRYPT_ERROR:
      return {Kind::kWrongKey,
              "refused the key: check that the key file is from this pool, and was not retired"};
    case SSL_R_NO_APPLICATION_PROTOCOL:
    case SSL_R_TLSV1_ALERT_NO_APPLICATION_PROTOCOL:
      return {Kind::kWrongVersion,
              fmt::format("does not speak protocol version {}: install the same release of farheap "
                          "on both ends",
                          version)};
    default:
      const char* reason = ERR_reason_error_string(error);
      return {Kind::kMalformed,
              fmt::format("is not a farheap peer: check the address and port (TLS: {})",
                          reason != nullptr ? reason : "closed")};
  }
}

}  // namespace

/// What OpenSSL calls back, and the process-wide objects that name those functions.
struct TlsSession::Callbacks {
  static TlsSession& of(const SSL* ssl) { return *static_cast<TlsSession*>(SSL_get_app_data(ssl)); }
  static TlsSession& of(BIO* bio) { return *static_cast<TlsSession*>(BIO_get_data(bio)); }

  static int read(BIO* bio, char* buffer, std::size_t capacity, std::size_t* count) {
    std::string_view& input = of(bio).input_;
    BIO_clear_retry_flags(bio);
    if (input.empty()) BIO_set_retry_read(bio);
    *count = input.copy(buffer, capacity);
    input.remove_prefix(*count);
    return *count != 0 ? 1 : 0;
  }

  static int write(BIO* bio, const char* bytes, std::size_t length, std::size_t* count) {
    of(bio).output_.append(bytes, length);
    *count = length;
    return 1;
  }

  static long control(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
    return command == BIO_CTRL_FLUSH ? 1 : 0;
  }

  static int offer_key(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** id,
                       std::size_t* length, SSL_SESSION** psk) {
    const TlsSession& self = of(ssl);
    *id = as_unsigned(self.psk_identity_.data());
    *length = self.psk_identity_.size();
    *psk = make_psk(ssl, self.credentials_);
    return *psk != nullptr ? 1 : 0;
  }

  static int find_key(SSL* ssl, const unsigned char* id, std::size_t length, SSL_SESSION** psk) {
    TlsSession& self = of(ssl);
    const std::string_view claim(reinterpret_cast<const char*>(id), length);
    const std::size_t colon = claim.find(':');
    if (colon == std::string_view::npos) return 0;
    const std::string_view tenant = claim.substr(0, colon);
    const std::string_view name = claim.substr(colon + 1);
    const Identity claimed = Identity::of_key(tenant);
    if ((!claimed.is_pool() && !is_valid_name(claimed.tenant)) || !is_valid_name(name)) return 0;
    // OpenSSL verifies the first key that this returns, and tries no other.
    self.identity_ = claimed;
    self.client_name_ = name;
    const std::vector<Credentials> keys =
        self.keys_ ? self.keys_->accepted(tenant) : PoolKeys(self.credentials_).accepted(tenant);
    if (self.keys_tried_ >= keys.size()) return 0;
    self.client_key_ = keys[self.keys_tried_];
    self.has_untried_key_ = self.keys_tried_ + 1 < keys.size();
    *psk = make_psk(ssl, self.client_key_);
    return *psk != nullptr ? 1 : 0;
  }

  static int select_version(SSL* ssl, const unsigned char** chosen, unsigned char* chosen_length,
                            const unsigned char* offered, unsigned offered_length, void* /*data*/) {
    TlsSession& self = of(ssl);
    // Every release explains this alert as a difference of versions.
    if (self.is_peer_too_old()) {
      self.failure_ = peer_is_too_old();
      return SSL_TLSEXT_ERR_ALERT_FATAL;
    }
    const std::string_view offer(reinterpret_cast<const char*>(offered), offered_length);
    self.asks_about_keys_ = self.keys_ && offer == protocol_list(kKeysProtocol);
    const std::string_view ours = self.asks_about_keys_ ? offer : self.protocols_;
    const int result =
        SSL_select_next_proto(const_cast<unsigned char**>(chosen), chosen_length,
                              as_unsigned(ours.data()), ours.size(), offered, offered_length);
    return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
  }

  static int state_release(SSL* /*ssl*/, unsigned /*type*/, unsigned /*context*/,
                           const unsigned char** bytes, std::size_t* length, X509* /*certificate*/,
                           std::size_t /*chain_index*/, int* /*alert*/, void* /*data*/) {
    *bytes = reinterpret_cast<const unsigned char*>(&kThisRelease);
    *length = sizeof kThisRelease;
    return 1;
  }

  static int note_release(SSL* ssl, unsigned /*type*/, unsigned /*context*/,
                          const unsigned char* bytes, std::size_t length, X509* /*certificate*/,
                          std::size_t /*chain_index*/, int* /*alert*/, void* /*data*/) {
    if (length < sizeof(Release)) return 0;
    std::memcpy(&of(ssl).peer_release_, bytes, sizeof(Release));
    return 1;
  }

  // A line is a label, the client's random number, and a secret in hexadecimal.
  static void note_secret(const SSL* ssl, const char* line) {
    const std::string_view text(line);
    const bool is_clients = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
    if (!is_clients && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
    Sha256Digest& secret = of(ssl).secrets_[is_clients ? 0 : 1].emplace();
    std::size_t bytes = 0;
    const int result = OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &bytes,
                                             line + text.rfind(' ') + 1, '\0');
    FARHEAP_CHECK(result == 1 && bytes == secret.size());
  }

  static SSL_CTX* make_context() {
    SSL_CTX* context = SSL_CTX_new_ex(library_context(), nullptr, TLS_method());
    if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
        SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) != 1 ||
        SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1 ||
        SSL_CTX_set1_groups_list(context, "X25519") != 1) {
      throw Error("OpenSSL offers no TLS 1.3 with X25519 and AES-128-GCM: check its configuration");
    }
    // The host's settings for TLS at large must not change a handshake that has no certificates.
    SSL_CTX_clear_options(context, SSL_OP_NO_TLSv1_3);
    SSL_CTX_set_verify(context, SSL_VERIFY_NONE, nullptr);
    SSL_CTX_set_block_padding(context, 0);
    SSL_CTX_set_num_tickets(context, 0);
    SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
    SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
    SSL_CTX_set_psk_use_session_callback(context, offer_key);
    SSL_CTX_set_psk_find_session_callback(context, find_key);
    SSL_CTX_set_keylog_callback(context, note_secret);
    SSL_CTX_set_alpn_select_cb(context, select_version, nullptr);
    const int added = SSL_CTX_add_custom_ext(
        context, kReleaseExtension, SSL_EXT_CLIENT_HELLO | SSL_EXT_TLS1_3_ENCRYPTED_EXTENSIONS,
        state_release, nullptr, nullptr, note_release, nullptr);
    FARHEAP_CHECK(added == 1);
    return context;
  }

  static BIO_METHOD* make_method() {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "farheap");
    FARHEAP_CHECK(method != nullptr);
    BIO_meth_set_read_ex(method, read);
    BIO_meth_set_write_ex(method, write);
    BIO_meth_set_ctrl(method, control);
    return method;
  }
};

// Whatever takes the locks that OpenSSL has for the whole process runs under a `NoFork`, so that a
// child can use OpenSSL too.
TlsSession::TlsSession(Role role, Credentials credentials, std::string_view version,
                       std::uint64_t records_per_key)
    : role_(role),
      records_per_key_(records_per_key),
      credentials_(std::move(credentials)),
      protocols_(protocol_list(version)) {
  const NoFork no_fork;
  start_handshake();
}

void TlsSession::start_handshake() {
  static SSL_CTX* const context = Callbacks::make_context();
  static const BIO_METHOD* const method = Callbacks::make_method();
  ssl_.reset(SSL_new(context));
  BIO* bio = ssl_ ? BIO_new(method) : nullptr;
  if (bio == nullptr) throw std::bad_alloc();
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_app_data(ssl_.get(), this);
  if (!is_client()) {
    SSL_set_accept_state(ssl_.get());
    return;
  }
  identity_ = credentials_.identity;
  client_name_ = process_name();
  psk_identity_ = identity_.key_name() + ":" + client_name_;
  SSL_set_alpn_protos(ssl_.get(), as_unsigned(protocols_.data()), protocols_.size());
  SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);  // Against no authority, so always refused.
  SSL_set_connect_state(ssl_.get());
}

TlsSession::~TlsSession() {
  const NoFork no_fork;
  ssl_.reset();
}

void TlsSession::note_error(int result) {
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return;
  if (!failure_) {
    failure_ = explain_handshake_error(ERR_peek_error(), std::string_view(protocols_).substr(1),
                                       is_client() && identity_.only_reads);
  }
  ERR_clear_error();
}

// A hello does not say which of a tenant's keys made it, so a server starts afresh with each.
int TlsSession::shake_with_each_key() {
  if (!keys_ || has_answered_) return SSL_do_handshake(ssl_.get());
  hello_ += input_;
  int result = SSL_do_handshake(ssl_.get());
  while (result != 1 && std::exchange(has_untried_key_, false) &&
         ERR_GET_REASON(ERR_peek_error()) == SSL_R_BINDER_DOES_NOT_VERIFY) {
    ERR_clear_error();
    ++keys_tried_;
    start_handshake();
    output_.clear();
    input_ = hello_;
    result = SSL_do_handshake(ssl_.get());
  }
  has_answered_ = !output_.empty();
  return result;
}

void TlsSession::advance_handshake() {
  const NoFork no_fork;
  ERR_clear_error();  // The host program may have left errors on this thread.
  if (const int result = shake_with_each_key(); result != 1) {
    note_error(result);
    return;
  }
  const unsigned char* version = nullptr;
  unsigned version_length = 0;
  SSL_get0_alpn_selected(ssl_.get(), &version, &version_length);
  if (SSL_session_reused(ssl_.get()) != 1 || client_name_.empty()) {
    failure_ = {Kind::kWrongKey, "proved no key"};
  } else if (version_length == 0) {
    failure_ = {Kind::kWrongVersion, "named no protocol version"};
  } else if (is_peer_too_old()) {
    failure_ = peer_is_too_old();
  } else {
    start_records();
  }
}

void TlsSession::start_records() {
  const auto& own = secrets_[is_client() ? 0 : 1];
  const auto& peers = secrets_[is_client() ? 1 : 0];
  FARHEAP_CHECK(own && peers && SSL_has_pending(ssl_.get()) == 0);
  sealer_ = std::make_shared<RecordSealer>(*own, records_per_key_);
  opener_.emplace(*peers);
  OPENSSL_cleanse(secrets_.data(), sizeof secrets_);
  established_ = true;
}

std::string_view TlsSession::decrypt(std::string_view input, std::span<char> plain) {
  FARHEAP_CHECK(plain.size() >= input.size() + kRecordBytes);
  if (!established_ && !failure_) {
    input_ = input;
    advance_handshake();
    input = std::exchange(input_, {});
  }
  if (!opener_) return {};
  const char* const end = opener_->open(input, plain.data());
  if (opener_->ending() == RecordOpener::Ending::kClosed) {
    failure_ = {Kind::kClosed, "closed the connection"};
  } else if (opener_->ending()) {
    failure_ = {Kind::kMalformed, "sent bytes that do not authenticate, or was sent some"};
  }
  return {plain.data(), end};
}

void TlsSession::export_secret(std::string_view context, std::span<unsigned char> secret) const {
  constexpr std::string_view kLabel = "EXPORTER-farheap";
  FARHEAP_CHECK(established_);
  const NoFork no_fork;
  const int result =
      SSL_export_keying_material(ssl_.get(), secret.data(), secret.size(), kLabel.data(),
                                 kLabel.size(), as_unsigned(context.data()), context.size(), 1);
  FARHEAP_CHECK(result == 1);
}

}  // namespace farheap::transport
