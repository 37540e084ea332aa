// The record layer against OpenSSL's own, and against bad records.
#include "transport/tls_records.hpp"

#include <openssl/err.h>

#include "link_fixture.hpp"
#include "raw_peer.hpp"

namespace farheap::transport {
namespace {

/// A client that is OpenSSL throughout, and a server of ours that changes its key often.
class OpenSslPeer : public testing::Test {
 protected:
  void shake_hands(std::optional<Release> stated) {
    release_ = stated;
    SSL_CTX_add_custom_ext(context_.get(), kReleaseExtension,
                           SSL_EXT_CLIENT_HELLO | SSL_EXT_TLS1_3_ENCRYPTED_EXTENSIONS,
                           state_release, nullptr, &release_, nullptr, nullptr);
    ssl_.reset(SSL_new(context_.get()));
    SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_app_data(ssl_.get(), &secret_);
    SSL_set_ciphersuites(ssl_.get(), "TLS_AES_128_GCM_SHA256");
    SSL_set_psk_use_session_callback(ssl_.get(), offer_key);
    const std::string protocols = char{kProtocolVersion.size()} + std::string(kProtocolVersion);
    SSL_set_alpn_protos(ssl_.get(), as_unsigned(protocols.data()), protocols.size());
    // The host may prefer another group, which costs a second hello.
    for (int flight = 0; flight < 3; ++flight) {
      SSL_connect(ssl_.get());
      if (first_error_ == 0) first_error_ = ERR_get_error();
      pass_to_server(kRecordBytes);
      pass_to_client();
    }
  }

  static int state_release(SSL* /*ssl*/, unsigned /*type*/, unsigned /*context*/,
                           const unsigned char** bytes, std::size_t* length, X509* /*certificate*/,
                           std::size_t /*chain_index*/, int* /*alert*/, void* data) {
    const auto& release = *static_cast<std::optional<Release>*>(data);
    if (!release) return 0;
    *bytes = reinterpret_cast<const unsigned char*>(&*release);
    *length = sizeof(Release);
    return 1;
  }

  static int offer_key(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** id,
                       std::size_t* length, SSL_SESSION** psk) {
    constexpr std::string_view kIdentity = ":test";
    *id = as_unsigned(kIdentity.data());
    *length = kIdentity.size();
    const auto key = static_cast<Credentials*>(SSL_get_app_data(ssl))->derive("tls");
    *psk = SSL_SESSION_new();
    SSL_SESSION_set1_master_key(*psk, key.data(), key.size());
    SSL_SESSION_set_cipher(*psk, SSL_CIPHER_find(ssl, as_unsigned("\x13\x01")));
    return SSL_SESSION_set_protocol_version(*psk, TLS1_3_VERSION);
  }

  std::string pass_to_server(std::size_t piece_bytes) {
    std::string text;
    std::string piece(piece_bytes, '\0');
    std::string plain(piece_bytes + kRecordBytes, '\0');
    for (std::size_t count = 0;
         BIO_read_ex(SSL_get_wbio(ssl_.get()), piece.data(), piece.size(), &count) == 1;) {
      text += server_.decrypt({piece.data(), count}, plain);
    }
    return text;
  }
  void pass_to_client() {
    const std::string sealed = std::exchange(server_.output(), {});
    BIO_write(SSL_get_rbio(ssl_.get()), sealed.data(), static_cast<int>(sealed.size()));
  }

