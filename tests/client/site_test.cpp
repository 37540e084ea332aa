// What one machine can tell of the end of an owner that ran there.
#include "client/site.hpp"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <string>

#include "base/random_id.hpp"
#include "cluster/scratch.hpp"

namespace farheap::client {
namespace {

struct MadeUpMachine {
  std::string boot = "first";
  std::string id = "id";
  std::string host = "host";
  std::string card = "02:00:00:00:00:01";
  std::string host_names = "uts:[4026531838]";
  std::string network = "net:[1]";

  Site site() const {
    const cluster::ScratchFolder root;
    const auto place = [&](const std::string& name) {
      std::filesystem::create_directories((root.path() / name).parent_path());
      return root.path() / name;
    };
    std::ofstream(place("proc/sys/kernel/random/boot_id")) << boot;
    std::ofstream(place("proc/sys/kernel/hostname")) << host;
    std::ofstream(place("etc/machine-id")) << id;
    std::ofstream(place("sys/class/net/eth0/address")) << card;
    if (!card.empty()) std::ofstream(place("sys/class/net/eth0/device")) << "";
    std::ofstream(place("sys/class/net/veth0/address")) << random_id();
    std::filesystem::create_symlink(host_names, place("proc/thread-self/ns/uts"));
    std::filesystem::create_symlink(network, place("proc/thread-self/ns/net"));
    return Site::parse(Site::here(root.path()).text());
  }
  bool sees_end_on(const MadeUpMachine& owners) const {
    return site().has_seen_end(owners.site(), random_id());
  }
};

TEST(Site, ShowsASessionUntilItsPresenceEnds) {
  const std::uint64_t token = random_id();
  Presence presence(token);
  const Site site = presence.site();
  EXPECT_FALSE(Site::here().has_seen_end(site, token));
  presence = {};
  EXPECT_TRUE(Site::here().has_seen_end(site, token));
}

TEST(Site, ShowsThatAllOfAnEarlierBootHasEnded) {
  EXPECT_TRUE(MadeUpMachine{.boot = "second"}.sees_end_on({}));
}

TEST(Site, ShowsNothingOfAnotherMachineThoughItIsFromTheSameImage) {
  EXPECT_FALSE((MadeUpMachine{.boot = "second", .id = "other"}.sees_end_on({})));
  EXPECT_FALSE((MadeUpMachine{.boot = "second", .host = "other"}.sees_end_on({})));
  EXPECT_FALSE((MadeUpMachine{.boot = "second", .card = "other"}.sees_end_on({})));
  EXPECT_FALSE((MadeUpMachine{.boot = "second", .id = ""}.sees_end_on({.id = ""})));
  EXPECT_FALSE((MadeUpMachine{.boot = "second", .card = ""}.sees_end_on({.card = ""})));
}

TEST(Site, ShowsNothingOfAnotherCopyOfARunningMachine) {
  EXPECT_FALSE(MadeUpMachine{.host = "other"}.sees_end_on({}));
  EXPECT_FALSE(MadeUpMachine{.card = "other"}.sees_end_on({}));
}

TEST(Site, ShowsNothingOfAnotherContainer) {
  EXPECT_TRUE(MadeUpMachine{}.sees_end_on({}));
  EXPECT_FALSE(MadeUpMachine{.network = "net:[2]"}.sees_end_on({}));
  const MadeUpMachine moved{.boot = "second", .host_names = "uts:[5]"};
  EXPECT_FALSE(moved.sees_end_on({.host_names = "uts:[5]"}));
}

TEST(Site, ShowsNothingOfAnOwnerThatGaveNone) {
  for (const char* text : {"", "1.2", "x.y.z"})
    EXPECT_FALSE(Site::here().has_seen_end(Site::parse(text), random_id()));
}

}  // namespace
}  // namespace farheap::client
