// The two libraries behind Gcm against each other, and the provider that puts it under TLS.
#include "transport/gcm.hpp"

#include <openssl/provider.h>

#include "link_fixture.hpp"
#include "transport/gcm_provider.hpp"
#include "transport/openssl.hpp"
#include "transport/tls_session.hpp"

namespace farheap::transport {
namespace {

constexpr Gcm::Key kGcmKey{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16};
constexpr Gcm::Nonce kGcmNonce{21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31, 32};
constexpr std::string_view kGcmHeader = "\x17\x03\x03\x01\x02";

std::string seal_with(Gcm& gcm, std::string_view header, std::string_view plain) {
  std::string sealed(plain.size() + kTagBytes, '\0');
  gcm.seal(kGcmNonce, header, plain, sealed.data(), sealed.data() + plain.size());
  return sealed;
}

std::optional<std::string> open_with(Gcm& gcm, std::string_view header, std::string sealed) {
  const std::string_view text(sealed.data(), sealed.size() - kTagBytes);
  if (!gcm.open(kGcmNonce, header, text, sealed.data(), sealed.data() + text.size())) return {};
  return std::string(text);
}

TEST(GcmTest, RefusesAChangeToAnyBit) {
  for (const auto& gcm : {Gcm::make(kGcmKey), Gcm::from_openssl(kGcmKey)}) {
    const std::string plain = random_bytes(300);
    const std::string whole = std::string(kGcmHeader) + seal_with(*gcm, kGcmHeader, plain);
    for (std::size_t bit = 0; bit < 8 * whole.size(); ++bit) {
      std::string changed = whole;
      changed[bit / 8] = static_cast<char>(changed[bit / 8] ^ (1 << (bit % 8)));
      ASSERT_FALSE(open_with(*gcm, changed.substr(0, 5), changed.substr(5))) << bit;
    }
    EXPECT_EQ(open_with(*gcm, kGcmHeader, whole.substr(5)), plain);
  }
}

class IpsecMbTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!Gcm::has_ipsec_mb()) GTEST_SKIP() << "this build or processor has no ipsec-mb";
  }
};

// Its code takes another path for nearly every count of blocks up to 96.
TEST_F(IpsecMbTest, AgreesWithOpenSslAtEveryLengthAndAlignment) {
  const auto fast = Gcm::from_ipsec_mb(kGcmKey);
  const auto reference = Gcm::from_openssl(kGcmKey);
  const std::string bytes = random_bytes(70'000);
  for (std::size_t size = 0; size < 66'000; size += size < 5000 ? 1 : 251) {
    const std::string_view plain = std::string_view(bytes).substr(size % 67, size);
    for (const std::string_view header : {std::string_view(), kGcmHeader}) {
      const std::string sealed = seal_with(*reference, header, plain);
      ASSERT_TRUE(seal_with(*fast, header, plain) == sealed) << size;
      ASSERT_TRUE(open_with(*fast, header, sealed) == plain) << size;
    }
  }
}

/// Drives the provider through EVP, in the order that OpenSSL's TLS does.
class GcmProviderTest : public IpsecMbTest {
 protected:
  bool start(bool sealing) {
    return EVP_CipherInit_ex(context_.get(), cipher_.get(), nullptr, kGcmKey.data(),
                             kGcmNonce.data(), sealing ? 1 : 0) == 1;
  }
  bool add_header() {
    return EVP_CipherUpdate(context_.get(), nullptr, &count_, as_unsigned(kGcmHeader.data()),
                            kGcmHeader.size()) == 1;
  }
  bool add_text() {
    unsigned char* bytes = as_unsigned(message_.data());
    return EVP_CipherUpdate(context_.get(), bytes, &count_, bytes, kTextBytes) == 1;
  }
  bool finish() { return EVP_CipherFinal_ex(context_.get(), nullptr, &count_) == 1; }
  bool move_tag(int command, int bytes = kTagBytes) {
    return EVP_CIPHER_CTX_ctrl(context_.get(), command, bytes, &message_[kTextBytes]) == 1;
  }
  bool seal() {
    return start(true) && add_header() && add_text() && finish() && move_tag(EVP_CTRL_AEAD_GET_TAG);
  }
  bool open() {
    return start(false) && move_tag(EVP_CTRL_AEAD_SET_TAG) && add_header() && add_text() &&
           finish();
  }

  static constexpr int kTextBytes = 1000;
  const std::string plain_ = random_bytes(kTextBytes);
  std::string message_ = plain_ + std::string(kTagBytes, '\0');
  Owned<EVP_CIPHER, EVP_CIPHER_free> cipher_{
      EVP_CIPHER_fetch(library_context(), "AES-128-GCM", kPreferGcmProvider)};
  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
  int count_ = 0;
};

TEST_F(GcmProviderTest, IsChosenOnlyInItsOwnContext) {
  EXPECT_STREQ(OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher_.get())), "farheap");
  EXPECT_EQ(OSSL_PROVIDER_available(nullptr, "farheap"), 0);
}

TEST_F(GcmProviderTest, SealsAsOpenSslDoesAndOpensAgain) {
  ASSERT_TRUE(seal());
  EXPECT_TRUE(message_ == seal_with(*Gcm::from_openssl(kGcmKey), kGcmHeader, plain_));
  EXPECT_TRUE(open() && message_.starts_with(plain_));
}

TEST_F(GcmProviderTest, RefusesAWrongShortOrMissingTag) {
  ASSERT_TRUE(seal());
  const std::string sealed = message_;
  EXPECT_FALSE(start(false) && move_tag(EVP_CTRL_AEAD_SET_TAG, 8));
  EXPECT_FALSE(start(false) && add_header() && add_text());
  EXPECT_FALSE(finish());
  EXPECT_FALSE(start(false) && move_tag(EVP_CTRL_AEAD_SET_TAG) && add_header() && finish());
  message_ = sealed;
  ++message_.back();
  EXPECT_FALSE(open());
  EXPECT_FALSE(finish());
}

TEST_F(GcmProviderTest, NeverSealsTwoTextsUnderOneNonce) {
  ASSERT_TRUE(seal());
  EXPECT_FALSE(add_text());
  EXPECT_FALSE(add_header());
  EXPECT_FALSE(add_text());
}

TEST(TlsKeyUpdateTest, RecordsKeepArrivingAsTheKeysChange) {
  const Credentials secret = Credentials::generate_pool_secret();
  TlsSession client(TlsSession::Role::kClient, secret, kProtocolVersion, 3);
  TlsSession server(TlsSession::Role::kServer, secret, kProtocolVersion, 3);
  std::string plain(3 * TlsSession::kRecordBytes, '\0');
  const auto pass = [&](TlsSession& from, TlsSession& to) {
    return to.decrypt(std::exchange(from.output(), {}), plain);
  };
  pass(server, client);
  pass(client, server);
  pass(server, client);
  pass(client, server);
  ASSERT_TRUE(client.is_established() && server.is_established());

  for (int record = 1; record <= 10; ++record) {
    const std::string text = random_bytes(TlsSession::kRecordBytes);
    for (const auto& [from, to] : {std::pair(&client, &server), std::pair(&server, &client)}) {
      from->encrypt(text, from->output());
      // A record has a header, a type and a tag. Any more is the message that changes the key.
      EXPECT_EQ(from->output().size() > 5 + text.size() + 1 + kTagBytes, record % 3 == 0);
      ASSERT_TRUE(pass(*from, *to) == text) << record;
    }
  }
}

}  // namespace
}  // namespace farheap::transport
