#include "transport/cipher.hpp"

#include <array>
#include <cstring>

#include "base/check.hpp"

namespace farheap::transport {
namespace {

std::array<unsigned char, 12> make_nonce(std::uint64_t counter) {
  std::array<unsigned char, 12> nonce{};
  std::memcpy(nonce.data(), &counter, sizeof counter);
  return nonce;
}

}  // namespace

Cipher::Cipher(const ChannelKeys::Key& key) {
  start_openssl();
  context_.reset(EVP_CIPHER_CTX_new());
  if (!context_ ||
      EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr) != 1) {
    throw std::bad_alloc();
  }
}

void Cipher::seal(std::uint64_t counter, std::string_view plain, char* sealed) {
  EVP_CIPHER_CTX* context = context_.get();
  int count = 0;
  const bool done =
      EVP_EncryptInit_ex(context, nullptr, nullptr, nullptr, make_nonce(counter).data()) == 1 &&
      EVP_EncryptUpdate(context, as_unsigned(sealed), &count, as_unsigned(plain.data()),
                        static_cast<int>(plain.size())) == 1 &&
      EVP_EncryptFinal_ex(context, nullptr, &count) == 1 &&
      EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, sealed + plain.size()) == 1;
  FARHEAP_CHECK(done);
}

bool Cipher::open(std::uint64_t counter, std::span<char> sealed) {
  if (sealed.size() < kTagBytes) return false;
  EVP_CIPHER_CTX* context = context_.get();
  unsigned char* bytes = as_unsigned(sealed.data());
  const auto length = static_cast<int>(sealed.size() - kTagBytes);
  int count = 0;
  return EVP_DecryptInit_ex(context, nullptr, nullptr, nullptr, make_nonce(counter).data()) == 1 &&
         EVP_DecryptUpdate(context, bytes, &count, bytes, length) == 1 &&
         EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, bytes + length) == 1 &&
         EVP_DecryptFinal_ex(context, nullptr, &count) == 1;
}

}  // namespace farheap::transport
