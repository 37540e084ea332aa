// An object lives while a field names it: one that a read guard shows, one that a group has read,
// and one whose holder is remote.
#include <gmock/gmock.h>

#include <atomic>
#include <cstdint>
#include <memory>
#include <string_view>
#include <thread>
#include <utility>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::shown_fields {

struct Document {
  UniqueField<int> text;
};
struct Order {
  UniqueField<Document> draft;
};

namespace {

class ShownFieldsTest : public SmallHeapTest {
 protected:
  auto documents() { return heap().root<HashMap<int, Document>>("documents"); }
  Document fresh(int text) { return {make_unique<int>(heap(), text)}; }
  std::uint64_t objects() {
    std::uint64_t count = 0;
    heap().for_each_object([&](ObjectId, std::string_view) { ++count; });
    return count;
  }
  /// The second document has replaced the first, which the guard shows.
  void expect_kept_until_it_ends(ReadGuard<Document> first) {
    EXPECT_TRUE(first->text.exists());
    first.reset();
    EXPECT_EQ(objects(), 1U);
  }
  /// Leaves a copy of a draft, whose holder is remote and has been given up.
  Document copy_and_drop_draft() {
    auto orders = heap().root<HashMap<int, Order>>("orders");
    orders.put(1, {make_unique<Document>(heap(), fresh(1))});
    const Ptr<Document> stored = orders.at(1).draft.get();
    const Document draft = stored.load();
    stored.evict();
    orders.erase(1);
    return draft;
  }
};

/// Holds the background's free until the test's thread has been seen to wait for it.
class FreeOnceAwaited {
 public:
  FreeOnceAwaited() = default;
  FreeOnceAwaited(const FreeOnceAwaited&) = delete;
  FreeOnceAwaited& operator=(const FreeOnceAwaited&) = delete;
  ~FreeOnceAwaited() { *may_free_ = true; }

 private:
  const std::shared_ptr<std::atomic<bool>> may_free_ = std::make_shared<std::atomic<bool>>();
  const PauseAction hold_{"owned.freeing",
                          [go = may_free_] { wait_until([&] { return go->load(); }); }};
  const PauseAction release_{"frees.awaited", [go = may_free_] { *go = true; }};
};

TEST_F(ShownFieldsTest, APutUnderAReadGuardFreesNothingThatItShows) {
  documents().put(1, fresh(1));
  auto first = documents().find(1);
  documents().put(1, fresh(2));
  expect_kept_until_it_ends(std::move(first));
}

TEST_F(ShownFieldsTest, NorDoesASecondWrite) {
  documents().put(1, fresh(1));
  auto first = documents().find(1);
  documents().update(1, [](Document&) {});
  documents().update(1, [&](Document& document) { document = fresh(2); });
  expect_kept_until_it_ends(std::move(first));
}

TEST_F(ShownFieldsTest, NorDoesTheUpdateInWhichTheGuardWasTaken) {
  documents().put(1, fresh(1));
  ReadGuard<Document> first;
  documents().update(1, [&](Document& document) {
    first = documents().find(1);
    document = fresh(2);
  });
  expect_kept_until_it_ends(std::move(first));
}

TEST_F(ShownFieldsTest, AGuardFromAGroupsBodyKeepsItsObjects) {
  documents().put(1, fresh(1));
  ReadGuard<Document> first;
  heap().atomically([&](Group&) { first = documents().find(1); });
  on_new_thread([&] { documents().put(1, fresh(2)); });
  expect_kept_until_it_ends(std::move(first));
}

TEST_F(ShownFieldsTest, SoDoesAViewOfAVectorOfFields) {
  std::vector<Document> pages;
  pages.push_back(fresh(1));
  const auto book = heap().make<std::vector<Document>>(std::move(pages));
  {
    const auto view = *book.read();
    book.store(std::vector<Document>());
    EXPECT_TRUE(view[0].text.exists());
  }
  EXPECT_EQ(objects(), 1U);
}

TEST_F(ShownFieldsTest, WhatTheGuardShowsCanBeStoredAgain) {
  documents().put(1, fresh(1));
  {
    const auto first = documents().find(1);
    documents().put(1, fresh(2));
    documents().put(0, *first);
  }
  EXPECT_EQ(documents().at(0).text.load(), 1);
  EXPECT_EQ(objects(), 2U);
}

TEST_F(ShownFieldsTest, ACopyThatALargeGroupReadsWithNoPinDoesNotDangle) {
  constexpr int kLast = 100;
  auto map = documents();
  for (int key = 0; key <= kLast; ++key) map.put(key, fresh(1));
  bool is_at_last = false;
  bool is_replaced = false;
  const PauseAction replace("group.read_unpinned", [&] {
    if (is_at_last && !std::exchange(is_replaced, true))
      on_new_thread([&] { map.put(kLast, fresh(2)); });
  });
  const Document copy = heap().atomically([&](Group&) {
    for (int key = 0; key < kLast; ++key) map.contains(key);
    is_at_last = true;
    return Document(*map.get(kLast));
  });
  ASSERT_TRUE(is_replaced);
  EXPECT_TRUE(copy.text.exists());
}

TEST_F(ShownFieldsTest, ACopyIsStoredThoughItsHolderWasRemote) {
  const FreeOnceAwaited background;
  const Document draft = copy_and_drop_draft();
  documents().put(1, draft);
  EXPECT_EQ(documents().at(1).text.load(), 1);
}

TEST_F(ShownFieldsTest, SoItIsUnderAWriteGuard) {
  documents().put(1, {});
  const FreeOnceAwaited background;
  const Document draft = copy_and_drop_draft();
  {
    auto guard = documents().find_for_write(1);
    guard->text = draft.text;
  }
  EXPECT_EQ(documents().at(1).text.load(), 1);
  EXPECT_NO_THROW(heap().flush());
}

TEST_F(ShownFieldsTest, AStoreDoesNotWaitForATemporaryThatItsOwnGuardKeeps) {
  ReadGuard<Document> shown;
  {
    auto drafts = heap().temporary<HashMap<int, Document>>();
    drafts.put(1, fresh(1));
    shown = drafts.find(1);
  }
  EXPECT_THROW(documents().put(1, *shown), UsageError);
}

TEST_F(ShownFieldsTest, AStoreThatWaitsForThatGivesWayToAReader) {
  auto map = documents();
  map.put(1, fresh(2));
  std::atomic<bool> may_free = false;
  std::atomic<bool> is_waiting = false;
  const PauseAction hold("owned.freeing", [&] { wait_until([&] { return may_free.load(); }); });
  const PauseAction note("frees.awaited", [&] { is_waiting = true; });
  const Document draft = copy_and_drop_draft();
  std::jthread reader([&] {
    wait_until([&] { return is_waiting.load(); });
    EXPECT_EQ(map.at(1).text.load(), 2);
  });
  EXPECT_THAT([&] { map.put(1, draft); },
              ::testing::ThrowsMessage<Unavailable>(::testing::HasSubstr("readers are waiting")));
  reader.join();
  may_free = true;
  map.put(1, draft);
  EXPECT_EQ(map.at(1).text.load(), 1);
  heap().flush();
}

}  // namespace
}  // namespace farheap::testing::shown_fields
