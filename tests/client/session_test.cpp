// The session over real sockets, against a pool of real processes. tests/sim forces the races.
#include <gmock/gmock.h>

#include <future>
#include <mutex>
#include <thread>

#include "base/units.hpp"
#include "client/heap_session.hpp"
#include "client/read_routes.hpp"
#include "client/write_batch.hpp"
#include "farheap/errors.hpp"
#include "support/pool_test.hpp"
#include "transport/credentials.hpp"
#include "transport/event_loop.hpp"

namespace farheap::client {
namespace {

using namespace std::chrono_literals;
using cluster::NodeKind;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr protocol::ContainerId kContainer = 7;

/// Makes a call, and returns or throws what it calls back with.
template <class Result, class Call>
Result wait_for(Call call) {
  const auto promise = std::make_shared<std::promise<Result>>();
  call([promise](std::exception_ptr error, auto... result) {
    if (error) {
      promise->set_exception(std::move(error));
    } else {
      promise->set_value(std::move(result)...);
    }
  });
  return promise->get_future().get();
}

std::string value_of(int number, std::size_t bytes) {
  std::string value = std::to_string(number);
  value.resize(bytes, static_cast<char>(number));
  return value;
}

class Session : public testing::PoolTest {
 protected:
  void TearDown() override {
    if (session_) close();
    loop_.stop();
    thread_.join();
    PoolTest::TearDown();
  }

  SessionOptions options() {
    return {.pool = pool().pool(),
            .key_file = pool().key_file(),
            .heap_name = "orders",
            .on_routes = [this](const ReadRoutes& routes) {
              const std::lock_guard lock(mutex_);
              routes_ = routes;
            }};
  }

  std::shared_ptr<HeapSession> open(SessionOptions chosen) {
    return wait_for<std::shared_ptr<HeapSession>>(
        [&](const auto& reply) { HeapSession::open(loop_, std::move(chosen), reply); });
  }
  void close() {
    wait_for<void>([&](const auto& done) { session_->close(done); });
    session_ = nullptr;
  }

  /// Saves keys `first` to `end`, each with a value of `bytes`.
  void put(int first, int end, std::size_t bytes) {
    WriteBatch batch(session_->heap_id(), session_->shard_count());
    const auto seed = protocol::container_seed(session_->heap_id(), kContainer);
    for (int number = first; number < end; ++number) {
      const std::string key = std::to_string(number);
      const auto shard = protocol::shard_of(protocol::key_hash(seed, key), session_->shard_count());
      const std::uint64_t cost = protocol::footprint(key.size(), bytes);
      if (!session_->try_charge(shard, cost)) {
        wait_for<void>([&](const auto& done) { session_->charge(shard, cost, done); });
      }
      batch.put(shard, kContainer, key, value_of(number, bytes), cost);
    }
    wait_for<void>([&](const auto& done) { session_->write(std::move(batch), done); });
  }

  std::optional<std::string> get(int number) {
    return wait_for<std::optional<std::string>>([&](const auto& reply) {
      session_->read(kContainer, std::to_string(number), 0, [reply](const auto& error, auto value) {
        reply(error, std::optional<std::string>(value));
      });
    });
  }

  /// Checks by scanning and counting that the heap holds just what `put(0, end, bytes)` saves.
  void expect_holds(int end, std::size_t bytes) {
    int listed = 0;
    for (protocol::ShardIndex shard = 0; shard < session_->shard_count(); ++shard) {
      for (std::optional<std::uint64_t> from = 0; from;) {
        const auto page = wait_for<ScanPage>(
            [&](const auto& reply) { session_->scan({kContainer, shard, *from}, reply); });
        for (const auto& [key, value] : page.objects) {
          ASSERT_EQ(value, value_of(std::stoi(std::string(key)), bytes));
          ++listed;
        }
        from = page.next_hash;
      }
    }
    EXPECT_EQ(listed, end);
    EXPECT_EQ(
        wait_for<std::uint64_t>([&](const auto& reply) { session_->count(kContainer, reply); }),
        end);
  }