  static constexpr int kRecordsPerKey = 300;
  Credentials secret_ = Credentials::generate_pool_secret();
  TlsSession server_{TlsSession::Role::kServer, secret_, kProtocolVersion, kRecordsPerKey};
  Owned<SSL_CTX, SSL_CTX_free> context_{SSL_CTX_new(TLS_client_method())};
  Owned<SSL, SSL_free> ssl_;
  std::optional<Release> release_;
  unsigned long first_error_ = 0;
};

TEST_F(OpenSslPeer, ThatStatesNoReleaseIsRefusedWithAnAlertThatItCanExplain) {
  shake_hands(std::nullopt);
  EXPECT_EQ(ERR_GET_REASON(first_error_), SSL_R_TLSV1_ALERT_NO_APPLICATION_PROTOCOL);
  EXPECT_FALSE(server_.is_established());
  ASSERT_TRUE(server_.failure());
  EXPECT_EQ(server_.failure()->kind, CloseReason::Kind::kWrongVersion);
  EXPECT_THAT(server_.failure()->message, testing::HasSubstr("upgrade it to 0.7.0 first"));
}

class OpenSslPeerTest : public OpenSslPeer {
 protected:
  void SetUp() override {
    shake_hands(kRelease07);
    ASSERT_FALSE(server_.failure()) << server_.failure()->message;
    ASSERT_TRUE(server_.is_established());
  }
};

TEST_F(OpenSslPeerTest, OpensOurRecordsAsTheKeysChange) {
  for (std::uint32_t record = 1; record <= 1000; ++record) {
    const std::string text = random_bytes(kRecordBytes >> (record % 15), record);
    seal_record(server_, text);
    // A record has a header, a type and a tag. Any more is the message that changes the key.
    EXPECT_EQ(server_.output().size() - text.size(),
              record % kRecordsPerKey == 0 ? RecordSealer::kMostAddedBytes : 5 + 1 + kTagBytes);
    pass_to_client();
    std::string received(text.size(), '\0');
    SSL_read(ssl_.get(), received.data(), static_cast<int>(received.size()));
    ASSERT_TRUE(received == text) << record;
  }
}

TEST_F(OpenSslPeerTest, IsUnderstoodHoweverItsRecordsAreCutPaddedAndKeyed) {
  for (std::uint32_t round = 1; round <= 400; ++round) {
    SSL_set_block_padding(ssl_.get(), round % 3 == 0 ? 256 : 0);
    if (round % 150 == 0) SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    const std::string text = random_bytes(std::size_t{round} * 211, round) + '\0';
    SSL_write(ssl_.get(), text.data(), static_cast<int>(text.size()));
    ASSERT_TRUE(pass_to_server(round < 30 ? round : round * 97) == text) << round;
  }
  SSL_shutdown(ssl_.get());
  pass_to_server(kRecordBytes);
  ASSERT_TRUE(server_.failure());
  EXPECT_EQ(server_.failure()->kind, CloseReason::Kind::kClosed);
}

class TlsRecordsTest : public testing::Test {
 protected:
  std::string seal(std::string_view text) {
    const auto whole = [&](std::size_t) { return text; };
    return {buffer_.data(), sealer_.seal(text.size(), whole, buffer_.data())};
  }
  /// The filler completes a record whose length has grown.
  std::string open_until_refused(const std::string& records) {
    RecordOpener opener(kSecret);
    char* const end = opener.open(records + std::string(kRecordBytes, '\0'), buffer_.data());
    EXPECT_EQ(opener.ending(), RecordOpener::Ending::kBadRecord);
    return {buffer_.data(), end};
  }

  static constexpr Sha256Digest kSecret{1, 2, 3};
  RecordSealer sealer_{kSecret, TlsSession::kRecordsPerKey};
  std::string buffer_ = std::string(3 * kRecordBytes, '\0');
  const std::string first_ = seal("first");
  const std::string second_ = seal("second");
  const std::string third_ = seal("third");
};

TEST_F(TlsRecordsTest, NothingIsOpenedFromAChangedBitOn) {
  for (std::size_t bit = 0; bit < 8 * second_.size(); ++bit) {
    std::string changed = second_;
    changed[bit / 8] = static_cast<char>(changed[bit / 8] ^ (1 << (bit % 8)));
    ASSERT_EQ(open_until_refused(first_ + changed + third_), "first") << bit;
  }
}

TEST_F(TlsRecordsTest, NoRecordCanBeRepeatedOrLeftOut) {
  EXPECT_EQ(open_until_refused(first_ + second_ + third_), "firstsecondthird");
  EXPECT_EQ(open_until_refused(first_ + first_ + second_), "first");
  EXPECT_EQ(open_until_refused(first_ + third_), "first");
}

TEST_F(TlsRecordsTest, AnAuthenticRecordMayBeEmptyButNeedsATypeAndALegalLength) {
  const auto is_taken = [&](const std::string& padded) {
    const std::size_t length = padded.size() + kTagBytes;
    const std::string header{23, 3, 3, static_cast<char>(length >> 8), static_cast<char>(length)};
    std::string sealed(length, '\0');
    TrafficKey key(kSecret);
    key.gcm().seal(key.take_nonce(), header, padded, sealed.data(), &sealed[padded.size()]);
    return open_until_refused(header + sealed + second_) == "second";
  };
  EXPECT_TRUE(is_taken("\x17"));
  EXPECT_TRUE(is_taken("\x17" + std::string(kRecordBytes, '\0')));
  EXPECT_FALSE(is_taken("\x17" + std::string(kRecordBytes + 1, '\0')));
  EXPECT_FALSE(is_taken(""));
  EXPECT_FALSE(is_taken(std::string(8, '\0')));
  EXPECT_FALSE(is_taken("\x15"));
  EXPECT_FALSE(is_taken("\x16"));
}

TEST_F(TlsRecordsTest, NothingIsOpenedAfterAnAlert) {
  const std::string alert(buffer_.data(), sealer_.seal_bad_record_alert(buffer_.data()));
  EXPECT_EQ(open_until_refused(first_ + second_ + third_ + alert + seal("late")),
            "firstsecondthird");
}

}  // namespace
}  // namespace farheap::transport
