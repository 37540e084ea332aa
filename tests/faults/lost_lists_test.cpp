// An opening after a loss finds a list's sound elements, whichever of its other records are lost.
#include <algorithm>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/pause_point.hpp"
#include "containers/list/sound_walk.hpp"
#include "faults/lost_shards_test.hpp"
#include "support/list_history.hpp"

namespace farheap::faults::lost_lists {
namespace {

using testing::ListHistory;

class LostLists : public LostShardsTest {
 protected:
  static constexpr std::size_t kLists = 64;

  LostLists() {
    for (std::size_t seed = 0; seed < kLists; ++seed) histories_.emplace_back(seed);
  }
  List<int> list(std::size_t index) { return own_heap().root<List<int>>(std::to_string(index)); }
  void change_all(int steps) {
    for (std::size_t i = 0; i < kLists; ++i) {
      List<int> numbers = list(i);
      for (int step = 0; step < steps; ++step) histories_[i].step(numbers);
    }
  }
  void flush() {
    for (std::size_t i = 0; i < kLists; ++i) histories_[i].confirm(list(i));
    own_heap().flush();
  }
  /// Saves what the lists have changed, but not their erasures or summaries.
  void crash() {
    for (std::size_t i = 0; i < kLists; ++i) unwrap(list(i).space()).save_all();
    reopen();
  }
  /// All but the end.
  static ListHistory::Records sound_nodes_of(const List<int>& numbers) {
    ListHistory::Records sound;
    meets_loss([&] {
      for (ObjectScan scan = numbers.space().scan(); scan.next();) {
        if (scan.key().size() != 1) sound[Stored<std::uint64_t>::load(scan.key())] = scan.value();
      }
    });
    sound.erase(0);
    return sound;
  }
  void lose_shards_and_check() {
    lose_shards();
    reopen();
    int without_summary = 0;
    for (std::size_t i = 0; i < kLists; ++i) {
      SCOPED_TRACE(i);
      const List<int> numbers = list(i);
      std::vector<int> found;
      meets_loss([&] { numbers.for_each_sound([&](int element) { found.push_back(element); }); });
      ASSERT_NO_FATAL_FAILURE(histories_[i].check(found, sound_nodes_of(numbers)));
      without_summary += is_lost(numbers.space(), "s") || is_lost(numbers.space(), "m") ? 1 : 0;
    }
    EXPECT_GT(without_summary, 0);
  }

 private:
  std::vector<ListHistory> histories_;
  const PauseAction no_clear_frees_{"remains.freeing", [] { throw std::runtime_error("cut"); }};
};

TEST_F(LostLists, AfterAFlush) {
  change_all(100);
  flush();
  lose_shards_and_check();
}

TEST_F(LostLists, AfterACrash) {
  change_all(80);
  flush();
  change_all(20);
  crash();
  lose_shards_and_check();
}

TEST_F(LostLists, AfterARebuildAndMoreChanges) {
  change_all(60);
  crash();
  change_all(60);
  flush();
  lose_shards_and_check();
}

// Release 0.6 stores only the end's links.
TEST_F(LostLists, AnEarlierReleasesListIsSearchedIfItsSummaryRulesOutAClear) {
  constexpr int kEach = 30;
  for (std::size_t i = 0; i < kLists; ++i) {
    List<int> numbers = list(i);
    for (int element = 0; element < kEach && i % 2 == 1; ++element) numbers.push_back(1000);
    numbers.clear();
    for (int element = 1; element <= kEach; ++element)
      numbers.push_back(element), numbers.push_front(-element);
    const std::string end = ListHistory::nodes_of(numbers).at(0);
    numbers.space().put(number_key(0), end.substr(0, ListHistory::kLinkBytes));
  }
  own_heap().flush();
  lose_shards();
  reopen();
  int searched = 0;
  for (std::size_t i = 0; i < kLists; ++i) {
    const List<int> numbers = list(i);
    std::size_t found = 0;
    meets_loss([&] {
      numbers.for_each_sound([&](int element) {
        EXPECT_NE(element, 1000);
        ++found;
      });
    });
    if (i % 2 == 1 || is_lost(numbers.space(), "s") || is_lost(numbers.space(), "m")) continue;
    EXPECT_EQ(found, sound_nodes_of(numbers).size());
    ++searched;
  }
  EXPECT_GT(searched, 0);
}

// Those openings cannot count the nodes, and so must trust the end node.
TEST_F(LostLists, AClearIsRememberedByAnOpeningBesideALostShard) {
  constexpr int kEach = 40;
  for (std::size_t i = 0; i < kLists; ++i) {
    for (int element = 0; element < kEach; ++element) list(i).push_back(1000);
    list(i).clear();
  }
  own_heap().flush();
  forget_two_servers();
  reopen();
  learn_of_loss(own_heap());
  for (std::size_t i = 0; i < kLists; ++i) {
    for (int element = 1; element <= kEach; ++element)
      list(i).push_back(element), list(i).push_front(-element);
  }
  own_heap().flush();
  stage().heal();
  wait_until_whole();
  for (std::size_t i = 0; i < kLists; ++i) {
    const ListHistory::Records nodes = ListHistory::nodes_of(list(i));
    const std::string& end = nodes.at(0);
    const ItemRange doubtful = Stored<ItemRange>::load(end.substr(end.size() - sizeof(ItemRange)));
    for (const auto& [id, node] : nodes) {
      if (id == 0) continue;
      ASSERT_EQ(doubtful.contains(id), ListHistory::element_of(node) == 1000);
    }
  }
}

// Release 0.6 stores only the end's links. If the format's record is lost, it may also open a later
// heap, and leaves the rest of that node as it was.
class ListsThatAnEarlierReleaseCleared : public LostLists {
 protected:
  static constexpr int kEach = 30;
  static constexpr int kCleared = 1000;

