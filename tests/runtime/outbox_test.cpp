// The outbox against a model pool that saves each shard's runs at a pace of its own.
#include "runtime/write_back/outbox.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>
#include <thread>

#include "base/pause_point.hpp"
#include "base/units.hpp"
#include "protocol/checksum.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kModelShards = 4;
constexpr std::uint64_t kModelKeys = 48;

/// A value is the number of the write that made it, and then padding.
std::uint64_t write_number_in(std::string_view value) {
  return protocol::load<std::uint64_t>(value.data());
}

class OutboxTest : public ::testing::Test {
 protected:
  struct SentRun {
    std::string records;
    std::function<void(protocol::ShardIndex)> on_saved;
  };
  struct Object {
    Entry* entry = nullptr;
    std::uint64_t hash = 0;
    /// The newest write that has been sent, which a crash might keep, and the newest that is saved.
    std::uint64_t sent = 0;
    std::uint64_t saved = 0;
  };

  OutboxTest() {
    for (std::uint64_t key = 0; key < kModelKeys; ++key) {
      const std::string_view name(reinterpret_cast<const char*>(&key), sizeof key);
      const std::size_t bytes = key % 12 == 0 ? 20'000 : 8 + (key * 16);
      Entry* entry = store.log.try_allocate(Queue::kProbation, Urgency::kNormal, 0, 1, name, bytes);
      std::fill_n(entry->value_data(), bytes, '\0');
      entry->change_locked(0, State::kWriter);
      objects.push_back({entry, protocol::key_hash(7, name)});
    }
  }

  static protocol::ShardIndex shard_of(const Object& object) {
    return protocol::shard_of(object.hash, kModelShards);
  }
  bool is_saved(const Object& object) const {
    return outbox.is_saved(object.entry->ticket, object.hash);
  }

  std::uint64_t write(Object& object, bool makes_dirty) {
    const std::uint64_t number = ++last_write;
    protocol::store(object.entry->value_data(), number);
    if (makes_dirty) {
      object.entry->state |= State::kDirty;
      store.dirty.set(*object.entry);
    }
    return number;
  }
  void save(Object& object, Order order) {
    Outbox::Copy copy{{object.entry, object.hash}, &source};
    if (order == Order::kFirst) return outbox.save_first(copy);
    outbox.save({&copy, 1}, Saver::kEviction, true);
  }
  bool write_and_save_together(std::span<Object> some,
                               Outbox::IfStuck if_stuck = Outbox::IfStuck::kWait) {
    std::vector<Outbox::Copy> copies;
    for (Object& object : some) {
      write(object, true);
      copies.push_back({{object.entry, object.hash}, &source});
    }
    return outbox.save(copies, Saver::kEviction, true, if_stuck);
  }

  template <class Visit>
  void for_each_record(std::string_view records, Visit visit) {
    for (protocol::WriteRecord record; record.decode_from(records);) {
      Object& object = objects.at(protocol::load<std::uint64_t>(record.key.data()));
      EXPECT_EQ(record.checksum, protocol::object_checksum(object.hash, record.value));
      visit(object, write_number_in(record.value));
    }
    EXPECT_EQ(records, "");
  }
  void receive(client::WriteBatch batch) {
    for (const client::RecordRun& run : batch.take_runs()) {
      SentRun& sent = in_flight.at(run.shard).emplace_back(SentRun{{}, batch.on_run_saved});
      for (const transport::SharedBytes& piece : run.pieces) sent.records += piece.bytes;
      for_each_record(sent.records, [&](Object& object, std::uint64_t number) {
        EXPECT_EQ(shard_of(object), run.shard);
        EXPECT_GE(number, object.sent) << "an older copy followed a newer one";
        object.sent = number;
        on_sent(number);
      });
    }
  }
  void acknowledge(protocol::ShardIndex shard) {
    if (in_flight[shard].empty()) return;
    const SentRun run = std::move(in_flight[shard].front());
    in_flight[shard].pop_front();
    for_each_record(run.records,
                    [](Object& object, std::uint64_t number) { object.saved = number; });
    run.on_saved(shard);
  }
  void pump_and_acknowledge() {
    outbox.pump(now += 100us);
    for (protocol::ShardIndex shard = 0; shard < kModelShards; ++shard) acknowledge(shard);
  }
  void drain() {
    const Ticket ticket = outbox.seal();
    for (int turn = 0; turn < 1'000'000 && !outbox.is_saved(ticket); ++turn) pump_and_acknowledge();
    ASSERT_TRUE(outbox.is_saved(ticket));
    for (const Object& object : objects) {
      if (object.entry->has(State::kDirty)) continue;
      ASSERT_EQ(object.saved, write_number_in(object.entry->value()));
    }
    ASSERT_TRUE(room.is_empty());
  }

