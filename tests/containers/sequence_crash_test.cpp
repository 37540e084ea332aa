// After SIGKILL, a sequence has each element as of the last flush or later, and no other.
#include <map>

#include "base/pause_point.hpp"
#include "containers/crash_test.hpp"
#include "farheap/queue.hpp"
#include "farheap/vector.hpp"

namespace farheap::testing::sequence_crash {
namespace {

constexpr std::uint64_t kFlushPeriod = 150;

template <std::size_t kBytes>
struct Element {
  std::int64_t position = 0;
  /// The round and step that wrote it. Zero is what an unwritten slot would hold.
  std::uint64_t stamp = 0;
  std::array<char, kBytes - 16> padding{};
};
using Packed = Element<1000>;
using Loose = Element<5000>;

// One step's work, which depends only on the seed and the ends.
struct Move {
  enum class Kind : std::uint8_t { kPushBack, kPopBack, kPushFront, kPopFront, kOverwrite };

  Kind kind = Kind::kPushBack;
  std::int64_t first = 0;
  std::int64_t count = 0;
};

struct Script {
  Move next() {
    const std::int64_t size = end - begin;
    auto kind = static_cast<Move::Kind>(dice.below(5));
    if (!two_ended && kind == Move::Kind::kPushFront) kind = Move::Kind::kPushBack;
    if (!two_ended && kind == Move::Kind::kPopFront) kind = Move::Kind::kPopBack;
    if (size < large / 2 && dice.one_in(3)) kind = Move::Kind::kPushBack;
    const auto count =
        static_cast<std::int64_t>(dice.below(dice.one_in(10) ? large / 4 : large / 50));
    const std::int64_t fewer = std::min(count, size);
    switch (kind) {
      case Move::Kind::kPushBack:
        return {kind, (end += count) - count, count};
      case Move::Kind::kPopBack:
        return {kind, end -= fewer, fewer};
      case Move::Kind::kPushFront:
        return {kind, begin -= count, count};
      case Move::Kind::kPopFront:
        return {kind, (begin += fewer) - fewer, fewer};
      default:
        return {kind, begin + static_cast<std::int64_t>(dice.below(size - fewer + 1)), fewer};
    }
  }

  Dice dice;
  bool two_ended = false;
  std::int64_t large = 0;
  std::int64_t begin = 0;
  std::int64_t end = 0;
};

template <class Far>
Script script_for(const Far& far, std::uint64_t round) {
  const std::int64_t begin = far.empty() ? 0 : far.front().load().position;
  constexpr bool kIsQueue = requires(Far queue) { queue.pop_front(); };
  return {Dice(round), kIsQueue, 2 * kSmallBudgetBytes / sizeof(typename Far::value_type), begin,
          begin + static_cast<std::int64_t>(far.size())};
}

std::uint64_t stamp_of(std::uint64_t round, std::uint64_t step) { return round << 32 | step; }

template <class Far>
void play(Progress& progress, std::uint64_t round) {
  Heap heap = open_small_heap();
  auto far = heap.root<Far>("sequence");
  Script script = script_for(far, round);
  run_until_killed(heap, progress, kFlushPeriod, [&](std::uint64_t step) {
    const Move move = script.next();
    const std::uint64_t stamp = stamp_of(round, step);
    for (std::int64_t i = 0; i < move.count; ++i) {
      if (move.kind == Move::Kind::kPushBack) far.push_back({move.first + i, stamp});
      if (move.kind == Move::Kind::kPopBack) far.pop_back();
      if (move.kind == Move::Kind::kOverwrite)
        far[move.first + i - script.begin] = {move.first + i, stamp};
      if constexpr (requires { far.pop_front(); }) {
        if (move.kind == Move::Kind::kPushFront)
          far.push_front({move.first + move.count - 1 - i, stamp});
        if (move.kind == Move::Kind::kPopFront) far.pop_front();
      }
    }
  });
}
const VictimRole kVector("vector", play<Vector<Packed>>);
const VictimRole kQueue("queue", play<Queue<Packed>>);
const VictimRole kLooseQueue("loose-queue", play<Queue<Loose>>);

// What a restart may see: the stamps that each position may hold, and the positions that it must.
struct Allowed {
  void replay(Script script, std::uint64_t round, Crash crash) {
    must_begin = script.begin;
    must_end = script.end;
    for (std::uint64_t step = 1; step <= crash.started; ++step) {
      const Move move = script.next();
      const bool pop = move.kind == Move::Kind::kPopBack || move.kind == Move::Kind::kPopFront;
      for (std::int64_t at = move.first; at < move.first + move.count; ++at) {
        if (step <= crash.flushed) stamps.erase(at);
        if (!pop) stamps.emplace(at, stamp_of(round, step));
      }
      must_begin = step <= crash.flushed ? script.begin : std::max(must_begin, script.begin);
      must_end = step <= crash.flushed ? script.end : std::min(must_end, script.end);
    }
  }
  bool allows(std::int64_t position, std::uint64_t stamp) const {
    const auto [first, last] = stamps.equal_range(position);
    return std::any_of(first, last, [&](const auto& entry) { return entry.second == stamp; });
  }

