// Clones, migrations, refused insertions and removals free all that is theirs, and nothing else.
#include <atomic>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/pause_point.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/migrate.hpp"
#include "farheap/shared_ptr.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing::rightful_frees {
namespace {

using Field = UniqueField<int>;
using Fields = HashMap<int, Field>;
using Shares = HashMap<int, SharedField<int>>;
using RightfulFreesTest = SmallHeapTest;

struct Message {
  Field body;
  void for_each_owned(auto visit) const { visit(body); }
};
struct Mail : Message {
  Field attachment;
};
struct ListedMail : Mail {
  void for_each_owned(const auto& visit) const {
    Message::for_each_owned(visit), visit(attachment);
  }
};
struct NumberedMessage : Message {
  int number;
};
struct TwoFields : Field {
  Field second;
};
static_assert(detail::hides_owning_field<Mail>() && detail::hides_owning_field<TwoFields>());
static_assert(detail::hides_owning_field<std::optional<Mail>>());
static_assert(!detail::hides_owning_field<ListedMail>() &&
              !detail::hides_owning_field<NumberedMessage>());

const VictimRole kMerger("migration-merger", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  const PauseAction once_renamed("root.freeing", [&] {
    while (true) ++progress.started;
  });
  migrate_root<Fields, Fields>(heap, "orders", 1, [&](Fields& /*old*/, Fields& fresh) {
    fresh.put(1, *heap.root<Fields>("archive").get(1));
  });
});

TEST_F(RightfulFreesTest, ARootThatWasMergedBeforeACrashLeavesItsObjectsToTheSuccessor) {
  heap().root<Fields>("orders");
  heap().root<Fields>("archive").put(1, make_unique<int>(heap(), 7));
  close_heap();
  Victim(kMerger, 0).kill_when([](const Progress& now) { return now.started > 0; });
  heap().remove_root("archive");
  EXPECT_TRUE(heap().root<Fields>("orders").get(1).value().exists());
}

TEST_F(RightfulFreesTest, AHeapFreesItsOwnObjectsInsideAnUpdateOfAClone) {
  Heap documents = open_small_heap("documents");
  auto own = documents.root<Fields>("own");
  own.put(0, make_unique<int>(documents, 1));
  heap().root<Fields>("fields").put(0, make_unique<int>(documents, 2));
  const Ptr<int> erased = own.get(0)->get();
  const Ptr<int> of_the_original = heap().root<Fields>("fields").get(0)->get();
  close_heap();
  Heap::clone("test", "trial");
  Heap trial = open_small_heap("trial");
  trial.root<Fields>("fields").update(0, [&](Field& field) {
    own.erase(0);
    field.reset();
  });
  trial.flush();
  documents.flush();
  EXPECT_FALSE(erased.exists());
  EXPECT_TRUE(of_the_original.exists());
}

TEST_F(RightfulFreesTest, AHeapFreesWhatIsTakenFromItInsideAnUpdateOfAClone) {
  Heap documents = open_small_heap("documents");
  auto own = documents.root<Fields>("own");
  for (const int key : {0, 1, 2}) own.put(key, make_unique<int>(documents, key));
  heap().root<Fields>("fields").put(0, make_unique<int>(documents, 3));
  const Ptr<int> of_the_original = heap().root<Fields>("fields").get(0)->get();
  close_heap();
  Heap::clone("test", "trial");
  Heap trial = open_small_heap("trial");
  trial.root<Fields>("fields").update(0, [&](Field& field) {
    (void)own.take(0);
    own.update(1, [](Field& taken) { return taken.exchange(nullptr); });
    own.update(2, [](Field& taken) { return std::move(taken); });
    return std::move(field);
  });
  trial.flush();
  documents.flush();
  EXPECT_EQ(documents.objects().count(), 1U);
  EXPECT_TRUE(of_the_original.exists());
}

