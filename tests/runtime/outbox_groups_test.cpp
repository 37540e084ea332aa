// Atomic groups in the outbox, against a model pool in which a crash may come after any step, and
// keep any prefix of what each shard has in flight.
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>
#include <set>

#include "base/units.hpp"
#include "runtime/write_back/outbox.hpp"

namespace farheap::runtime::outbox_groups {
namespace {

using namespace std::chrono_literals;

constexpr protocol::HeapId kHeap = 9;
constexpr protocol::ContainerId kContainer = 1;
constexpr std::uint32_t kShards = 4;
constexpr std::uint64_t kKeys = 16;

using Contents = std::map<std::pair<protocol::ContainerId, std::string>, std::string>;
/// For each key, the number of a write. Writes are numbered in order, and a group's share a number.
using Numbers = std::array<std::uint64_t, kKeys>;

protocol::ShardIndex shard_of(protocol::ContainerId container, std::string_view key) {
  return protocol::shard_of(protocol::key_hash(protocol::container_seed(kHeap, container), key),
                            kShards);
}

std::string records_of(const client::RecordRun& run) {
  std::string records;
  for (const transport::SharedBytes& piece : run.pieces) records += piece.bytes;
  return records;
}

void apply_records(std::string_view records, Contents& contents) {
  for (protocol::WriteRecord record; record.decode_from(records);) {
    const std::pair name(record.container, std::string(record.key));
    if (record.erased) {
      contents.erase(name);
    } else {
      contents[name] = record.value.substr(0, record.container == kContainer ? 8 : SIZE_MAX);
    }
  }
}

class ModelPool {
 public:
  void receive(client::WriteBatch batch, const client::Done& done) {
    std::vector<client::RecordRun> runs = batch.take_runs();
    const auto left = std::make_shared<std::size_t>(runs.size());
    for (const client::RecordRun& run : runs) {
      in_flight_[run.shard].push_back(
          {records_of(run), [left, done, on_saved = batch.on_run_saved, shard = run.shard] {
             if (on_saved) on_saved(shard);
             if (--*left == 0) done(nullptr);
           }});
    }
  }
  void acknowledge(protocol::ShardIndex shard) {
    if (in_flight_[shard].empty()) return;
    const Run run = std::move(in_flight_[shard].front());
    in_flight_[shard].pop_front();
    apply_records(run.records, saved_);
    run.on_saved();
  }
  void acknowledge_all() {
    for (protocol::ShardIndex shard = 0; shard < kShards; ++shard) {
      while (!in_flight_[shard].empty()) acknowledge(shard);
    }
  }
  const Contents& saved() const { return saved_; }
  Contents after_crash(std::mt19937_64& random) const {
    Contents contents = saved_;
    for (const std::deque<Run>& runs : in_flight_) {
      const std::size_t kept = random() % (runs.size() + 1);
      for (std::size_t i = 0; i < kept; ++i) apply_records(runs[i].records, contents);
    }
    return contents;
  }

 private:
  struct Run {
    std::string records;
    std::function<void()> on_saved;
  };

  Contents saved_;
  std::array<std::deque<Run>, kShards> in_flight_;
};

/// With `is_cut_short`, only some of the journal's writes are made. `lost` has a bit for each
/// shard.
void recover(Contents& contents, bool is_cut_short, std::mt19937_64& random, unsigned lost = 0) {
  const auto is_lost = [&](protocol::ShardIndex shard) { return (lost >> shard & 1) != 0; };
  const auto read_piece = [&](std::string_view key) -> std::optional<std::string> {
    const auto found = contents.find({GroupJournal::kContainer, std::string(key)});
    if (found == contents.end() || is_lost(shard_of(GroupJournal::kContainer, key)))
      return std::nullopt;
    return found->second;
  };
  for (const client::RecordRun& run :
       GroupJournal(kHeap, kShards, 0)
           .redo({read_piece, is_lost, [](std::uint64_t) { return true; }})
           .take_runs()) {
    if (!is_cut_short || random() % 2 == 0) apply_records(records_of(run), contents);
  }
}

Numbers numbers_in(const Contents& contents) {
  Numbers numbers{};
  for (const auto& [name, value] : contents) {
    if (name.first != kContainer) continue;
    numbers.at(protocol::load<std::uint64_t>(name.second.data())) =
        protocol::load<std::uint64_t>(value.data());
  }
  return numbers;
}

class OutboxGroupsTest : public ::testing::Test {
 protected:
  struct Write {
    std::vector<std::uint64_t> keys;
    bool is_group = false;
    /// An ordinary write or a group, which may point to whatever came before it.
    bool may_refer = true;
  };

