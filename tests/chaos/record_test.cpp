// Values expose any damage, and the record outlives the process that made it.
#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>

#include "farheap/errors.hpp"
#include "workload/recorder.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

constexpr Key kKey{Container::kMap, 5};

TEST(Value, NamesItsWriteUnlessAnyByteIsWrong) {
  for (Token token = 1; token < 50; ++token) {
    const std::string value = make_value(kKey, token);
    EXPECT_EQ(token_of(kKey, value), token);
    EXPECT_EQ(token_of({Container::kMap, 6}, value), kTorn);
    EXPECT_EQ(token_of(kKey, value.substr(0, value.size() - 1)), kTorn);
    for (std::size_t i = 0; i < value.size(); i += 7) {
      std::string damaged = value;
      damaged[i] = static_cast<char>(~damaged[i]);
      ASSERT_EQ(token_of(kKey, damaged), kTorn);
    }
  }
}

TEST(Value, ACellIsAbsentOnlyWhenWhollyZero) {
  Cell cell;
  EXPECT_EQ(cell.token(kKey), kAbsent);
  cell.bytes.back() = 1;
  EXPECT_EQ(cell.token(kKey), kTorn);
  EXPECT_EQ(Cell::make(kKey, 9).token(kKey), 9);
}

TEST(Recorder, NotesTheShardThatADataLostNames) {
  const auto path =
      History::path_for(::testing::TempDir(), "farheap-" + std::to_string(::getpid()));
  History history(path);
  std::filesystem::remove(path);
  const auto place_in = [&](const char* message) {
    Recorder(history, 1).act(Call::kScan, kKey, [&](Token) { throw DataLost(message); });
    return history.at(history.end() - 1).seen;
  };
  EXPECT_EQ(place_in("every copy of the data in shard 17 of heap 'h' is gone"), 17 + 1);
  EXPECT_EQ(place_in("some writes went to a shard that has lost every copy"), kAbsent);
}

void record_and_die(History& history) {
  Recorder recorder(history, 1);
  recorder.act(Call::kFlush, {}, [](Token) { throw Unavailable("no pool"); });
  recorder.act(Call::kPut, kKey, [](Token) { ::kill(::getpid(), SIGKILL); });
}

TEST(History, SurvivesAKillInTheMiddleOfACall) {
  const auto path =
      History::path_for(::testing::TempDir(), "farheap-" + std::to_string(::getpid()));
  History history(path);
  std::filesystem::remove(path);
  EXPECT_EXIT(record_and_die(history), ::testing::KilledBySignal(SIGKILL), "no pool");
  ASSERT_EQ(history.end(), 4);
  EXPECT_EQ(history.at(2).outcome, Outcome::kUnavailable);
  EXPECT_EQ(history.at(2).began, 1);
  EXPECT_EQ(history.at(3).outcome, Outcome::kBegun);
}

}  // namespace
}  // namespace farheap::chaos
