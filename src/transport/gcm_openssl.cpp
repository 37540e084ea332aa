// Gcm through OpenSSL's EVP interface, which works on every processor.
#include "base/check.hpp"
#include "base/fork.hpp"
#include "farheap/errors.hpp"
#include "transport/gcm.hpp"
#include "transport/openssl.hpp"

namespace farheap::transport {
namespace {

class OpenSslGcm final : public Gcm {
 public:
  explicit OpenSslGcm(const Key& key) : context_(EVP_CIPHER_CTX_new()) {
    const Owned<EVP_CIPHER, EVP_CIPHER_free> cipher(
        EVP_CIPHER_fetch(library_context(), "AES-128-GCM", nullptr));
    if (!cipher) throw Error("OpenSSL offers no AES-128-GCM: check its configuration");
    if (!context_ ||
        EVP_EncryptInit_ex(context_.get(), cipher.get(), nullptr, key.data(), nullptr) != 1) {
      throw std::bad_alloc();
    }
  }

  void seal(const Nonce& nonce, std::string_view header, std::string_view input, char* output,
            char* tag) override {
    FARHEAP_CHECK(start(nonce, true) && update(header, nullptr) && update(input, output) &&
                  finish() &&
                  EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag) == 1);
  }

  bool open(const Nonce& nonce, std::string_view header, std::string_view input, char* output,
            const char* tag) override {
    return start(nonce, false) && update(header, nullptr) && update(input, output) &&
           EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagBytes,
                               const_cast<char*>(tag)) == 1 &&
           finish();
  }

 private:
  bool start(const Nonce& nonce, bool sealing) {
    return EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(),
                             sealing ? 1 : 0) == 1;
  }

  bool update(std::string_view input, char* output) {
    int count = 0;
    return input.empty() ||
           EVP_CipherUpdate(context_.get(), as_unsigned(output), &count, as_unsigned(input.data()),
                            static_cast<int>(input.size())) == 1;
  }

  bool finish() {
    int count = 0;
    return EVP_CipherFinal_ex(context_.get(), nullptr, &count) == 1;
  }

  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_;
};

}  // namespace

std::unique_ptr<Gcm> Gcm::from_openssl(const Key& key) {
  const NoFork no_fork;
  return std::make_unique<OpenSslGcm>(key);
}

}  // namespace farheap::transport
