// An opening after a loss tells a list's pushed elements from the remains of a `clear`.
#include <algorithm>
#include <map>
#include <set>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/pause_point.hpp"
#include "containers/common/bytes_of.hpp"
#include "containers/list/list_summary.hpp"
#include "farheap/list.hpp"
#include "faults/lost_shards_test.hpp"

namespace farheap::faults::lost_lists {
namespace {

using containers::bytes_of;
using containers::ListSummary;
using Ints = List<int>;

class LostLists : public LostShardsTest {
 protected:
  static constexpr int kLists = 40;
  static constexpr int kEach = 30;
  /// Elements from here up are to be cleared.
  static constexpr int kCleared = 1000;

  void for_each_list(const auto& change) {
    for (int i = 0; i < kLists; ++i) {
      Ints list = own_heap().root<Ints>(std::to_string(i));
      change(list);
    }
    own_heap().flush();
  }
  void for_each_space(const auto& change) {
    for (int i = 0; i < kLists; ++i) change(space_of<Ints>(std::to_string(i)));
    own_heap().flush();
  }
  static void push_at_both_ends(Ints& list, int middle = 0) {
    for (int i = 1; i <= kEach; ++i) list.push_back(middle + i), list.push_front(middle - i);
  }
  static std::set<int> both_ends() {
    std::set<int> elements;
    for (int i = 1; i <= kEach; ++i) elements.insert({i, -i});
    return elements;
  }
  static void fill_to_clear(Ints& list) { push_at_both_ends(list, kCleared + kEach); }
  static void clear_and_refill(Ints& list) {
    fill_to_clear(list);
    list.clear();
    push_at_both_ends(list);
  }
  /// What release 0.6 saves for a `clear` that frees nothing, and then `push_at_both_ends`.
  static void clear_and_refill_as_release_0_6(const ObjectSpace& space) {
    auto summary = Stored<ListSummary>::load(space.read("s").bytes());
    std::vector<std::uint64_t> ids{0};
    for (int i = kEach; i > 0; --i) ids.push_back(summary.end_ids.begin - i);
    for (int i = 0; i < kEach; ++i) ids.push_back(summary.end_ids.end + i);
    ids.push_back(0);
    summary.size = 0;
    for (int at = 1; at <= 2 * kEach; ++at) {
      const int element = at <= kEach ? at - kEach - 1 : at - kEach;
      space.put(number_key(ids[at]),
                number_key(ids[at + 1]) + number_key(ids[at - 1]) + std::string(bytes_of(element)));
      summary.add(ids[at]);
    }
    const std::string rest(space.read(number_key(0)).bytes().substr(kLinkBytes));
    space.put(number_key(0), number_key(ids[1]) + number_key(ids[ids.size() - 2]) + rest);
    space.put("s", bytes_of(summary));
  }

  /// Each list holds `elements`. Only those from `surely_from` up must be found if they are sound.
  void lose_shards_and_expect(const std::set<int>& elements, int surely_from = -kCleared) {
    std::vector<std::map<int, std::string>> keys;
    for_each_space([&](const ObjectSpace& space) {
      keys.emplace_back();
      for (ObjectScan scan = space.scan(); scan.next();) {
        if (scan.value().size() != kLinkBytes + sizeof(int) || scan.key().size() == 1) continue;
        keys.back()[Stored<int>::load(scan.value().substr(kLinkBytes))] = scan.key();
      }
    });
    lose_shards();
    reopen();
    int with_summary = 0;
    for (int i = 0; i < kLists; ++i) {
      const Ints list = own_heap().root<Ints>(std::to_string(i));
      std::vector<int> found;
      meets_loss([&] { list.for_each_sound([&](int element) { found.push_back(element); }); });
      ASSERT_TRUE(std::ranges::is_sorted(found) && std::ranges::includes(elements, found))
          << ::testing::PrintToString(found);
      if (is_lost(list.space(), "s") || is_lost(list.space(), "m")) continue;
      ++with_summary;
      for (const int element : elements) {
        if (element < surely_from || is_lost(list.space(), keys[i].at(element))) continue;
        ASSERT_TRUE(std::ranges::binary_search(found, element)) << element;
      }
    }
    EXPECT_GT(with_summary, 0);
  }

 private:
  static constexpr std::size_t kLinkBytes = 16;