  ReadRoutes routes() {
    const std::lock_guard lock(mutex_);
    return routes_;
  }

  transport::EventLoop loop_;
  std::thread thread_{[this] { loop_.run(); }};
  std::shared_ptr<HeapSession> session_;
  std::mutex mutex_;
  ReadRoutes routes_;
};

TEST_F(Session, WhatIsSavedIsThereForTheNextOwner) {
  session_ = open(options());
  for (const ShardRoute& route : routes().shards) EXPECT_EQ(route.count, 2);
  put(0, 20'000, 1000);
  EXPECT_EQ(session_->stats().pool_bytes / kMiB, 42);
  close();
  session_ = open(options());
  EXPECT_EQ(get(5), value_of(5, 1000));
  EXPECT_EQ(get(-1), std::nullopt);
  expect_holds(20'000, 1000);
}

TEST_F(Session, TheLargestObjectTravelsBothWays) {
  session_ = open(options());
  put(0, 1, protocol::kMaxValueBytes);
  EXPECT_TRUE(get(0) == value_of(0, protocol::kMaxValueBytes));
}

TEST_F(Session, ItOutlivesTwoServersAndACoordinator) {
  start_pool({.coordinators = 2, .servers = 4});
  session_ = open(options());
  for (int round = 0; round < 2; ++round) {
    put(round * 2000, (round * 2000) + 1000, 300);
    pool().restart(NodeKind::kCoordinator, round);
    pool().kill(NodeKind::kServer, round);
    put((round * 2000) + 1000, (round + 1) * 2000, 300);
    pool().wait_until_healthy();
  }
  expect_holds(4000, 300);
  EXPECT_EQ(routes().servers.size(), 2);
}

TEST_F(Session, ATakeoverFencesTheOwner) {
  session_ = open(options());
  SessionOptions rival = options();
  rival.on_routes = nullptr;
  EXPECT_THROW(open(rival), HeapInUse);
  rival.take_over = true;
  const auto successor = open(rival);
  EXPECT_THROW(put(0, 1, 10), Fenced);
  EXPECT_THROW(get(0), Fenced);
  EXPECT_THAT(routes().servers, ::testing::IsEmpty());

  wait_for<void>([&](const auto& done) { successor->destroy(done); });
  rival.create = false;
  EXPECT_THROW(open(rival), NotFound);
}

TEST_F(Session, AnOpenThatCannotSucceedSaysWhy) {
  SessionOptions wrong = options();
  wrong.pool = "";
  EXPECT_THAT([&] { open(wrong); }, ThrowsMessage<InvalidArgument>(HasSubstr("FARHEAP_POOL")));

  wrong = options();
  wrong.key_file = pool().folder() / "stranger.key";
  transport::Credentials::generate_pool_secret().for_tenant("default").save(wrong.key_file);
  EXPECT_THROW(open(wrong), AccessDenied);

  wrong = options();
  wrong.pool = pool().address(NodeKind::kServer, 0);
  wrong.timeout = 300ms;
  EXPECT_THAT([&] { open(wrong); }, ThrowsMessage<Error>(HasSubstr(wrong.pool)));

  wrong.pool = pool().pool();
  pool().pause(NodeKind::kCoordinator, 0);
  EXPECT_THAT([&] { open(wrong); }, ThrowsMessage<Unavailable>(HasSubstr(wrong.pool)));
}

TEST_F(Session, DoesNotSendAnAgentCallThatNobodyWaitsFor) {
  session_ = open(options());
  const auto abandoned = std::make_shared<std::atomic<bool>>(false);
  const auto call = [&] {
    wait_for<AgentPage>([&](const auto& reply) {
      session_->call_agent({.agent = "unknown", .abandoned = abandoned}, reply);
    });
  };
  EXPECT_THROW(call(), InvalidArgument);
  *abandoned = true;
  EXPECT_THROW(call(), Unavailable);
}

}  // namespace
}  // namespace farheap::client