  std::multimap<std::int64_t, std::uint64_t> stamps;
  std::int64_t must_begin = 0;
  std::int64_t must_end = 0;
};

class SequenceCrashTest : public CrashTest {
 protected:
  template <class Far>
  void check(const VictimRole& role) {
    constexpr std::uint64_t kChunkElements = Vector<typename Far::value_type>::kChunkElements;
    Allowed allowed;
    for (std::uint64_t round = 0; round < kRounds; ++round) {
      SCOPED_TRACE(round);
      const Script script = script_for(heap().root<Far>("sequence"), round);
      allowed.replay(script, round, crash(role, round, kFlushPeriod));

      const auto far = heap().root<Far>("sequence");
      const Script found = script_for(far, round);
      if (allowed.must_begin < allowed.must_end) {
        ASSERT_LE(found.begin, allowed.must_begin);
        ASSERT_GE(found.end, allowed.must_end);
      }
      Allowed next;
      std::int64_t position = found.begin;
      for (const auto& element : far) {
        ASSERT_EQ(element.position, position++);
        ASSERT_TRUE(allowed.allows(element.position, element.stamp)) << element.position;
        next.stamps.emplace(element.position, element.stamp);
      }
      allowed = std::move(next);
      // No chunk has leaked: there is a header, and a partial chunk at each end.
      ASSERT_LE(far.space().count(), far.size() / kChunkElements + 3);
    }
  }
};

TEST_F(SequenceCrashTest, Vector) { check<Vector<Packed>>(kVector); }
TEST_F(SequenceCrashTest, Queue) { check<Queue<Packed>>(kQueue); }
TEST_F(SequenceCrashTest, QueueOfSeparateObjects) { check<Queue<Loose>>(kLooseQueue); }

using Words = Queue<std::string>;

TEST_F(SequenceCrashTest, PushesAndPopsDuringAFlushNeitherWaitNorShowUnsaved) {
  auto words = heap().root<Words>("words");
  words.append({"a", "b", "c", "d"});
  {
    PauseGate saving("sequence.snapshot");
    const std::jthread flusher([&] { heap().flush(); });
    saving.wait_until_reached();
    EXPECT_EQ(words.pop_front(), "a");
    EXPECT_EQ(words.pop_back(), "d");
    words.push_front("later");
    words.append({"later", "later"});
    saving.release();
  }
  Heap successor = Heap::open("test", {.take_over = true, .wait_for_owner = Milliseconds(0)});
  EXPECT_TRUE(
      std::ranges::equal(successor.root<Words>("words"), std::vector<std::string>{"b", "c"}));
}

TEST_F(SequenceCrashTest, AFlushThatASortOvertakesKeepsTheSortsEnds) {
  auto words = heap().root<Words>("words");
  words.append({"c", "d"});
  std::optional<std::jthread> sorter;
  std::atomic<bool> sorting = false;
  {
    const PauseAction overtake("sequence.snapshot", [&] {
      if (sorter) return;
      words.append({"a", "b"});
      sorter.emplace([&] { words.sort([&](auto& a, auto& b) { return sorting = true, a < b; }); });
      wait_until([&] { return sorting.load(); });
    });
    heap().flush();
  }
  sorter.reset();
  Heap successor = Heap::open("test", {.take_over = true, .wait_for_owner = Milliseconds(0)});
  EXPECT_TRUE(std::ranges::equal(successor.root<Words>("words"),
                                 std::vector<std::string>{"a", "b", "c", "d"}));
}

TEST_F(SequenceCrashTest, OpeningFreesUnflushedChunksWithoutListingTheRest) {
  constexpr std::uint64_t kSize = 50'000;
  auto words = heap().root<Words>("words");
  for (std::uint64_t i = 0; i < kSize; ++i) words.push_back("flushed");
  heap().flush();
  std::this_thread::sleep_for(kUntilServersKnowOfSaves);
  for (int i = 0; i < 100; ++i) {
    words.push_front("unflushed");
    words.push_back("unflushed");
    if (i % 10 == 9) words.evict(0), words.evict(words.size() - 1);
  }
  Heap successor = Heap::open("test", {.take_over = true, .wait_for_owner = Milliseconds(0)});
  const std::uint64_t at_open = successor.stats().bytes_received;
  const auto found = successor.root<Words>("words");
  EXPECT_LT(successor.stats().bytes_received - at_open, kSize);
  EXPECT_LT(successor.stats().bytes_received, kSize * sizeof(std::uint64_t));
  EXPECT_EQ(found.size(), kSize);
  EXPECT_EQ(found.space().count(), kSize + 1);
}

}  // namespace
}  // namespace farheap::testing::sequence_crash