  void fill(std::size_t index) {
    for (int element = 1; element <= kEach; ++element)
      list(index).push_back(element), list(index).push_front(-element);
  }
  void clear_all(bool keeps_ranges, bool refills) {
    for (std::size_t i = 0; i < kLists; ++i) {
      List<int> numbers = list(i);
      for (int element = 0; element < kEach; ++element)
        numbers.push_back(kCleared), numbers.push_front(kCleared);
      const std::string ranges =
          ListHistory::nodes_of(numbers).at(0).substr(ListHistory::kLinkBytes);
      numbers.clear();
      if (refills) fill(i);
      const std::string links =
          ListHistory::nodes_of(numbers).at(0).substr(0, ListHistory::kLinkBytes);
      numbers.space().put(number_key(0), keeps_ranges ? links + ranges : links);
    }
    own_heap().flush();
  }
  /// Fills them beside lost shards, which then return. Later every other element is lost.
  void refill_and_check() {
    forget_two_servers();
    reopen();
    learn_of_loss(own_heap());
    for (std::size_t i = 0; i < kLists; ++i) fill(i);
    own_heap().flush();
    stage().heal();
    wait_until_whole();
    for (std::size_t i = 0; i < kLists; ++i) ASSERT_NO_FATAL_FAILURE(expect_even_ones(i));
    // An opening that can count frees what the `clear` left. A search must still be short.
    reopen();
    for (std::size_t i = 0; i < kLists; ++i) {
      list(i).push_back(0), list(i).pop_back();
      ASSERT_NO_FATAL_FAILURE(expect_even_ones(i));
    }
  }

 private:
  void expect_even_ones(std::size_t index) {
    const ListHistory::Records nodes = ListHistory::nodes_of(list(index));
    const auto read = [&](std::uint64_t id) -> std::optional<std::string> {
      if (!nodes.contains(id)) return std::nullopt;
      if (id != 0 && ListHistory::element_of(nodes.at(id)) % 2 != 0) return std::nullopt;
      return nodes.at(id);
    };
    const auto ids = [](std::string_view end) { return containers::list::pushed_ids_of(end); };
    std::vector<int> found;
    containers::list::walk_sound_nodes({read, ids}, [&](std::uint64_t, std::string_view node) {
      found.push_back(ListHistory::element_of(node));
    });
    std::vector<int> even;
    for (int element = -kEach; element <= kEach; element += 2) {
      if (element != 0) even.push_back(element);
    }
    ASSERT_EQ(found, even);
  }
};

TEST_F(ListsThatAnEarlierReleaseCleared, UseNoIdAgainBesideALostShard) {
  clear_all(/*keeps_ranges=*/false, /*refills=*/false);
  refill_and_check();
}

TEST_F(ListsThatAnEarlierReleaseCleared, PassNoStaleRangesOn) {
  clear_all(/*keeps_ranges=*/true, /*refills=*/false);
  refill_and_check();
}

TEST_F(ListsThatAnEarlierReleaseCleared, AreNotSearchedByStaleRanges) {
  clear_all(/*keeps_ranges=*/true, /*refills=*/true);
  lose_shards();
  reopen();
  for (std::size_t i = 0; i < kLists; ++i) {
    std::vector<int> found;
    meets_loss([&] { list(i).for_each_sound([&](int element) { found.push_back(element); }); });
    ASSERT_EQ(std::ranges::count(found, kCleared), 0);
  }
}

}  // namespace
}  // namespace farheap::faults::lost_lists
