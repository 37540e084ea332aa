// The two libraries behind Gcm against each other.
#include "transport/gcm.hpp"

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

}  // namespace
}  // namespace farheap::transport
