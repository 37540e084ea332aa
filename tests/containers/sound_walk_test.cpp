// A walk past losses, on what real lists store, after any crash and the loss of any nodes.
#include "containers/list/sound_walk.hpp"

#include <map>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/pause_point.hpp"
#include "support/list_history.hpp"

namespace farheap::testing::sound_walk {
namespace {

namespace list = containers::list;
using Records = ListHistory::Records;

class SoundWalkTest : public SmallHeapTest {
 protected:
  /// `states` are the nodes after each call since the last flush. A crash may keep any version of
  /// each since some barrier. But new nodes are saved first, and erasures only after a barrier.
  static Records crash(const std::vector<Records>& states, Dice& dice) {
    const std::size_t barrier = dice.below(states.size());
    const std::size_t first_held = dice.below(barrier + 1);
    std::map<std::uint64_t, std::vector<std::string>> versions;
    for (std::size_t time = first_held; time < states.size(); ++time) {
      for (const auto& [id, node] : states[time]) {
        if (time <= barrier) versions[id].clear();
        versions[id].push_back(node);
      }
    }
    Records saved;
    for (const auto& [id, kept] : versions) {
      const bool may_be_erased = !states[barrier].contains(id) && states[first_held].contains(id);
      if (!may_be_erased || dice.one_in(2)) saved[id] = kept[dice.below(kept.size())];
    }
    return saved;
  }
  /// Absent nodes can lie in lost shards too.
  static void lose_and_check(const ListHistory& history, Records nodes, Dice& dice) {
    const std::uint64_t salt = dice();
    const std::uint64_t lost_tenths = dice.below(10);
    const auto is_lost = [&](std::uint64_t id) {
      const std::uint64_t mixed = (id ^ salt) * 0x9E3779B97F4A7C15ULL;
      return id != 0 && ((mixed ^ (mixed >> 31)) * 0xBF58476D1CE4E5B9ULL >> 32) % 10 < lost_tenths;
    };
    std::erase_if(nodes, [&](const auto& node) { return is_lost(node.first); });
    const auto read = [&](std::uint64_t id) -> std::optional<std::string> {
      if (is_lost(id)) return std::nullopt;
      return nodes.contains(id) ? nodes.at(id) : "";
    };
    const auto stored_ids = [](std::string_view end) { return list::pushed_ids_of(end); };
    std::vector<int> found;
    const list::WalkEnd end =
        list::walk_sound_nodes({read, stored_ids}, [&](std::uint64_t, std::string_view node) {
          found.push_back(ListHistory::element_of(node));
        });
    ASSERT_NE(end, list::WalkEnd::kMetErased);
    history.check(found, nodes);
  }

 private:
  const PauseAction no_clear_frees_{"remains.freeing", [] { throw std::runtime_error("cut"); }};
};

TEST_F(SoundWalkTest, ShowsEverySoundElementAndNoOther) {
  for (std::uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    auto numbers = heap().root<List<int>>(std::to_string(seed));
    ListHistory history(seed);
    Dice dice(~seed);
    for (int round = 0; round < 5; ++round) {
      std::vector states{ListHistory::nodes_of(numbers)};
      for (std::uint64_t steps = dice.below(50); steps > 0; --steps) {
        history.step(numbers);
        states.push_back(ListHistory::nodes_of(numbers));
      }
      for (int loss = 0; loss < 40; ++loss)
        ASSERT_NO_FATAL_FAILURE(lose_and_check(history, crash(states, dice), dice));
      history.confirm(numbers);
      for (int loss = 0; loss < 20; ++loss)
        ASSERT_NO_FATAL_FAILURE(lose_and_check(history, states.back(), dice));
    }
  }
}

// Release 0.6 stores only the end's links. Of the IDs -3 to 4, a `clear` may have taken -1 to 2,
// and left 0 and 1. Only the lost -2, -1, 2 and 3 could tell.
TEST(SoundWalk, LimitAnEarlierReleasesElementsLookLikeWhatAClearLeft) {
  const auto read = [](std::uint64_t id) -> std::optional<std::string> {
    const auto place = static_cast<std::int64_t>(id - list::kFirstEndId);
    const list::Links links{.next = id == 0      ? list::kFirstEndId - 3
                                    : place == 4 ? 0
                                                 : id + 1,
                            .previous = id == 0       ? list::kFirstEndId + 4
                                        : place == -3 ? 0
                                                      : id - 1};
    if (place == -2 || place == -1 || place == 2 || place == 3) return std::nullopt;
    return std::string(reinterpret_cast<const char*>(&links), sizeof links);
  };
  const auto stored_ids = [](std::string_view end) { return list::pushed_ids_of(end); };
  std::vector<std::uint64_t> found;
  const list::WalkEnd end = list::walk_sound_nodes(
      {read, stored_ids}, [&](std::uint64_t id, std::string_view) { found.push_back(id); });
  EXPECT_EQ(end, list::WalkEnd::kMetLoss);
  EXPECT_EQ(found, (std::vector{list::kFirstEndId - 3, list::kFirstEndId + 4}));
}

}  // namespace
}  // namespace farheap::testing::sound_walk
