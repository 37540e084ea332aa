// Each implementation of Gcm against OpenSSL's.
#include "transport/gcm.hpp"

#include <absl/strings/escaping.h>

#include <cstring>
#include <vector>

#include "link_fixture.hpp"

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
  for (const auto& gcm :
       {Gcm::make(kGcmKey), Gcm::from_openssl(kGcmKey), Gcm::from_vaes256(kGcmKey)}) {
    if (!gcm) continue;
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

// Test case 4 of McGrew and Viega, "The Galois/Counter Mode of Operation".
TEST(GcmTest, MatchesThePublishedVector) {
  const auto bytes = [](const char* hex) { return absl::HexStringToBytes(hex); };
  Gcm::Key key{};
  Gcm::Nonce nonce{};
  std::memcpy(key.data(), bytes("feffe9928665731c6d6a8f9467308308").data(), key.size());
  std::memcpy(nonce.data(), bytes("cafebabefacedbaddecaf888").data(), nonce.size());
  const std::string header = bytes("feedfacedeadbeeffeedfacedeadbeefabaddad2");
  const std::string plain = bytes(
      "d9313225f88406e5a55909c5aff5269a86a7a9531534f7da2e4c303d8a318a72"
      "1c3c0c95956809532fcf0e2449a6b525b16aedf5aa0de657ba637b39");
  const std::string expected = bytes(
      "42831ec2217774244b7221b784d0d49ce3aa212f2c02a4e035c17e2329aca12e"
      "21d514b25466931c7d8f6a5aac84aa051ba30b396a0aac973d58e091"
      "5bc94fbc3221a5db94fae95ae7121a47");
  for (const auto& gcm : {Gcm::make(key), Gcm::from_openssl(key), Gcm::from_vaes256(key)}) {
    if (!gcm) continue;
    std::string sealed(expected.size(), '\0');
    gcm->seal(nonce, header, plain, sealed.data(), &sealed[plain.size()]);
    EXPECT_EQ(sealed, expected);
  }
}

class FastGcmTest : public testing::TestWithParam<std::unique_ptr<Gcm> (*)(const Gcm::Key&)> {
 protected:
  void SetUp() override {
    if (!GetParam()(kGcmKey)) GTEST_SKIP() << "this build or processor lacks it";
  }
};

// ipsec-mb takes another path for nearly every count of blocks up to 96.
TEST_P(FastGcmTest, AgreesWithOpenSslAtEveryLengthAndAlignment) {
  const auto fast = GetParam()(kGcmKey);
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

TEST_P(FastGcmTest, AgreesWithOpenSslInPlaceForAnyKeyNonceAndHeader) {
  const std::string bytes = random_bytes(20'000);
  for (std::size_t trial = 0; trial < 3000; ++trial) {
    Gcm::Key key{};
    Gcm::Nonce nonce{};
    std::memcpy(key.data(), &bytes[trial], key.size());
    std::memcpy(nonce.data(), &bytes[5000 + trial], nonce.size());
    const std::string header = bytes.substr(9000, trial % 601);
    // They have no byte to spare, so that a sanitizer sees any access beyond them.
    std::vector<char> text(&bytes[trial], &bytes[trial] + (trial * 7 % 1103));
    std::vector<char> expected(text.size());
    std::array<char, kTagBytes> tag{};
    std::array<char, kTagBytes> expected_tag{};
    const std::string_view input(text.data(), text.size());
    Gcm::from_openssl(key)->seal(nonce, header, input, expected.data(), expected_tag.data());
    GetParam()(key)->seal(nonce, header, input, text.data(), tag.data());
    ASSERT_TRUE(text == expected && tag == expected_tag) << trial;
  }
}

INSTANTIATE_TEST_SUITE_P(Each, FastGcmTest, testing::Values(Gcm::from_ipsec_mb, Gcm::from_vaes256),
                         [](const auto& each) { return each.index == 0 ? "IpsecMb" : "Vaes256"; });

}  // namespace
}  // namespace farheap::transport