  OutboxGroupsTest() {
    outbox.allow_groups(store.arena, GroupJournal(kHeap, kShards, 1));
    for (std::uint64_t key = 0; key < kKeys; ++key) {
      const std::string_view name(reinterpret_cast<const char*>(&key), sizeof key);
      const std::size_t bytes = key % 5 == 0 ? 20'000 : 8 + (key * 16);  // Journals have pieces.
      Entry* entry = store.log.try_allocate(Queue::kProbation, Urgency::kNormal, 0, 1, name, bytes);
      std::fill_n(entry->value_data(), bytes, '\0');
      entry->change_locked(0, State::kWriter);
      objects.push_back(
          {entry, protocol::key_hash(protocol::container_seed(kHeap, kContainer), name)});
    }
  }

  void write(Write what) {
    for (const std::uint64_t key : what.keys) {
      protocol::store<std::uint64_t>(objects[key].entry->value_data(), writes.size());
    }
    writes.push_back(std::move(what));
  }
  void write_group(const std::vector<std::uint64_t>& keys) {
    write({.keys = keys, .is_group = true});
    std::vector<Outbox::Copy> copies;
    for (const std::uint64_t key : keys) copies.push_back({objects[key], &source});
    outbox.save_together(copies, 0);
  }
  std::uint64_t number_of(std::uint64_t key) const {
    return protocol::load<std::uint64_t>(objects[key].entry->value().data());
  }

  void step(std::mt19937_64& random, std::uint64_t kinds) {
    const std::uint64_t key = random() % kKeys;
    Entry& entry = *objects[key].entry;
    Outbox::Copy copy{objects[key], &source};
    switch (random() % kinds) {
      case 0:
        return write_group({key, (key + 1 + (random() % (kKeys - 1))) % kKeys});
      case 1:
        write({.keys = {key}});
        entry.state |= State::kDirty;
        return store.dirty.set(entry);
      case 2:
        outbox.save({&copy, 1}, Saver::kEviction, true);
        return;
      case 3:
        if (random() % 4 != 0) return;
        if (!entry.has(State::kDirty)) write({.keys = {key}, .may_refer = false});
        return outbox.save_first(copy);
      case 4:
        if (random() % 16 == 0) outbox.seal();
        return;
      case 5:
      case 6:
        outbox.pump(now += 300us);
        return;
      default:
        pool.acknowledge(random() % kShards);
    }
  }

  bool shows(const Numbers& numbers, std::uint64_t number) const {
    return std::ranges::all_of(writes[number].keys,
                               [&](std::uint64_t key) { return numbers[key] >= number; });
  }
  void check_crash(std::mt19937_64& random) {
    Contents contents = pool.after_crash(random);
    recover(contents, true, random);
    recover(contents, false, random);
    const Numbers found = numbers_in(contents);
    const Numbers saved = numbers_in(pool.saved());
    std::uint64_t newest_referrer = 0;
    for (std::uint64_t key = 0; key < kKeys; ++key) {
      ASSERT_GE(found[key], saved[key]) << "recovery made key " << key << " older";
      const Entry& entry = *objects[key].entry;
      if (!entry.has(State::kDirty) && outbox.is_saved(entry.ticket, objects[key].hash)) {
        ASSERT_EQ(found[key], number_of(key)) << "key " << key << " could have been evicted";
      }
      if (writes[found[key]].may_refer) newest_referrer = std::max(newest_referrer, found[key]);
    }
    for (std::uint64_t number = checked; number < writes.size(); ++number) {
      const Write& made = writes[number];
      const bool is_begun =
          std::ranges::any_of(made.keys, [&](auto key) { return found[key] >= number; });
      const bool is_due = made.is_group ? is_begun || number <= newest_referrer
                                        : !made.may_refer && number <= newest_referrer;
      ASSERT_TRUE(!is_due || shows(found, number)) << "write " << number << " is missing or torn";
    }
  }
  void check_crash_and_loss(std::mt19937_64& random) {
    const unsigned lost = random() % (1U << kShards);
    Contents contents = pool.after_crash(random);
    recover(contents, true, random, lost);
    recover(contents, false, random, lost);
    const Numbers found = numbers_in(contents);
    const Numbers saved = numbers_in(pool.saved());
    for (std::uint64_t number = checked; number < writes.size(); ++number) {
      std::set<bool> shown;
      for (const std::uint64_t key : writes[number].keys) {
        if ((lost >> protocol::shard_of(objects[key].hash, kShards) & 1) != 0) continue;
        ASSERT_GE(found[key], saved[key]) << "recovery made key " << key << " older";
        shown.insert(found[key] >= number);
      }
      ASSERT_LE(shown.size(), 1) << "group " << number << " is torn";
    }
  }
  void drain() {
    const Ticket ticket = outbox.seal();
    for (int turn = 0; turn < 100'000 && !outbox.is_saved(ticket); ++turn) {
      outbox.pump(now += 100us);
      for (protocol::ShardIndex shard = 0; shard < kShards; ++shard) pool.acknowledge(shard);
    }
    ASSERT_TRUE(outbox.is_saved(ticket));
    ASSERT_LT(pool.saved().rbegin()->first.first, GroupJournal::kContainer);
    ASSERT_TRUE(room.is_empty());
    ASSERT_TRUE(outbox.has_room_for_group());
  }

