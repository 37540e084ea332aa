// Finding many keys at once, and writes that rely on what was found before the table changed.
#include "server/store/lookup.hpp"

#include <vector>

#include "server/store_fixture.hpp"

namespace farheap::server {
namespace {

class LookupTest : public testing::Test {
 protected:
  void add_keys(std::size_t count) {
    for (; count > 0; --count) stored_.put(std::to_string(keys_++), "old");
  }
  void look_up_all() {
    for (std::size_t key = 0; key < keys_; ++key) {
      lookups_.push_back({&table(), table().hash_of(std::to_string(key)), kCacheLineBytes});
    }
    look_up(lookups_, LookupFor::kReplacing);
    stored_.store.lane(1).enter();
  }
  void expect_overwrites_to_count() {
    for (std::size_t i = 0; i < lookups_.size(); ++i) {
      const std::string key = std::to_string(i);
      table().merge(stored_.store.lane(1), {.hash = lookups_[i].hash,
                                            .key = key,
                                            .value = "new",
                                            .version = {1, ++stored_.number},
                                            .lookup = &lookups_[i]});
      ASSERT_EQ(stored_.get(key), "new") << key;
    }
    EXPECT_EQ(table().live_count(), keys_);
  }
  Table& table() const { return *stored_.table; }

  TestTable stored_{2};
  std::size_t keys_ = 0;
  std::vector<Lookup> lookups_;
};

TEST_F(LookupTest, FindsNearlyEveryKeyWhereTheIndexHasOneLevelOrTwo) {
  add_keys(48'000);
  look_up_all();
  std::size_t found = 0;
  for (std::size_t key = 0; key < keys_; ++key) {
    found += lookups_[key].object == table().find(lookups_[key].hash, std::to_string(key)) ? 1 : 0;
  }
  EXPECT_GT(found, keys_ * 99 / 100);
}

TEST_F(LookupTest, AWriteIsNotLostInALeafThatHasBeenRebuilt) {
  add_keys(50);
  look_up_all();
  add_keys(500);
  expect_overwrites_to_count();
}

TEST_F(LookupTest, AWriteDoesNotTakeAnEntryThatItsKeyHasLeft) {
  add_keys(50);
  look_up_all();
  for (int key = 0; key < 6; ++key) stored_.erase(std::to_string(key));
  add_keys(3);
  expect_overwrites_to_count();
}

TEST_F(LookupTest, ANewKeyIsNotLostInALeafThatHasShrunk) {
  add_keys(40);
  keys_ += 10;
  look_up_all();
  for (int key = 0; key < 40; ++key) stored_.erase(std::to_string(key));
  expect_overwrites_to_count();
}

// Each run's lookups are stale by the time of its later writes, which repeat keys and fill leaves.
TEST_F(LookupTest, NewKeysAreEachInsertedOnceAsTheirLeavesGrowAndSplit) {
  constexpr std::size_t kKeysInARun = 40;
  for (; keys_ < 20'000; keys_ += kKeysInARun) {
    const auto key_of = [&](std::size_t i) { return std::to_string(keys_ + (i % kKeysInARun)); };
    lookups_.clear();
    for (std::size_t i = 0; i < 2 * kKeysInARun; ++i) {
      lookups_.push_back({&table(), table().hash_of(key_of(i)), kCacheLineBytes});
    }
    look_up(lookups_, LookupFor::kReplacing);
    for (std::size_t i = 0; i < lookups_.size(); ++i) {
      table().merge(stored_.lane(), {.hash = lookups_[i].hash,
                                     .key = key_of(i),
                                     .value = i < kKeysInARun ? "old" : "new",
                                     .version = {1, ++stored_.number},
                                     .lookup = &lookups_[i]});
    }
    stored_.erase(key_of(0));
  }
  EXPECT_EQ(table().live_count(), keys_ - (keys_ / kKeysInARun));
  for (std::size_t key = 0; key < keys_; ++key) {
    ASSERT_EQ(stored_.get(std::to_string(key)).value_or(""), key % kKeysInARun != 0 ? "new" : "");
  }
}

}  // namespace
}  // namespace farheap::server
