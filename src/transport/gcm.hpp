// AES-128-GCM under one key, by whichever code is fastest here. Not thread-safe.
//
// All give the same bytes, so two peers need not make the same choice.
#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <string_view>
#include <utility>

#include "base/spin_lock.hpp"

namespace farheap::transport {

inline constexpr std::size_t kTagBytes = 16;

class Gcm {
 public:
  using Key = std::array<unsigned char, 16>;
  using Nonce = std::array<unsigned char, 12>;

  static std::unique_ptr<Gcm> make(const Key& key);
  static std::unique_ptr<Gcm> from_openssl(const Key& key);
  /// Null unless has_ipsec_mb().
  static std::unique_ptr<Gcm> from_ipsec_mb(const Key& key);
  /// Whether this build has Intel's ipsec-mb, and the processor has the instructions that it needs.
  static bool has_ipsec_mb();
  /// Null unless the processor has VAES.
  static std::unique_ptr<Gcm> from_vaes256(const Key& key);

  Gcm() = default;
  Gcm(const Gcm&) = delete;
  Gcm& operator=(const Gcm&) = delete;
  /// Erases the key.
  virtual ~Gcm() = default;

  /// `output` is as long as `input`, and is either the same memory or apart from it. `header` is
  /// authenticated but not encrypted. Never seal with a nonce twice.
  virtual void seal(const Nonce& nonce, std::string_view header, std::string_view input,
                    char* output, char* tag) = 0;
  /// Says whether the message is authentic. If it is not, `output` must not be used.
  [[nodiscard]] virtual bool open(const Nonce& nonce, std::string_view header,
                                  std::string_view input, char* output, const char* tag) = 0;

  /// Starts to load the expanded key, for a caller that has many and will soon use this one.
  void prefetch() const { prefetch_at(this); }
  /// The same for one that may have gone.
  static void prefetch_at(const void* gcm) {
    prefetch_bytes(static_cast<const char*>(gcm), kFootprintBytes, false);
  }

 protected:
  /// ipsec-mb's. Asking the object would cost the very miss that prefetch() hides.
  static constexpr std::size_t kFootprintBytes = 1152;

 private:
  static bool has_avx512();
};

// A build without ipsec-mb leaves all cryptography to OpenSSL.
inline std::unique_ptr<Gcm> Gcm::make(const Key& key) {
  if (!has_ipsec_mb()) return from_openssl(key);
  std::unique_ptr<Gcm> own = has_avx512() ? nullptr : from_vaes256(key);
  return own ? std::move(own) : from_ipsec_mb(key);
}

}  // namespace farheap::transport
