// Addresses and key files as people write them.
#include <gmock/gmock.h>

#include "base/random_id.hpp"
#include "farheap/errors.hpp"
#include "transport/address.hpp"
#include "transport/credentials.hpp"
#include "transport/endpoint.hpp"

namespace farheap::transport {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(EndpointTest, ParsesAndPrints) {
  for (const char* text : {"127.0.0.1:7400", "[::1]:65535", "0.0.0.0:0"}) {
    EXPECT_EQ(Endpoint::parse(text).to_string(), text);
  }
  EXPECT_THAT(Address::parse_list("localhost:1, 127.0.0.1:2,"),
              testing::ElementsAre(testing::Property(&Address::text, "localhost:1"),
                                   testing::Property(&Address::text, "127.0.0.1:2")));
  EXPECT_EQ(Endpoint::parse("localhost:1"), Endpoint::loopback(1));
  EXPECT_TRUE(Endpoint::parse("[::]:1").is_wildcard());
  EXPECT_FALSE(Endpoint::loopback().is_wildcard());
}

TEST(EndpointTest, ABadAddressIsNamed) {
  for (const char* text : {"", "127.0.0.1", ":80", "127.0.0.1:", "127.0.0.1:65536", "127.0.0.1:8x",
                           "::1:80", "http://127.0.0.1:80"}) {
    EXPECT_THAT([&] { Address::parse_list(text); },
                ThrowsMessage<InvalidArgument>(HasSubstr(text)));
  }
}

TEST(CredentialsTest, EachTenantHasItsOwnKey) {
  const Credentials secret = Credentials::generate_pool_secret();
  const Credentials acme = secret.for_tenant("acme");
  EXPECT_EQ(acme.key, secret.for_tenant("acme").key);
  EXPECT_EQ(acme.key, acme.for_tenant("acme").key);
  EXPECT_NE(acme.key, secret.key);
  EXPECT_NE(acme.key, secret.for_tenant("acne").key);
  EXPECT_THROW(acme.for_tenant("other"), AccessDenied);
  for (const char* name : {"", "a b", "a:b", "a/b"})
    EXPECT_THROW(secret.for_tenant(name), InvalidArgument);
}

TEST(CredentialsTest, AKeyFileIsPrivateAndNeverReplaced) {
  const fs::path path = testing::TempDir() + "key-" + std::to_string(random_id());
  const Credentials secret = Credentials::generate_pool_secret();
  for (const Credentials& saved : {secret, secret.for_tenant("acme")}) {
    saved.save(path);
    EXPECT_THROW(Credentials::generate_pool_secret().save(path), InvalidArgument);
    EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
    EXPECT_EQ(Credentials::load(path).key, saved.key);
    EXPECT_EQ(Credentials::load(path).identity, saved.identity);
    fs::remove(path);
  }
  EXPECT_THAT([&] { Credentials::load(path); }, ThrowsMessage<InvalidArgument>(HasSubstr(path)));
}

TEST(CredentialsTest, ADamagedKeyIsRefusedWithoutQuotingIt) {
  const std::string text = Credentials::generate_pool_secret().to_text();
  EXPECT_THAT([&] { Credentials::parse(text.substr(0, text.size() - 2)); },
              ThrowsMessage<InvalidArgument>(testing::Not(HasSubstr(text.substr(20, 20)))));
}

}  // namespace
}  // namespace farheap::transport
