// AES-128-GCM under one key, with a counter as the nonce. Not thread-safe.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "transport/channel.hpp"
#include "transport/gcm.hpp"

namespace farheap::transport {

class Cipher {
 public:
  explicit Cipher(const ChannelKeys::Key& key) : gcm_(Gcm::make(key)) {}

  /// Writes the ciphertext and then the tag to `sealed`. Never use a counter twice.
  void seal(std::uint64_t counter, std::string_view plain, char* sealed);
  /// Decrypts in place all but the tag at the end, and says whether that is authentic.
  bool open(std::uint64_t counter, std::span<char> sealed);
  void prefetch() const { gcm_->prefetch(); }
  const void* key_schedule() const { return gcm_.get(); }

 private:
  std::unique_ptr<Gcm> gcm_;
};

}  // namespace farheap::transport
