// How a session tells a slow link from a silent server.
#include "client/server_links.hpp"

#include <gtest/gtest.h>

#include "base/units.hpp"
#include "client/upload_watch.hpp"

namespace farheap::client {
namespace {

using namespace std::chrono_literals;

class SlowUpload : public ::testing::Test, private SessionIo {
 protected:
  static constexpr protocol::ServerId kServer = 1;

  SlowUpload() {
    context_.now = Instant() + 1h;
    context_.record.shards = {{.members = {{kServer}}}};
    links_.follow_record();
    links_.connect();
    links_.on_frame(context_.last_link,
                    protocol::encode(protocol::DataReply{1, protocol::Welcome{}}));
    upload_ = {};
  }

  void write(std::size_t bytes) {
    const std::string records(bytes, 'x');
    links_.request(kServer, protocol::Write{{{.records = records}}}, [](const auto*) {});
  }

  /// Lets 25 ms pass, in which the server's host takes so many bytes.
  void take(std::size_t bytes) {
    bytes = std::min(bytes, upload_.left_bytes);
    upload_ = {upload_.taken_bytes + bytes, upload_.left_bytes - bytes};
    context_.now += 25ms;
    links_.connect();
  }

  bool is_given_up() const { return !links_.ready(kServer) || links_.unreachable(kServer); }

 private:
  void dial(LinkId /*link*/, const std::string& /*address*/) override {}
  void send(LinkId /*link*/, std::span<const transport::SharedBytes> parts) override {
    for (const transport::SharedBytes& part : parts) upload_.left_bytes += part.bytes.size();
  }
  std::uint64_t received_bytes(LinkId /*link*/) const override { return 0; }
  Upload upload(LinkId /*link*/) const override { return upload_; }
  void hang_up(LinkId /*link*/) override {}
  void publish(const RouteTable& /*routes*/) override {}
  void release() override {}

  Upload upload_;
  SessionContext context_{*this, 30s};
  CoordinatorLink coordinator_{context_, {"unused"}, [](const auto&...) {}};
  ServerLinks links_{context_, coordinator_};
};

TEST_F(SlowUpload, IsProgressForAsLongAsItsBytesAreTaken) {
  write(4 * kMiB);
  for (int step = 0; step < 800; ++step) {
    take(4 * kKiB);
    ASSERT_FALSE(is_given_up()) << step;
  }
  for (int step = 0; step < 20; ++step) take(0);
  EXPECT_TRUE(is_given_up());
}

TEST_F(SlowUpload, OfLaterRequestsDoesNotExcuseAStoppedServer) {
  for (int step = 0; step < 11; ++step) {
    write(2 * kKiB);
    take(step == 0 ? 4 * kKiB : kKiB);
  }
  EXPECT_TRUE(is_given_up());
}

/// One value on its way to two servers, whose hosts always take a little more of it.
class SlowSave : public ::testing::Test, private SessionIo {
 protected:
  SlowSave() {
    context_.now = Instant() + 1h;
    context_.record.shards = {{.epoch = 1, .members = {{1}, {2}}}};
    links_.follow_record();
    replicator_.follow_record();
    replicator_.start(0);
    WriteBatch batch(context_.record.heap, 1);
    batch.put(0, 7, "key", std::string(4 * kMiB, 'x'), 0);
    replicator_.write(std::move(batch), [](const auto&) {});
  }

  /// Lets half a second pass, and says whether its second half counted as progress.
  bool goes_on() {
    std::uint64_t before = 0;
    for (int step = 0; step < 20; ++step) {
      if (step == 10) before = watch_.progress();
      context_.now += 25ms;
      taken_bytes_ += kKiB;
      links_.connect();
      for (const auto& [link, id] : std::exchange(greetings_, {})) {
        links_.on_frame(link, protocol::encode(protocol::DataReply{id, protocol::Welcome{}}));
      }
      replicator_.advance();
      watch_.advance();
    }
    return watch_.progress() != before;
  }
  void reset_a_link() { links_.on_end(context_.last_link, {}); }

 private:
  void dial(LinkId link, const std::string& /*address*/) override {
    greetings_.emplace_back(link, links_.next_request_id() + 1);
  }
  void send(LinkId /*link*/, std::span<const transport::SharedBytes> /*parts*/) override {}
  std::uint64_t received_bytes(LinkId /*link*/) const override { return 0; }
  Upload upload(LinkId /*link*/) const override { return {taken_bytes_, kMiB}; }
  void hang_up(LinkId /*link*/) override {}
  void publish(const RouteTable& /*routes*/) override {}
  void release() override {}

  std::uint64_t taken_bytes_ = 0;
  /// Each with the ID of its request.
  std::vector<std::pair<LinkId, std::uint64_t>> greetings_;
  SessionContext context_{*this, 30s};
  CoordinatorLink coordinator_{context_, {"unused"}, [](const auto&...) {}};
  ServerLinks links_{context_, coordinator_};
  CreditBook credit_{context_, links_, coordinator_, [] {}};
  Replicator replicator_{context_, links_, credit_};
  UploadWatch watch_{context_, links_, replicator_};
};

TEST_F(SlowSave, IsProgressAfterAResetButNotAfterEndlessOnes) {
  EXPECT_TRUE(goes_on());
  reset_a_link();
  EXPECT_TRUE(goes_on());
  for (int resets = 0; resets < 10; ++resets) {
    reset_a_link();
    goes_on();
  }
  EXPECT_FALSE(goes_on());
}

}  // namespace
}  // namespace farheap::client
