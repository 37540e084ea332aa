// The mark that spares a new secret its `pool init` must never stand for a second one.
#include "coordinator/io/first_start_mark.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "base/random_id.hpp"
#include "coordinator/state/roster.hpp"

namespace farheap::coordinator {
namespace {

namespace fs = std::filesystem;

class FirstStartMarkTest : public ::testing::Test {
 protected:
  void SetUp() override {
    fs::create_directory(folder);
    mark.write();
  }
  void TearDown() override { fs::remove_all(folder); }

  const fs::path folder = fs::temp_directory_path() / hex_id(random_id());
  const fs::path file = folder / "secret.first-start";
  const transport::Credentials secret = transport::Credentials::generate_pool_secret();
  const FirstStartMark mark{folder / "secret", secret};
};

TEST_F(FirstStartMarkTest, CountsOnce) {
  EXPECT_TRUE(mark.spend());
  EXPECT_FALSE(mark.spend());
}

TEST_F(FirstStartMarkTest, ACopyDoesNotCount) {
  fs::copy(file, folder / "copy.first-start");
  EXPECT_FALSE(FirstStartMark(folder / "copy", secret).spend());
}

TEST_F(FirstStartMarkTest, OneThatIsRestoredToItsOldInodeDoesNotCount) {
  fs::create_hard_link(file, folder / "backup");
  ASSERT_TRUE(mark.spend());
  std::this_thread::sleep_for(std::chrono::milliseconds(3100));
  fs::rename(folder / "backup", file);
  EXPECT_FALSE(mark.spend());
}

TEST_F(FirstStartMarkTest, DoesNotCountForAnotherSecret) {
  const auto other = transport::Credentials::generate_pool_secret();
  EXPECT_FALSE(FirstStartMark(folder / "secret", other).spend());
}

TEST_F(FirstStartMarkTest, DoesNotCountAfterAnInitWithACopyOfTheSecret) {
  FirstStartMark(folder / "copy", secret).revoke();
  EXPECT_FALSE(mark.spend());
}

TEST_F(FirstStartMarkTest, Lapses) {
  EXPECT_FALSE(mark.spend(std::chrono::system_clock::now() + FirstStartMark::kLifetime));
}

}  // namespace
}  // namespace farheap::coordinator