  const PauseAction no_clear_frees_{"remains.freeing", [] { throw std::runtime_error("cut"); }};
};

TEST_F(LostLists, EverySoundElementOfTheFrontIsFound) {
  std::set<int> elements;
  for_each_list([&](Ints& list) {
    for (int i = 2 * kEach; i > 0; --i) list.push_front(i), elements.insert(i);
  });
  lose_shards_and_expect(elements);
}

TEST_F(LostLists, PoppedAndErasedElementsStayAway) {
  const auto is_erased = [](int element) { return element % 7 == 0; };
  for_each_list([](Ints& list) { push_at_both_ends(list); });
  reopen();
  for_each_list([&](Ints& list) {
    list.pop_front();
    list.pop_back();
    list.push_front(-100);
    list.remove_if(is_erased);
  });
  std::set<int> elements = both_ends();
  std::erase_if(elements, [&](int i) { return is_erased(i) || i == kEach || i == -kEach; });
  elements.insert(-100);
  lose_shards_and_expect(elements);
}

TEST_F(LostLists, WhatClearsThatWereCutShortHaveLeftIsPassedOver) {
  for_each_list([](Ints& list) {
    fill_to_clear(list);
    list.clear();
    clear_and_refill(list);
  });
  for_each_space([](const ObjectSpace& space) { EXPECT_EQ(space.count(), (6 * kEach) + 2); });
  lose_shards_and_expect(both_ends());
}

TEST_F(LostLists, ARebuildAfterACrashFreesTheRemainsAndUsesTheirIdsAgain) {
  for_each_list([](Ints& list) {
    fill_to_clear(list);
    list.clear();
  });
  for_each_space([](const ObjectSpace& space) { space.put("m", ""); });
  reopen();
  for_each_list([](Ints& list) { push_at_both_ends(list); });
  lose_shards_and_expect(both_ends());
}

TEST_F(LostLists, WhatRelease06HasClearedIsNeverShown) {
  for_each_list(fill_to_clear);
  reopen();
  for_each_space(clear_and_refill_as_release_0_6);
  lose_shards_and_expect(both_ends(), /*surely_from=*/kEach);
}

TEST_F(LostLists, WhatRelease06HasClearedAfterAnEarlierClearIsNeverShown) {
  for_each_list([](Ints& list) {
    fill_to_clear(list);
    list.clear();
    fill_to_clear(list);
  });
  reopen();
  for_each_space(clear_and_refill_as_release_0_6);
  lose_shards_and_expect(both_ends(), /*surely_from=*/kEach);
}

TEST_F(LostLists, AListOfRelease06IsSealedByItsNextOpening) {
  for_each_list(fill_to_clear);
  reopen();
  for_each_space(clear_and_refill_as_release_0_6);
  for_each_list([](Ints&) {});
  lose_shards_and_expect(both_ends());
}

// It passes while the bug shows: the summary and its mark have no mirrors.
TEST_F(LostLists, KnownBugAListWhoseSummaryIsLostEndsAtItsFirstLoss) {
  for_each_list([](Ints& list) {
    for (int i = 0; i < kEach; ++i) list.push_back(i);
  });
  lose_shards();
  reopen();
  int skipped = 0;
  for_each_space([&](const ObjectSpace& space) {
    if (!is_lost(space, "s") && !is_lost(space, "m")) return;
    for (int i = 0; i < kEach; ++i)
      skipped += is_lost(space, number_key(ListSummary::kFirstEndId + i)) ? 0 : 1;
    meets_loss([&] { Ints(space).for_each_sound([&](int) { --skipped; }); });
  });
  EXPECT_GT(skipped, 0);
}

TEST(ListSeal, HoldsForOneSummaryAndRangeAndUsesUpNoIds) {
  ListSummary summary;
  summary.add(ListSummary::kFirstEndId);
  summary.add(ListSummary::kFirstMiddleId);
  EXPECT_FALSE(summary.is_sealed_with({}));
  ListSummary stored = summary.sealed({1, 2});
  EXPECT_GE(stored.next_middle_id, summary.next_middle_id + ListSummary::kSealStep);
  EXPECT_TRUE(stored.is_sealed_with({1, 2}));
  EXPECT_FALSE(stored.is_sealed_with({}));
  EXPECT_GE(stored.unsealed().next_middle_id, summary.next_middle_id);
  EXPECT_EQ(stored.unsealed().sealed({1, 2}).next_middle_id, stored.next_middle_id);
  --stored.size;
  EXPECT_FALSE(stored.is_sealed_with({1, 2}));
}

}  // namespace
}  // namespace farheap::faults::lost_lists