  Store store{8 * kMiB, [] {}};
  WriteBackRoom room{store.arena};
  ModelPool pool;
  Outbox outbox{
      kShards,
      store.dirty,
      room,
      {.write = [this](client::WriteBatch batch,
                       const client::Done& done) { pool.receive(std::move(batch), done); },
       .wake = [](bool) {},
       .before_copying = [](auto) {},
       .may_send = [](Ticket) { return true; }}};
  Outbox::Source source{kContainer};
  std::vector<Resident> objects;
  std::vector<Write> writes{Write{}};
  /// Earlier writes belong to seeds that have been drained.
  std::uint64_t checked = 1;
  Instant now = Clock::now();
};

TEST_F(OutboxGroupsTest, EveryCrashKeepsWholeGroupsInOrderAndUndoesNoSave) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    for (int steps = 0; steps < 300; ++steps) {
      step(random, 9 + (seed % 12));  // So that the pool keeps up more or less well.
      ASSERT_NO_FATAL_FAILURE(check_crash(random));
    }
    ASSERT_NO_FATAL_FAILURE(drain());
    checked = writes.size();
  }
}

TEST_F(OutboxGroupsTest, AGroupIsWholeInTheSoundShardsWhicheverAreLost) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    for (int steps = 0; steps < 300; ++steps) {
      step(random, 9 + (seed % 12));
      ASSERT_NO_FATAL_FAILURE(check_crash_and_loss(random));
    }
    ASSERT_NO_FATAL_FAILURE(drain());
    checked = writes.size();
  }
}

TEST_F(OutboxGroupsTest, GroupsOnTheSameObjectsNeedNoMoreRoomWhileNothingIsSaved) {
  for (std::uint64_t i = 0; i < 50'000; ++i) {
    write_group({i % kKeys, (i + 3) % kKeys});
    outbox.pump(now += 1ms);
    ASSERT_TRUE(outbox.has_room_for_group());
  }
  drain();
  for (std::uint64_t key = 0; key < kKeys; ++key) {
    EXPECT_EQ(numbers_in(pool.saved())[key], number_of(key));
  }
}

/// In one *round* the pool saves all that is in flight, as one sync of its disks does.
class OutboxRoundsTest : public OutboxGroupsTest {
 protected:
  static constexpr std::uint64_t kTasks = 25;
  /// A journal, its shares, the copies and the journal's erasure.
  static constexpr int kRoundsOfGroups = 4;

  void write_plain(std::uint64_t key) {
    write({.keys = {key}});
    Outbox::Copy copy{objects[key], &source};
    outbox.save({&copy, 1}, Saver::kEviction, false);
  }
  void pump_for(Duration length) {
    for (const Instant end = now + length; now < end;) outbox.pump(now += 10us);
  }
  /// The tasks take their turns within one round, and then all is flushed.
  int rounds_to_flush_after(const std::function<void(std::uint64_t key)>& turn) {
    for (std::uint64_t task = 0; task < kTasks; ++task) {
      turn(task % (kKeys - 1));
      pump_for(500us);
    }
    const Ticket ticket = outbox.send_all();
    int rounds = 0;
    for (pump_for(15ms); rounds < 1000 && !outbox.is_saved(ticket); ++rounds) {
      pool.acknowledge_all();
      pump_for(15ms);
    }
    EXPECT_TRUE(outbox.is_saved(ticket));
    for (std::uint64_t key = 0; key < kKeys; ++key) {
      EXPECT_EQ(numbers_in(pool.saved())[key], number_of(key));
    }
    return rounds;
  }
};

TEST_F(OutboxRoundsTest, TasksThatFlushPlainWritesShareOneRound) {
  const int rounds = rounds_to_flush_after([this](std::uint64_t key) {
    write_plain(key);
    outbox.send_all();
  });
  EXPECT_EQ(rounds, 1);
}

TEST_F(OutboxRoundsTest, GroupsThatComeBehindABatchShareTheNext) {
  const int rounds =
      rounds_to_flush_after([this](std::uint64_t key) { write_group({key, key + 1}); });
  EXPECT_LE(rounds, 2 * kRoundsOfGroups);
}

TEST_F(OutboxRoundsTest, SoDoTasksThatFlushGroups) {
  const int rounds = rounds_to_flush_after([this](std::uint64_t key) {
    write_group({key, key + 1});
    outbox.send_all();
  });
  EXPECT_LE(rounds, 2 * kRoundsOfGroups);
}

TEST_F(OutboxRoundsTest, ABatchThatIsAwaitedBehindGroupsWaitsForNoTimer) {
  write_group({0, 1});
  outbox.send_all();
  write_group({2, 3});
  const Ticket ticket = outbox.send_all();
  for (int step = 0; step < 1000 && !outbox.is_saved(ticket); ++step) {
    outbox.pump(now);
    pool.acknowledge_all();
  }
  EXPECT_TRUE(outbox.is_saved(ticket));
}

}  // namespace
}  // namespace farheap::runtime::outbox_groups
