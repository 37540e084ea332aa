// How a session tells a slow link from a silent server.
#include "client/server_links.hpp"

#include <gtest/gtest.h>

#include "base/units.hpp"
#include "client/shard_requests.hpp"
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

/// A read of a long value from two servers, which send at rates of the test's choice.
class SlowRead : public ::testing::Test, private SessionIo {
 protected:
  static constexpr std::uint64_t kValueBytes = 8 * kMiB;
  static constexpr int kStepsPerS = 40;

  struct Sender {
    std::uint64_t bytes_per_s = 0;
    LinkId link = 0;
    std::optional<std::uint64_t> greeting;
    std::optional<std::uint64_t> read;
    std::uint64_t sent_bytes = 0;
  };

  Duration time_read(std::uint64_t preferred_bytes_per_s, std::uint64_t other_bytes_per_s) {
    senders_ = {{"1", {preferred_bytes_per_s}}, {"2", {other_bytes_per_s}}};
    const Instant start = context_.now = Instant() + 1h;
    context_.record.shards = {{.epoch = 1, .members = {{1}, {2}}}};
    context_.record.servers = {{1, "1"}, {2, "2"}};
    links_.follow_record();
    replicator_.follow_record();
    replicator_.start(0);
    bool is_answered = false;
    requests_.submit({.body = protocol::Read{},
                      .deadline = Instant::max(),
                      .on_answer = [&](const auto&...) { return is_answered = true; }});
    while (!is_answered && context_.now < start + 30s) step();
    return context_.now - start;
  }

  int slow_reports = 0;
  std::uint64_t all_sent_bytes = 0;

 private:
  void step() {
    context_.now += Duration(1s) / kStepsPerS;
    for (auto& [address, sender] : senders_) {
      if (const auto id = std::exchange(sender.greeting, {}))
        links_.on_frame(sender.link,
                        protocol::encode(protocol::DataReply{*id, protocol::Welcome{}}));
      if (!sender.read) continue;
      sender.sent_bytes += sender.bytes_per_s / kStepsPerS;
      all_sent_bytes += sender.bytes_per_s / kStepsPerS;
      if (sender.sent_bytes < kValueBytes) continue;
      const std::string value(kValueBytes, 'v');
      const protocol::DataReply reply{*std::exchange(sender.read, {}),
                                      protocol::ReadResult{{{.value = value}}}};
      links_.on_frame(sender.link, protocol::encode(reply));
    }
    links_.connect();
    requests_.advance();
    links_.watch();
    coordinator_.advance();
  }

  void dial(LinkId link, const std::string& address) override {
    if (senders_.contains(address)) senders_[address] = {senders_[address].bytes_per_s, link};
  }
  void send(LinkId link, std::span<const transport::SharedBytes> parts) override {
    for (auto& [address, sender] : senders_) {
      if (sender.link != link) continue;
      const auto request = protocol::decode<protocol::DataRequest>(parts.front().bytes).value();
      (std::holds_alternative<protocol::Hello>(request.body) ? sender.greeting : sender.read) =
          request.id;
      return;
    }
    ++slow_reports;  // The coordinator is told nothing else.
  }
  std::uint64_t received_bytes(LinkId link) const override {
    for (const auto& [address, sender] : senders_) {
      if (sender.link == link) return sender.sent_bytes;
    }
    return 0;
  }
  void hang_up(LinkId /*link*/) override {}
  void publish(const RouteTable& /*routes*/) override {}
  void release() override {}

  std::map<std::string, Sender> senders_;
  SessionContext context_{*this, 30s};
  CoordinatorLink coordinator_{context_, {"coordinator"}, [](const auto&...) {}};
  ServerLinks links_{context_, coordinator_};
  CreditBook credit_{context_, links_, coordinator_, [] {}};
  Replicator replicator_{context_, links_, credit_};
  ShardRequests requests_{context_, links_, replicator_};
};

TEST_F(SlowRead, FromOneServerIsOvertakenAndReported) {
  EXPECT_LT(time_read(kMiB, 100 * kMiB), 2s);
  EXPECT_EQ(slow_reports, 1);
}

TEST_F(SlowRead, FromEveryServerBlamesNoneAndIsNotSentTwice) {
  EXPECT_LT(time_read(kMiB, kMiB), 9s);
  EXPECT_EQ(slow_reports, 0);
  EXPECT_LT(all_sent_bytes, kValueBytes + (2 * kMiB));
}

}  // namespace
}  // namespace farheap::client
