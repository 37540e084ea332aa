// Whatever a program does with OpenSSL for itself, its heaps work, to the very end.
#include <openssl/conf.h>
#include <openssl/provider.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>

#include <array>
#include <cstdlib>
#include <string_view>

#include "farheap/farheap.hpp"
#include "support/pool_test.hpp"
#include "support/victim.hpp"

namespace farheap::testing {
namespace {

void dial_and_write() { Heap::open("own-openssl").root<HashMap<int, int>>("map").put(1, 2); }

// Handlers run in reverse order, so this one comes after any that OpenSSL adds for the hash.
const VictimRole kHashing("hashing", [](Progress& /*progress*/, std::uint64_t /*argument*/) {
  if (std::atexit(dial_and_write) != 0) std::abort();
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(digest.data(), 1, digest.data());
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

const VictimRole kChoosing("choosing", [](Progress& /*progress*/, std::uint64_t /*argument*/) {
  OSSL_PROVIDER_load(nullptr, "null");
  dial_and_write();
  std::_Exit(OSSL_PROVIDER_available(nullptr, "default"));
});

const VictimRole kLimited("limited", [](Progress& /*progress*/, std::uint64_t /*argument*/) {
  constexpr std::string_view kSettings =
      "openssl_conf = all\n[all]\nssl_conf = tls\n[tls]\nsystem_default = limits\n"
      "[limits]\nMaxProtocol = TLSv1.2\nProtocol = ALL,-TLSv1.3\nRecordPadding = 4096\n";
  CONF* settings = NCONF_new(nullptr);
  NCONF_load_bio(settings, BIO_new_mem_buf(kSettings.data(), kSettings.size()), nullptr);
  OPENSSL_init_ssl(0, nullptr);
  if (CONF_modules_load(settings, nullptr, 0) != 1) std::abort();
  dial_and_write();
  std::_Exit(0);
});

class OwnOpenSslTest : public PoolTest {
 protected:
  static void expect_write_from(const VictimRole& role) {
    EXPECT_EQ(Victim(role, 0).wait(), 0);
    EXPECT_EQ((Heap::open("own-openssl").root<HashMap<int, int>>("map").get(1)), 2);
  }
};

TEST_F(OwnOpenSslTest, AProgramThatUsedItFirstCanStillDialAsItExits) {
  expect_write_from(kHashing);
}

TEST_F(OwnOpenSslTest, TheDefaultContextMayHaveNoAlgorithms) { expect_write_from(kChoosing); }

TEST_F(OwnOpenSslTest, ItsSettingsMayStopAtAnOlderTls) { expect_write_from(kLimited); }

}  // namespace
}  // namespace farheap::testing