  Store store{8 * kMiB, [] {}};
  WriteBackRoom room{store.arena};
  Outbox outbox{kModelShards,
                store.dirty,
                room,
                {.write = [this](client::WriteBatch batch,
                                 const client::Done&) { receive(std::move(batch)); },
                 .wake = [](bool) {},
                 .before_copying = [](auto) {},
                 .may_send = [](Ticket) { return true; }}};
  Outbox::Source source{1};
  std::vector<Object> objects;
  std::array<std::deque<SentRun>, kModelShards> in_flight;
  std::atomic<std::uint64_t> last_write{0};
  Instant now = Clock::now();
  std::function<void(std::uint64_t)> on_sent = [](std::uint64_t) {};
};

// Whatever has been sent may survive a crash, and only what is saved is sure to.
TEST_F(OutboxTest, NoCrashKeepsAWriteAndLosesAFirstCopyThatItMayReferTo) {
  struct FirstCopy {
    const Object* object;
    std::uint64_t number;
  };
  std::vector<FirstCopy> first_copies;
  // For each ordinary write, how many first copies came before it.
  std::map<std::uint64_t, std::size_t> may_refer_to;
  std::size_t known_saved = 0;
  on_sent = [&](std::uint64_t number) {
    for (; known_saved < may_refer_to[number]; ++known_saved) {
      const FirstCopy& first = first_copies[known_saved];
      EXPECT_GE(first.object->saved, first.number) << "write " << number << " was sent too soon";
    }
  };
  for (std::uint64_t seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const std::uint64_t kinds = 8 + (seed % 8);  // So that the pool keeps up more or less well.
    for (int step = 0; step < 500; ++step) {
      Object& object = objects[random() % kModelKeys];
      const bool is_dirty = object.entry->has(State::kDirty);
      switch (random() % kinds) {
        case 0:
          may_refer_to[write(object, true)] = first_copies.size();
          break;
        case 1:
          if (!is_dirty) first_copies.push_back({&object, write(object, false)});
          save(object, Order::kFirst);
          break;
        case 2:
        case 3:
          save(object, Order::kOrdinary);
          break;
        case 4:
          if (random() % 8 == 0) outbox.seal();
          break;
        case 5:
        case 6:
          outbox.pump(now += 300us);
          break;
        default:
          acknowledge(random() % kModelShards);
      }
      if (!object.entry->has(State::kDirty) && is_saved(object)) {
        ASSERT_EQ(object.saved, write_number_in(object.entry->value()));
      }
    }
    drain();
  }
}

TEST_F(OutboxTest, AShardThatIsNotAnsweredHoldsBackNoOther) {
  for (int round = 0; round < 3; ++round) {
    for (Object& object : objects) {
      write(object, true);
      save(object, Order::kOrdinary);
    }
    for (int turn = 0; turn < 200; ++turn) {
      outbox.pump(now += 100us);
      for (protocol::ShardIndex shard = 1; shard < kModelShards; ++shard) acknowledge(shard);
    }
    for (const Object& object : objects) {
      EXPECT_EQ(is_saved(object), shard_of(object) != 0);
      EXPECT_EQ(outbox.is_stalled(object.hash), shard_of(object) == 0);
    }
    EXPECT_FALSE(outbox.is_saved(outbox.seal()));
  }
  drain();
  for (const Object& object : objects) EXPECT_FALSE(outbox.is_stalled(object.hash));
}

TEST_F(OutboxTest, NothingLaterIsSentUntilADropIsSaved) {
  client::Done drop_saved;
  outbox.drop(source, [] {}, [&](client::Done saved) { drop_saved = std::move(saved); });
  write(objects[0], false);
  save(objects[0], Order::kFirst);
  write(objects[1], true);
  save(objects[1], Order::kOrdinary);
  outbox.seal();
  on_sent = [](std::uint64_t) { ADD_FAILURE() << "a copy was sent too soon"; };
  for (int turn = 0; turn < 200; ++turn) pump_and_acknowledge();
  EXPECT_FALSE(is_saved(objects[0]) || is_saved(objects[1]));
  on_sent = [](std::uint64_t) {};
  ASSERT_TRUE(drop_saved);
  drop_saved(nullptr);
  drain();
}

