// A rearrangement whose pool fails it.
#include <numeric>

#include "base/pause_point.hpp"
#include "faults/lost_shards_test.hpp"

namespace farheap::faults::cut_off_rearrange {
namespace {

using Ints = Vector<int>;

class CutOffRearrange : public FaultTest {
 protected:
  void SetUp() override {
    start(2);
    open({.timeout = kShortDeadline});
  }
  Ints ints() { return heap().root<Ints>("ints"); }
  /// Returns the elements as they were before.
  std::vector<int> reverse_while_cut_off(std::size_t size) {
    std::vector<int> model(size);
    std::iota(model.begin(), model.end(), 0);
    Ints far = ints();
    far.append(model);
    const auto reverse = [&](auto elements) {
      for (const std::size_t index : {0, 1}) stage().pause(server(index));
      std::reverse(elements.begin(), elements.end());
    };
    EXPECT_THROW(far.rearrange(reverse), Unavailable);
    stage().heal();
    return model;
  }
};

TEST_F(CutOffRearrange, ItThrowsAndChangesNothing) {
  const std::vector<int> model = reverse_while_cut_off(100);
  insist([&] { EXPECT_TRUE(std::ranges::equal(ints().scan(), model)); });
}

TEST_F(CutOffRearrange, ARestartSeesWhatTheNextFlushConfirmed) {
  const std::vector<int> model = reverse_while_cut_off(500'000);
  insist([&] { heap().flush(); });
  insist([&] { EXPECT_TRUE(std::ranges::equal(ints().scan(), model)); });
  Heap successor = open_heap({.take_over = true, .wait_for_owner = Milliseconds(0)});
  EXPECT_TRUE(std::ranges::equal(successor.root<Ints>("ints").scan(), model));
}

using SortBesideLoss = LostShardsTest;

TEST_F(SortBesideLoss, ItMovesNoElementIntoALostChunk) {
  std::vector<Ints> all;
  for (int i = 0; i < kContainers; ++i) {
    all.push_back(own_heap().root<Ints>(std::to_string(i)));
    all.back().append({3, 1, 2});
  }
  own_heap().flush();
  lose_shards();
  int refused = 0;
  for (Ints& ints : all) {
    if (!is_lost(ints.space(), number_key(0))) continue;
    EXPECT_TRUE(meets_loss([&] { ints.sort(); }));  // Though the chunk is still resident.
    ++refused;
  }
  EXPECT_GT(refused, 0);
}

TEST_F(SortBesideLoss, ItOverwritesNothingIfShardsAreLostAsItsCopyIsSaved) {
  std::vector<int> model(60 * Ints::kChunkElements);
  std::iota(model.rbegin(), model.rend(), 0);
  auto ints = own_heap().root<Ints>("ints");
  ints.append(model);
  const PauseAction lose("undo.recorded", [&] { lose_shards(); });
  EXPECT_TRUE(meets_loss([&] { ints.sort(); }));
  for (std::uint64_t at = 0; at < model.size(); at += Ints::kChunkElements) {
    if (is_lost(ints.space(), number_key(at / Ints::kChunkElements))) continue;
    EXPECT_EQ(ints.at(at), model[at]);
  }
}

/// Loses shards halfway through a rearrangement, which then fails or crashes.
class LossInRearrange : public LostShardsTest, public ::testing::WithParamInterface<bool> {
 protected:
  template <class Sequence, class Element>
  void expect_only_lost_chunks_gone(const std::vector<Element>& model, std::uint64_t origin,
                                    std::size_t popped) {
    auto far = own_heap().root<Sequence>("sequence");
    for (const Element& element : model) far.push_back(element);
    if constexpr (requires { far.pop_front(); }) {
      for (std::size_t i = 0; i < popped; ++i) far.pop_front();
    }
    const bool crashes = GetParam();
    std::optional<Heap> crashed;
    const auto change = [&](auto elements) {
      std::reverse(elements.begin(), elements.end());
      own_heap().flush();
      lose_shards();
      if (crashes) crashed = take_over();
      throw UsageError("cut short");
    };
    EXPECT_THROW(far.rearrange(change), Error);

    const auto after = own_heap().template root<Sequence>("sequence");
    ASSERT_EQ(after.size(), model.size() - popped);
    const std::uint64_t in_chunk = detail::kPackingOf<Element>.chunk_elements();
    for (std::uint64_t at = popped; at < model.size(); at += 1 + (in_chunk / 3)) {
      if (is_lost(after.space(), number_key((origin + at) / in_chunk))) continue;
      ASSERT_EQ(after.at(at - popped), model[at]);
    }
  }
};

TEST_P(LossInRearrange, TakesOnlyTheLostChunksOfPackedElements) {
  std::vector<int> model((60 * Ints::kChunkElements) + 5);
  std::iota(model.begin(), model.end(), 0);
  expect_only_lost_chunks_gone<Queue<int>>(model, std::uint64_t{1} << 62, 3);
}

TEST_P(LossInRearrange, TakesOnlyTheLostElementsOfOtherKinds) {
  std::vector<std::string> model;
  for (int i = 0; i < 200; ++i) model.push_back(std::to_string(i) + std::string(10'000, '.'));
  expect_only_lost_chunks_gone<Vector<std::string>>(model, 0, 0);
}

INSTANTIATE_TEST_SUITE_P(WithACrash, LossInRearrange, ::testing::Bool());

using MovesInRearrange = LostShardsTest;

// Expected to fail: journal/bugs/move-brings-a-block-and-its-twin-together.md.
TEST_F(MovesInRearrange, KnownBugLeaveABlockAndItsTwinOnTwoServers) {
  constexpr std::uint64_t kChunks = 120;
  auto far = own_heap().root<Ints>("sequence");
  for (int i = 0; far.size() < kChunks * Ints::kChunkElements; ++i) far.push_back(i);
  std::optional<Heap> crashed;
  const auto change = [&](auto elements) {
    std::reverse(elements.begin(), elements.end());
    own_heap().flush();
    stage().start_draining(server(2));
    pool().drain(2);
    wait_until_whole();  // It ends the drain, so the pool evens out.
    pool().wait_until([&](const cluster::ClusterStatus& status) {
      return status.moving_shards == 0 && summary_of(2).shards >= 16;
    });
    lose_shards();
    crashed = take_over();
  };
  EXPECT_THROW(far.rearrange(change), Fenced);

  int sound_but_refused = 0;
  meets_loss([&] {
    const auto after = own_heap().root<Ints>("sequence");
    for (std::uint64_t chunk = 0; chunk < kChunks; ++chunk) {
      if (is_lost(after.space(), number_key(chunk))) continue;
      const std::uint64_t at = chunk * Ints::kChunkElements;
      sound_but_refused +=
          meets_loss([&] { EXPECT_EQ(after.at(at), static_cast<int>(at)); }) ? 1 : 0;
    }
  });
  if (sound_but_refused == 0)
    GTEST_SKIP() << "the bug did not show; if it never does, require that";
}

/// Crashes in a rearrangement whose blocks have no twins, as if those were lost too.
class LossOfUndoBlocks : public LostShardsTest {
 protected:
  template <class Sequence>
  Sequence crash_in_reversal(Sequence far, FunctionRef<void()> lose) {
    constexpr std::size_t kTwinKeyBytes = 24;
    std::optional<Heap> crashed;
    const auto change = [&](auto elements) {
      std::reverse(elements.begin(), elements.end());
      for (ObjectScan scan = far.space().scan(/*keys_only=*/true); scan.next();) {
        if (scan.key().size() == kTwinKeyBytes) far.space().erase(scan.key());
      }
      own_heap().flush();
      lose();
      crashed = take_over();
    };
    EXPECT_THROW(far.rearrange(change), Fenced);
    return own_heap().root<Sequence>("sequence");
  }
  Vector<std::string> crash_with_texts() {
    auto texts = own_heap().root<Vector<std::string>>("sequence");
    for (int i = 0; i < kTexts; ++i) texts.push_back(text(i));
    return crash_in_reversal(texts.share(), [this] { lose_shards(); });
  }
  static std::string text(int number) { return std::to_string(number) + std::string(10'000, '.'); }

  static constexpr int kTexts = 400;
};

TEST_F(LossOfUndoBlocks, TheOtherElementsAreReadAndAllComeBackWithTheServers) {
  constexpr int kChunks = 120;
  constexpr int kPopped = 3;  // So that each block has parts of two chunks.
  constexpr int kInChunk = Ints::kChunkElements;
  std::vector<int> model(std::size_t{kChunks} * kInChunk);
  std::iota(model.begin(), model.end(), 0);
  auto queue = own_heap().root<Queue<int>>("sequence");
  for (const int element : model) queue.push_back(element);
  for (int i = 0; i < kPopped; ++i) queue.pop_front();
  model.erase(model.begin(), model.begin() + kPopped);
  queue = crash_in_reversal(queue.share(), [this] { forget_two_servers(); });

  ASSERT_EQ(queue.size(), model.size());
  int read = 0;
  int refused = 0;
  for (std::size_t at = 0; at < model.size(); at += kInChunk / 4) {
    ++(meets_loss([&] { EXPECT_EQ(queue.at(at), model[at]); }) ? refused : read);
  }
  EXPECT_GT(read, kChunks / 4);
  EXPECT_GT(refused, 0);
  EXPECT_THROW(queue.pop_front(), DataLost);
  meets_loss([&] { own_heap().flush(); });

  stage().heal();
  wait_until_whole();
  queue.push_back(-1);
  model.push_back(-1);
  EXPECT_TRUE(std::ranges::equal(queue.scan(), model));
}

TEST_F(LossOfUndoBlocks, AStreamLosesOnlyTheElementsOfItsLostBlocks) {
  const Vector<std::string> texts = crash_with_texts();
  ASSERT_EQ(texts.size(), kTexts);
  learn_of_loss(own_heap());
  const auto is_in_lost_block = [&](std::size_t byte) {
    return is_lost(texts.space(), '\0' + number_key(byte / kMaxChunkBytes));
  };
  std::size_t streamed_bytes = 0;
  for (int i = 0; i < kTexts; ++i) {
    const bool starts_in_lost_block = is_in_lost_block(streamed_bytes);
    streamed_bytes += sizeof(std::uint32_t) + text(i).size();
    const bool lacks_copy = starts_in_lost_block || is_in_lost_block(streamed_bytes - 1);
    const bool is_refused = meets_loss([&] { EXPECT_EQ(texts.at(i), text(i)); });
    if (lacks_copy || !is_lost(texts.space(), number_key(i))) {
      EXPECT_EQ(is_refused, lacks_copy) << i;
    }
  }
}

TEST_F(LossOfUndoBlocks, EveryElementOfAStreamComesBackWithTheServers) {
  auto texts = own_heap().root<Vector<std::string>>("sequence");
  for (int i = 0; i < kTexts; ++i) texts.push_back(text(i));
  texts = crash_in_reversal(texts.share(), [this] { forget_two_servers(); });
  int refused = 0;
  for (int i = 0; i < kTexts; ++i) {
    refused += meets_loss([&] { EXPECT_EQ(texts.at(i), text(i)); }) ? 1 : 0;
  }
  EXPECT_GT(refused, 0);

  stage().heal();
  wait_until_whole();
  for (int i = 0; i < kTexts; ++i) ASSERT_EQ(texts.at(i), text(i));
}

TEST_F(LossOfUndoBlocks, AStreamWithALostBlockRefusesChanges) {
  Vector<std::string> texts = crash_with_texts();
  EXPECT_THROW(texts.push_back(""), DataLost);
  EXPECT_THROW(texts.pop_back(), DataLost);
  EXPECT_EQ(texts.size(), kTexts);
}

TEST_F(LossOfUndoBlocks, AClearGivesUpTheCopyThoughItsServersReturn) {
  auto texts = own_heap().root<Vector<std::string>>("sequence");
  for (int i = 0; i < kTexts; ++i) texts.push_back(text(i));
  texts = crash_in_reversal(texts.share(), [this] { forget_two_servers(); });
  ASSERT_THROW(texts.pop_back(), DataLost);
  texts.clear();
  EXPECT_TRUE(texts.empty());
  constexpr int kPushed = 40;
  for (int i = 0; i < kPushed; ++i) texts.push_back("new");
  std::vector<int> sound;
  for (int i = 0; i < kPushed; ++i) {
    if (!is_lost(texts.space(), number_key(i))) sound.push_back(i);
  }
  ASSERT_FALSE(sound.empty());
  meets_loss([&] { own_heap().flush(); });

  stage().heal();
  wait_until_whole();
  reopen();
  texts = own_heap().root<Vector<std::string>>("sequence");
  ASSERT_EQ(texts.size(), kPushed);
  for (const int i : sound) EXPECT_EQ(texts.at(i), "new");
}

TEST_F(LossOfUndoBlocks, AClearOfPackedElementsGivesUpTheCopyToo) {
  constexpr int kInChunk = Ints::kChunkElements;
  auto ints = own_heap().root<Ints>("sequence");
  for (int i = 0; i < 120 * kInChunk; ++i) ints.push_back(i);
  ints = crash_in_reversal(ints.share(), [this] { forget_two_servers(); });
  ASSERT_THROW(ints.pop_back(), DataLost);
  ints.clear();
  EXPECT_TRUE(ints.empty());
  meets_loss([&] { own_heap().flush(); });
  reopen();
  ints = own_heap().root<Ints>("sequence");
  EXPECT_TRUE(ints.empty());

  stage().heal();
  wait_until_whole();
  const std::vector<int> model(40 * kInChunk, -1);
  ints.append(model);
  close_own_heap();
  reopen();
  EXPECT_TRUE(std::ranges::equal(own_heap().root<Ints>("sequence").scan(), model));
}

// An element that the crash left in two places must not give up two claims.
TEST_F(LossOfUndoBlocks, AClearFreesNothingThatTheElementsOwnAndSaysSo) {
  using Sharers = Vector<std::pair<std::string, SharedField<int>>>;
  auto sharers = own_heap().root<Sharers>("sequence");
  const Ptr<int> common = [&] {
    const SharedPtr<int> owner = make_shared<int>(own_heap(), 7);
    for (int i = 0; i < kTexts; ++i) sharers.push_back({text(i), owner});
    return owner.get();
  }();
  sharers = crash_in_reversal(sharers.share(), [this] { forget_two_servers(); });
  sharers.clear();
  EXPECT_TRUE(sharers.empty());
  const auto flush = [&] {
    while (meets_loss([&] { own_heap().flush(); })) {
    }
  };
  EXPECT_THAT(flush, ::testing::ThrowsMessage<Error>(::testing::HasSubstr("could not free")));
  stage().heal();
  wait_until_whole();
  EXPECT_EQ(common.load(), 7);
}

}  // namespace
}  // namespace farheap::faults::cut_off_rearrange
