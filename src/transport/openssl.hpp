// What every user of OpenSSL in this folder needs.
#pragma once

#include <openssl/ssl.h>

#include <array>
#include <memory>
#include <span>
#include <string_view>

namespace farheap::transport {

/// Holds every algorithm that links use, whatever the program has done to OpenSSL's default
/// context. Made at the first call, and never freed. Throws `Error`.
OSSL_LIB_CTX* library_context();

using Sha256Digest = std::array<unsigned char, 32>;
/// Throws `Error` if the host's OpenSSL does not offer it.
Sha256Digest hmac_sha256(std::span<const unsigned char> key, std::string_view text);

template <auto kFree>
struct FreeWith {
  void operator()(auto* object) const { kFree(object); }
};

template <class T, auto kFree>
using Owned = std::unique_ptr<T, FreeWith<kFree>>;

inline unsigned char* as_unsigned(char* bytes) { return reinterpret_cast<unsigned char*>(bytes); }
inline const unsigned char* as_unsigned(const char* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

}  // namespace farheap::transport
