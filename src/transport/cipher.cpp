#include "transport/cipher.hpp"

#include <cstring>

namespace farheap::transport {
namespace {

Gcm::Nonce make_nonce(std::uint64_t counter) {
  Gcm::Nonce nonce{};
  std::memcpy(nonce.data(), &counter, sizeof counter);
  return nonce;
}

}  // namespace

void Cipher::seal(std::uint64_t counter, std::string_view plain, char* sealed) {
  gcm_->seal(make_nonce(counter), {}, plain, sealed, sealed + plain.size());
}

bool Cipher::open(std::uint64_t counter, std::span<char> sealed) {
  if (sealed.size() < kTagBytes) return false;
  const std::string_view text(sealed.data(), sealed.size() - kTagBytes);
  return gcm_->open(make_nonce(counter), {}, text, sealed.data(), sealed.data() + text.size());
}

}  // namespace farheap::transport
