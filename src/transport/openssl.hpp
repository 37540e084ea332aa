// What every user of OpenSSL in this folder needs.
#pragma once

#include <openssl/ssl.h>

#include <memory>

namespace farheap::transport {

/// Call before any other use. OpenSSL's own exit handler would free its state under a background
/// thread that is still saving objects.
inline void start_openssl() { OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr); }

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
