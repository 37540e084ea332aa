// What a node accepts when its file, or its memory of it, is behind.
#include "transport/keyring.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "cluster/scratch.hpp"

namespace farheap::transport {
namespace {

class KeyringTest : public ::testing::Test {
 protected:
  std::filesystem::path write(const PoolKeys& keys) const {
    std::filesystem::path file = folder_.path() / "secret";
    std::ofstream(file) << keys.to_text();
    return file;
  }

  const cluster::ScratchFolder folder_;
  const PoolKeys first_{Credentials::generate_pool_secret()};
  const PoolKeys last_ = first_.rotated({}).switched().retired({});
  Keyring keyring_{write(first_)};
};

TEST_F(KeyringTest, CatchesUpWithItsFileButNeverGoesBack) {
  for (const PoolKeys& keys : {last_, first_}) {
    write(keys);
    keyring_.catch_up_with_file();
    EXPECT_EQ(keyring_.in_use().fingerprint(), last_.in_use().fingerprint());
  }
}

TEST_F(KeyringTest, AcceptsNothingOnceItsOnlySecretIsRetired) {
  std::optional<Cut> cut;
  const auto user =
      keyring_.admit({.key = first_.in_use().fingerprint()}, [&](Cut why) { cut = why; });
  keyring_.hear(last_.describe());
  EXPECT_EQ(cut, Cut::kRetired);
  EXPECT_TRUE(keyring_.keys()->accepted("default").empty());
}

TEST_F(KeyringTest, TakesItsFileOnHearingOfThatVeryStep) {
  write(first_.rotated("other"));
  keyring_.hear(first_.rotated("default").describe());
  EXPECT_EQ(keyring_.answer("list").step, 0U);
  write(last_);
  keyring_.hear(last_.describe());
  EXPECT_EQ(keyring_.answer("list").fingerprint, last_.fingerprint());
}

}  // namespace
}  // namespace farheap::transport
