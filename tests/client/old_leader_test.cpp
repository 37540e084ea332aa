// A program refuses a leader of release 0.5 or earlier, and a reader names one of 0.6.
#include <gmock/gmock.h>

#include "client/session_core.hpp"
#include "farheap/errors.hpp"

namespace farheap::client {
namespace {

using namespace std::chrono_literals;

class OldLeader : public ::testing::Test, protected SessionIo {
 protected:
  void dial(LinkId link, const std::string& /*address*/) override { links.push_back(link); }
  void send(LinkId /*link*/, std::span<const transport::SharedBytes> /*parts*/) override {}
  std::uint64_t received_bytes(LinkId /*link*/) const override { return 1; }
  Release peer_release(LinkId /*link*/) const override { return kRelease06; }
  void hang_up(LinkId /*link*/) override {}
  void publish(const RouteTable& /*routes*/) override {}
  void release() override {}

  std::vector<LinkId> links;
};

TEST_F(OldLeader, IsRefusedBeforeAnyServerIsGreeted) {
  std::exception_ptr error;
  SessionCore core(*this, {{"leader"}, {.name = "a", .token = 1}, 30s}, Instant() + 1h,
                   [&](const std::exception_ptr& failure) { error = failure; });
  core.advance();
  core.on_frame(links.at(0), protocol::encode_control(protocol::PeerIsTooOld{}));
  core.advance();
  ASSERT_TRUE(error);
  EXPECT_THAT([&] { std::rethrow_exception(error); },
              ::testing::ThrowsMessage<InvalidArgument>(::testing::HasSubstr("upgrade the pool")));
  EXPECT_EQ(links.size(), 1U);
}

TEST_F(OldLeader, IsNamedToAReaderThatItCannotServe) {
  for (const Duration timeout : {500ms, 30'000ms}) {
    std::exception_ptr error;
    Instant now = Instant() + 1h;
    SessionCore core(*this,
                     {.coordinators = {"leader"},
                      .open = {.name = "a", .token = 1},
                      .timeout = timeout,
                      .reads_other_than = 0},
                     now, [&](const std::exception_ptr& failure) { error = failure; });
    for (; !error; now += 50ms) {
      core.set_time(now);
      core.advance();
    }
    EXPECT_THAT(
        [&] { std::rethrow_exception(error); },
        ::testing::ThrowsMessage<Unavailable>(::testing::HasSubstr("leader is of release 0.6")));
  }
}

}  // namespace
}  // namespace farheap::client
