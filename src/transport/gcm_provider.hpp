// Puts Gcm under OpenSSL's TLS, as a provider of AES-128-GCM. The handshake, the records, their
// nonces and key updates all stay OpenSSL's.
//
// The provider lives in a library context of its own, so the host program's use of OpenSSL never
// meets it. It offers only what TLS 1.3 asks of a cipher: one header and one text for each nonce,
// with the tag given before a text is opened. Any other use fails.
#pragma once

#include <openssl/types.h>

namespace farheap::transport {

/// The property query that picks this provider's cipher, and OpenSSL's own for everything else.
inline constexpr const char* kPreferGcmProvider = "?provider=farheap";

/// False if it fails. It needs `Gcm::has_ipsec_mb()`.
bool load_gcm_provider(OSSL_LIB_CTX* library);

}  // namespace farheap::transport
