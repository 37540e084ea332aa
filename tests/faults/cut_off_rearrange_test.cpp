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
    const auto reverse = [&] {
      for (const std::size_t index : {0, 1}) stage().pause(server(index));
      std::ranges::reverse(far);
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
  Heap successor = open_heap({.take_over = true});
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

}  // namespace
}  // namespace farheap::faults::cut_off_rearrange
