// Journals and sorts in a full pool, beside other heaps that want the same room.
#include <future>

#include "base/pause_point.hpp"
#include "faults/fault_test.hpp"

namespace farheap::faults {
namespace {

class BorrowedRoom : public FaultTest {
 protected:
  using TextMap = HashMap<int, std::string>;
  static constexpr std::uint64_t kServerBytes = 32 * kMiB;

  static Heap open_named(const std::string& name, std::size_t budget_bytes = 128 * kMiB) {
    return Heap::open(name, {.timeout = 10s, .runtime = Runtime({.budget_bytes = budget_bytes})});
  }
  void fill_with_rival() {
    rival_end_ = table().fill_pool(1, rival_end_).end;
    heap().flush();
  }

 private:
  std::uint32_t rival_end_ = 0;
};

TEST_F(BorrowedRoom, ServesTheJournalsOfSeveralHeapsInTurn) {
  constexpr int kInGroup = 120;
  constexpr int kRounds = 4;
  start(2, kServerBytes);
  std::vector<Heap> heaps;
  for (int index = 0; index < 6; ++index) {
    Heap& each = heaps.emplace_back(open_named(std::to_string(index)));
    TextMap texts = each.root<TextMap>("texts");
    for (int key = 0; key < kInGroup; ++key) texts.put(key, std::string(10'000, 'a'));
    each.flush();
  }
  open();
  fill_with_rival();
  const auto overwrite = [](Heap& each) {
    TextMap texts = each.root<TextMap>("texts");
    for (int round = 0; round < kRounds; ++round) {
      each.atomically([&](Group& group) {
        for (int key = 0; key < kInGroup; ++key)
          group.update(texts, key, [](std::string& text) { ++text[0]; });
      });
      each.flush();
    }
    return texts.get(kInGroup - 1).value()[0];
  };
  std::vector<std::future<char>> writers;
  for (Heap& each : heaps)
    writers.push_back(std::async(std::launch::async, overwrite, std::ref(each)));
  for (auto& writer : writers) EXPECT_EQ(writer.get(), 'a' + kRounds);
}

TEST_F(BorrowedRoom, ThatASortFreesIsNotSoldToAnotherHeap) {
  constexpr int kTexts = 800;
  const auto text = [](int number) {
    return std::to_string(1000 + number) + std::string(number < kTexts / 2 ? 20'000 : 10, 'x');
  };
  start(2, kServerBytes);
  open();
  Heap sorter = open_named("sorter");
  auto texts = sorter.root<Vector<std::string>>("texts");
  for (int number = kTexts; number-- != 0;) texts.push_back(text(number));
  // The pool is left with room for the sort's copy, and not for a third one.
  auto ballast = sorter.root<TextMap>("ballast");
  for (int key = 0; key < kTexts * 3 / 4; ++key) ballast.put(key, text(0));
  sorter.flush();
  fill_with_rival();
  ballast.clear();
  sorter.flush();

  PauseGate emptied("undo.emptied");
  auto sort = std::async(std::launch::async, [&] { texts.sort(); });
  emptied.wait_until_reached();
  fill_with_rival();
  emptied.release();
  sort.get();
  sorter.flush();
  for (int number = 0; number < kTexts; ++number) ASSERT_TRUE(texts[number].load() == text(number));
}

TEST_F(BorrowedRoom, IsNotNeededByAPlainWriteThatEnlargesAJustGroupedObject) {
  start(2, 12 * kMiB);
  open();
  Heap grower = open_named("grower", 512 * kMiB);
  auto texts = grower.root<TextMap>("texts");
  auto ballast = grower.root<TextMap>("ballast");
  for (int key = 0; key < 360; ++key) ballast.put(key, std::string(10'000, 'b'));
  grower.flush();
  fill_with_rival();
  ballast.clear();
  const std::string large(3'000'000, 'x');  // It fits once, but not in a journal too.
  for (int round = 0; round < 4; ++round) {
    for (const int key : {0, 1}) texts.put(key, "a");
    grower.flush();
    if (round == 0) std::this_thread::sleep_for(1s);  // For the allowances to follow.
    grower.atomically([&](Group& group) {
      for (const int key : {0, 1}) group.update(texts, key, [](std::string& text) { ++text[0]; });
    });
    texts.put(0, large);
    ASSERT_NO_THROW(grower.flush());
  }
  grower.close();
  grower = open_named("grower");
  EXPECT_TRUE(grower.root<TextMap>("texts").get(0) == large);
  EXPECT_EQ(grower.root<TextMap>("texts").get(1), "b");
}

TEST_F(BorrowedRoom, LeavesARepairItsRoom) {
  constexpr int kInGroup = 280;  // Its journal is well over what a full pool leaves unused.
  start(3, 24 * kMiB);
  Heap borrower = open_named("borrower");
  auto texts = borrower.root<TextMap>("texts");
  for (int key = 0; key < kInGroup; ++key) texts.put(key, std::string(10'000, 'a'));
  const auto change_all = [&](Group& group) {
    for (int key = 0; key < kInGroup; ++key)
      group.update(texts, key, [](std::string& text) { ++text[0]; });
  };
  borrower.atomically(change_all);
  borrower.flush();
  Table(borrower).fill_pool(1);
  borrower.flush();
  wait_until_whole();
  {
    PauseGate journaled("groups.journaled");
    borrower.atomically(change_all);
    journaled.wait_until_reached();
    stage().kill(server(0));
    journaled.release();
  }
  wait_for_servers(2);
  EXPECT_NO_THROW(borrower.flush());

  stage().restart(server(0));
  wait_until_whole();
  insist([&] { borrower.flush(); });
  borrower.close();
  borrower = open_named("borrower");
  texts = borrower.root<TextMap>("texts");
  for (int key = 0; key < kInGroup; ++key) ASSERT_EQ(texts.get(key).value()[0], 'c');
}

}  // namespace
}  // namespace farheap::faults