TEST_F(OutboxTest, PumpingDoesNotWaitForACopierThatHasStopped) {
  write(objects[0], true);
  save(objects[0], Order::kOrdinary);
  write(objects[1], true);
  PauseGate copying("outbox.copying");
  std::jthread copier([&] { save(objects[1], Order::kOrdinary); });
  copying.wait_until_reached();

  const Ticket ticket = outbox.seal();
  for (int turn = 0; turn < 200; ++turn) pump_and_acknowledge();
  EXPECT_EQ(outbox.pump(now), Job::Progress::kWaiting);
  EXPECT_FALSE(outbox.is_saved(ticket)) << "the stopped copy has that ticket too";
  copying.release();
  copier.join();
  drain();
}

TEST_F(OutboxTest, NothingIsSentWhileEntriesLookCleanButAreNotYetCopied) {
  PauseGate reserved("outbox.reserved");
  std::jthread copier([&] { write_and_save_together(std::span(objects).subspan(1, 11)); });
  reserved.wait_until_reached();
  EXPECT_FALSE(objects[1].entry->has(State::kDirty));

  const Ticket ticket = outbox.seal();
  for (int turn = 0; turn < 200; ++turn) pump_and_acknowledge();
  EXPECT_FALSE(outbox.is_saved(ticket) || is_saved(objects[1]));
  reserved.release();
  copier.join();
  drain();
}

TEST_F(OutboxTest, ACopierThatWaitsForOneLaneHoldsNoOther) {
  write(objects[0], true);
  PauseGate copying("outbox.copying");
  std::jthread stopped([&] { save(objects[0], Order::kOrdinary); });
  copying.wait_until_reached();
  const auto is_free = [&](const Object& each) { return shard_of(each) != shard_of(objects[0]); };
  const auto free = std::ranges::find_if(objects, is_free);
  ASSERT_FALSE(std::all_of(free, free + 10, is_free));

  write(*free, true);
  std::jthread waiting([&] { write_and_save_together({free, objects.end()}); });
  while (free->entry->has(State::kDirty)) std::this_thread::yield();
  save(*free, Order::kOrdinary);  // It takes that lane.
  copying.release();
  stopped.join();
  waiting.join();
  drain();
  for (const Object& object : objects) EXPECT_FALSE(object.entry->has(State::kDirty));
}

TEST_F(OutboxTest, ALongCopyIsMadeAfterItsLaneWasFoundTaken) {
  const auto neighbour =
      std::ranges::find(objects.begin() + 1, objects.end(), shard_of(objects[0]), shard_of);
  write(*neighbour, true);
  PauseGate copying("outbox.copying");
  std::jthread stopped([&] { save(*neighbour, Order::kOrdinary); });
  copying.wait_until_reached();
  const PauseAction on_wait("outbox.lane_taken", [&] { copying.release(); });
  write(objects[0], true);
  save(objects[0], Order::kOrdinary);
  EXPECT_FALSE(objects[0].entry->has(State::kDirty));
  stopped.join();
  drain();
}

TEST_F(OutboxTest, ACopierCanPassByALaneWhoseHolderHasStopped) {
  write(objects[0], true);
  PauseGate copying("outbox.copying");
  std::jthread stopped([&] { save(objects[0], Order::kOrdinary); });
  copying.wait_until_reached();

  EXPECT_FALSE(write_and_save_together(std::span(objects).subspan(1), Outbox::IfStuck::kPassBy));
  for (const Object& object : objects) {
    EXPECT_EQ(object.entry->has(State::kDirty), shard_of(object) == shard_of(objects[0]));
  }
  copying.release();
  stopped.join();
  EXPECT_TRUE(write_and_save_together(objects, Outbox::IfStuck::kPassBy));
  drain();
}

TEST_F(OutboxTest, CopiesFromManyThreadsKeepEachKeysOrder) {
  constexpr std::uint64_t kThreads = 3;
  std::atomic<std::uint64_t> finished{0};
  std::vector<std::jthread> threads;
  threads.reserve(kThreads);
  for (std::uint64_t thread = 0; thread < kThreads; ++thread) {
    threads.emplace_back([&, thread] {
      std::mt19937_64 random(thread);
      for (int step = 0; step < 5'000; ++step) {
        Object& object = objects[(random() % (kModelKeys / kThreads) * kThreads) + thread];
        write(object, random() % 2 == 0);
        const bool is_first = !object.entry->has(State::kDirty) || random() % 8 == 0;
        save(object, is_first ? Order::kFirst : Order::kOrdinary);
      }
      ++finished;
    });
  }
  while (finished != kThreads) pump_and_acknowledge();
  drain();
}

}  // namespace
}  // namespace farheap::runtime