TEST_F(RightfulFreesTest, AHeapFreesWhatMovedWithinItInsideAnUpdateOfAClone) {
  Heap documents = open_small_heap("documents");
  auto own = documents.root<Fields>("own");
  auto row = documents.root<Vector<Field>>("row");
  for (const int number : {0, 1}) row.push_back(make_unique<int>(documents, number));
  own.put(0, make_unique<int>(documents, 2));
  documents.flush();
  heap().root<Fields>("fields").put(0, make_unique<int>(documents, 3));
  const Ptr<int> of_the_original = heap().root<Fields>("fields").get(0)->get();
  close_heap();
  Heap::clone("test", "trial");
  Heap trial = open_small_heap("trial");
  trial.root<Fields>("fields").update(0, [&](Field& field) {
    swap(row[0], row[1]);
    own.update(0, [&](Field& moved) { row.push_back(std::move(moved)); });
    row.push_back(std::move(field));
  });
  trial.flush();
  row.clear();
  documents.flush();
  EXPECT_EQ(documents.objects().count(), 1U);
  EXPECT_TRUE(of_the_original.exists());
}

TEST_F(RightfulFreesTest, ACloneFreesNothingInAnotherHeap) {
  Heap documents = open_small_heap("documents");
  auto fields = heap().root<Fields>("fields");
  auto shares = heap().root<Shares>("shares");
  for (const int key : {0, 1, 2}) {
    fields.put(key, make_unique<int>(documents, key));
    shares.put(key, make_shared<int>(documents, key));
  }
  close_heap();
  Heap::clone("test", "trial");
  Heap trial = open_small_heap("trial");
  const auto drop = [](auto map) {
    map.erase(0);
    EXPECT_TRUE(map.take(1));
  };
  drop(trial.root<Fields>("fields"));
  drop(trial.root<Shares>("shares"));
  trial.root<Fields>("fields").update(2, [](Field& field) { return field.exchange(nullptr); });
  trial.close();
  fields = heap().root<Fields>("fields");
  shares = heap().root<Shares>("shares");
  for (const auto& [key, field] : fields) EXPECT_TRUE(field.exists()) << key;
  for (const auto& [key, field] : shares) EXPECT_TRUE(field.exists()) << key;

  const Ptr<int> object = fields.get(0)->get();
  fields.erase(0);
  heap().flush();
  EXPECT_FALSE(object.exists());
}

TEST_F(RightfulFreesTest, ARefusedRvalueIsFreedUnlessTryEmplaceLeavesItAlone) {
  auto fields = heap().root<Fields>("fields");
  Ptr<int> latest;
  const auto make = [&] {
    const Field field = make_unique<int>(heap(), 1);
    latest = field.get();
    return field;
  };
  EXPECT_TRUE(fields.emplace(7, make()));
  EXPECT_TRUE(latest.exists());
  EXPECT_FALSE(fields.emplace(7, make()));
  EXPECT_FALSE(latest.exists());
  EXPECT_FALSE(fields.insert({7, make()}));
  EXPECT_FALSE(latest.exists());

  const Field kept = make();
  EXPECT_FALSE(fields.emplace(7, kept));
  EXPECT_FALSE(fields.try_emplace(7, Field(kept)));
  fields.put(8, kept);
  EXPECT_TRUE(latest.exists());

  heap().remove_root("fields");
  EXPECT_THROW(fields.insert_or_assign(7, make()), UsageError);
  EXPECT_FALSE(latest.exists());
}

TEST_F(RightfulFreesTest, TheSweepOfAnOpeningLeavesARootThatIsBeingRemoved) {
  heap().root<Fields>("fields").put(1, make_unique<int>(heap(), 7));
  const Ptr<int> object = heap().root<Fields>("fields").get(1)->get();
  close_heap();

  std::atomic<bool> is_unnamed = false;
  std::atomic<bool> is_swept = false;
  const PauseAction before_sweep("leftovers.freeing",
                                 [&] { wait_until([&] { return is_unnamed.load(); }); });
  const PauseAction after_sweep("leftovers.freed", [&] { is_swept = true; });
  const PauseAction in_removal("root.freeing", [&] {
    is_unnamed = true;
    wait_until([&] { return is_swept.load(); });
  });
  heap().remove_root("fields");
  EXPECT_FALSE(object.exists());
  close_heap();
}

}  // namespace
}  // namespace farheap::testing::rightful_frees
