#include "transport/openssl.hpp"

#include <openssl/conf.h>
#include <openssl/err.h>
#include <openssl/provider.h>

#include "base/fork.hpp"
#include "farheap/errors.hpp"
#include "transport/gcm.hpp"

namespace farheap::transport {
namespace {

// OpenSSL's exit handler would free its state before the last flush, and under the background
// thread. Only its first user can decline that handler, so this runs before any of the program's
// code. The handler of a shared library that came even earlier runs after the last flush.
[[gnu::constructor(101)]] void keep_openssl_through_exit() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

// With no such file, or no provider named in it, OpenSSL falls back on its default one.
void load_hosts_providers(OSSL_LIB_CTX* library) {
  ERR_set_mark();
  CONF_modules_load_file_ex(library, nullptr, nullptr, CONF_MFLAGS_DEFAULT_SECTION);
  ERR_pop_to_mark();
}

bool load_providers(OSSL_LIB_CTX* library) {
  if (Gcm::has_ipsec_mb()) return OSSL_PROVIDER_load(library, "default") != nullptr;
  load_hosts_providers(library);
  return true;
}

OSSL_LIB_CTX* make_library_context() {
  OSSL_LIB_CTX* library = OPENSSL_init_ssl(0, nullptr) == 1 ? OSSL_LIB_CTX_new() : nullptr;
  if (library == nullptr || !load_providers(library)) {
    throw Error("OpenSSL could not load its providers: check its installation");
  }
  return library;
}

}  // namespace

OSSL_LIB_CTX* library_context() {
  const NoFork no_fork;
  static OSSL_LIB_CTX* const library = make_library_context();
  return library;
}

Sha256Digest hmac_sha256(std::span<const unsigned char> key, std::string_view text) {
  const NoFork no_fork;
  Sha256Digest digest{};
  if (EVP_Q_mac(library_context(), "HMAC", nullptr, "SHA256", nullptr, key.data(), key.size(),
                as_unsigned(text.data()), text.size(), digest.data(), digest.size(),
                nullptr) == nullptr) {
    throw Error("OpenSSL offers no HMAC with SHA-256: check its configuration");
  }
  return digest;
}

}  // namespace farheap::transport
