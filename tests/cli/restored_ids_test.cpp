// A heap that is restored from an export keeps its pointers, and names new objects with its own ID.
#include <algorithm>
#include <set>
#include <span>
#include <vector>

#include "base/pause_point.hpp"
#include "cli/shell.hpp"
#include "farheap/farheap.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/catalog/id_blocks.hpp"
#include "runtime/catalog/spare_copies.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/interface/open_heap.hpp"
#include "support/as_named.hpp"

namespace farheap::testing::restored_ids {

struct Link {
  int life = 0;
  UniqueField<Link> older;
};

struct Labelled {
  std::string label;
  Ptr<int> object;
};

namespace {

class RestoredIds : public ShellTest {
 protected:
  static runtime::OpenHeap& inside(const Heap& heap) { return unwrap(heap.objects()).heap(); }
  void export_heap() {
    close_heap();
    std::filesystem::remove(path_);
    ASSERT_EQ(farheap({"heap", "export", "test", path_}).status, 0);
  }
  /// Replaces the heap with the last export.
  void restore() {
    close_heap();
    open_small_heap().destroy();
    ASSERT_EQ(farheap({"heap", "import", path_}).status, 0);
  }
  void start_next_life() {
    export_heap();
    restore();
  }
  std::set<ObjectId> objects() {
    std::set<ObjectId> ids;
    heap().for_each_object([&](ObjectId id, std::string_view) { ids.insert(id); });
    return ids;
  }
  /// An object of each of this many lives. Each owns the one before it.
  std::set<ObjectId> make_links_over_lives(int lives) {
    std::set<ObjectId> made{heap().root<Link>("newest").id()};
    for (int life = 0; life < lives; ++life) {
      if (life != 0) start_next_life();
      UniquePtr<Link> link = make_unique<Link>(heap(), life);
      made.insert(link.id());
      heap().root<Link>("newest").update([&](Link& newest) {
        as_named(link.write())->older.reset(newest.older.exchange(nullptr));
        newest.older.reset(std::move(link));
      });
    }
    return made;
  }

 private:
  cluster::ScratchFolder folder_;
  std::string path_ = folder_.path() / "export";
};

TEST_F(RestoredIds, CollectFollowsThePointersOfEveryLife) {
  const std::set<ObjectId> live = make_links_over_lives(3);
  const ObjectId kept = heap().make<int>(0).id();
  heap().make<int>(0);
  start_next_life();
  heap().make<int>(0);
  close_heap();
  EXPECT_EQ(Heap::collect("test", {}, [&](ObjectId id, std::string_view) { return id == kept; }),
            2U);
  EXPECT_EQ(Heap::collect("test", {}, kNoPointersElsewhere), 1U);
  EXPECT_EQ(objects(), live);
}

TEST_F(RestoredIds, ObjectsAreStillFetchedAheadInTheOrderOfTheirMaking) {
  std::vector<Ptr<int>> made(8000);
  for (Ptr<int>& each : made) each = heap().make<int>(7);
  start_next_life();
  // Nothing is guessed until the opening has looked for unfinished frees.
  auto& hooks = runtime::core_of(heap().objects()).heap().hooks();
  ASSERT_TRUE(eventually(
      [&] { return hooks.may_guess(Stored<std::uint64_t>::load(made[7000].id().key())); }));
  for (std::size_t i = 5000; i < 7000; i += 100) ASSERT_EQ(made[i].load(), 7);
  static_cast<void>(made[0].is_local());  // It stops further guesses.
  const std::uint64_t fetches = runtime::core_of(heap().objects()).stats().misses;
  EXPECT_EQ(made[7000].load(), 7);
  EXPECT_EQ(runtime::core_of(heap().objects()).stats().misses, fetches);
}

TEST_F(RestoredIds, AnOwnerFreesTheObjectsOfEveryLifeAsItsOwnHeaps) {
  make_links_over_lives(3);
  const Ptr<Link> newest = heap().root<Link>("newest");
  newest.store({});
  EXPECT_EQ(objects(), std::set{newest.id()});
}

TEST_F(RestoredIds, NoBlockOfASortsCopyEndsInsideAPointerOfAnyLife) {
  constexpr int kElementsOfEachLife = 5000;
  const auto open = [&] { return heap().root<Vector<Labelled>>("vector"); };
  for (int life = 0; life < 2; ++life) {
    if (life != 0) start_next_life();
    for (int i = 0; i < kElementsOfEachLife; ++i)
      open().push_back({std::string(i % 3, 'x'), heap().make<int>(i)});
  }
  Vector<Labelled> vector = open();
  const auto empty_and_be_replaced = [&](auto all) {
    std::fill(all.begin(), all.end(), Labelled{});
    heap().flush();
    EXPECT_EQ(Heap::collect("test", {.take_over = true, .wait_for_owner = Milliseconds(0)},
                            kNoPointersElsewhere),
              0U);
  };
  EXPECT_THROW(vector.rearrange(empty_and_be_replaced), Fenced);
}

TEST_F(RestoredIds, APointerThatTheOriginalMadeLaterNamesNoObject) {
  const Ptr<int> exported = heap().make<int>(-1);
  export_heap();
  const std::uint64_t original = exported.id().heap;
  restore();
  const SharedPtr<int> made = make_shared<int>(heap(), 7);
  const Ptr<int> stale(ObjectId{original, made.id().number});

  EXPECT_EQ(exported.load(), -1);
  EXPECT_THROW(stale.load(), NotFound);
  EXPECT_THROW(stale.store(0), NotFound);
  EXPECT_FALSE(stale.exists());
  stale.free();
  heap().atomically([&](Group& group) {
    EXPECT_FALSE(group.exists(stale));
    group.free(stale);
  });
  // As when another heap drops a field that it had stored before this one was restored.
  for (const auto sharing : {detail::Sharing::kUnique, detail::Sharing::kShared})
    detail::give_up({stale.id(), sharing});
  heap().flush();
  EXPECT_EQ(made.load(), 7);
  EXPECT_EQ(detail::count_owners(made.id()), 1U);
}

TEST_F(RestoredIds, NoLifeFindsWhatAnotherMadeAfterTheExport) {
  const Ptr<int> exported = heap().make<int>(-1);
  export_heap();
  const Ptr<int> of_original = heap().make<int>(0);
  std::vector<Ptr<int>> of_siblings;
  for (int life = 1; life < 4; ++life) {
    restore();
    const Ptr<int> made = heap().make<int>(life);
    EXPECT_EQ(exported.load(), -1);
    EXPECT_THROW(of_original.load(), NotFound);
    for (const Ptr<int> stale : of_siblings) EXPECT_THROW(stale.load(), UsageError);
    of_siblings.push_back(made);
  }
}

// The fields are the original's at first, and then another import's.
TEST_F(RestoredIds, AnotherHeapGetsRidOfFieldsThatARestoreHasLeftDangling) {
  Heap other = open_small_heap("other");
  auto fields = other.root<Queue<UniqueField<int>>>("fields");
  heap().make<int>(0);
  export_heap();
  for (const bool is_of_original : {true, false}) {
    for (int i = 0; i < 3; ++i) fields.push_back(make_unique<int>(heap(), i));
    other.flush();
    restore();
    const Ptr<int> live = heap().make<int>(7);

    if (!is_of_original) {
      EXPECT_THROW((void)fields.pop_front(), UsageError);
      fields[0].store({});
    }
    (void)fields.pop_front();
    EXPECT_EQ(fields.size(), 2U);
    fields.clear();
    other.flush();
    heap().flush();
    EXPECT_EQ(live.load(), 7);
  }
}

TEST_F(RestoredIds, AMigrationCarriesOverTheObjectsOfEveryLife) {
  using Old = Vector<UniqueField<int>>;
  using Fresh = HashMap<int, UniqueField<int>>;
  std::set<ObjectId> kept;
  for (int life = 0; life < 2; ++life) {
    for (int i = 0; i < 2; ++i) heap().root<Old>("root").push_back(make_unique<int>(heap(), i));
    kept.insert(heap().root<Old>("root").at((2 * life) + 1).get().id());
    if (life == 0) start_next_life();
  }
  migrate_root<Old, Fresh>(heap(), "root", 1, [](Old& old, Fresh& fresh) {
    for (const int i : {1, 3}) fresh.put(i, old.at(i));
  });
  close_heap();
  EXPECT_EQ(objects(), kept);
  heap().root<Fresh>("root").clear();
  close_heap();
  EXPECT_EQ(objects(), std::set<ObjectId>{});
}

// Each round fences the owner one send later.
TEST_F(RestoredIds, AnImportOutlastsACrashAtEachStepOfItsFirstObject) {
  const ObjectId exported = heap().make<int>(-1).id();
  export_heap();
  bool has_crashed = true;
  for (int sends = 0; has_crashed; ++sends) {
    restore();
    Heap doomed = open_small_heap();
    try {
      std::atomic<int> left = sends;
      runtime::Outbox& outbox = runtime::core_of(doomed.objects()).heap().outbox();
      const PauseAction crash("outbox.send", [&] {
        if (left-- == 0) outbox.fail(std::make_exception_ptr(Fenced("planted")));
      });
      doomed.make<int>(0);
      doomed.flush();
      has_crashed = false;
    } catch (const Fenced&) {  // NOLINT(bugprone-empty-catch)
    }
    Heap next = Heap::open("test", {.take_over = true, .wait_for_owner = Milliseconds(0)});
    const Ptr<int> made = next.make<int>(1);
    next.close();
    EXPECT_THROW(doomed.close(), Fenced);
    const std::set<ObjectId> all = objects();
    EXPECT_TRUE(all.contains(exported) && all.contains(made.id())) << sends;
    EXPECT_EQ(made.load(), 1);
  }
}

TEST_F(RestoredIds, TwoImportsOfOneExportNeverGiveOutTheSamePointer) {
  const Ptr<int> exported = heap().make<int>(-1);
  export_heap();
  restore();
  const Ptr<int> of_sibling = heap().make<int>(1);
  restore();
  const Ptr<int> made = heap().make<int>(2);
  EXPECT_NE(made.id().heap, of_sibling.id().heap);
  EXPECT_THROW(of_sibling.load(), UsageError);
  EXPECT_EQ(exported.load(), -1);
  close_heap();
  heap();
  EXPECT_EQ(made.load(), 2);
}

TEST_F(RestoredIds, AnImportOfAnEarlierReleaseTakesItsOwnIdWithItsFirstObject) {
  constexpr std::uint64_t kOriginal = 77;
  const auto settings = [&] { return inside(heap()).open_space(0, ""); };
  const Ptr<int> old(ObjectId{kOriginal, heap().make<int>(1).id().number});
  settings().put("pointer-id", ObjectId{0, kOriginal}.key());
  settings().put("format", "3");
  inside(heap()).open_space(runtime::SpareCopies::kContainer, "").clear();
  close_heap();
  EXPECT_EQ(objects(), std::set{old.id()});
  close_heap();
  EXPECT_EQ(settings().read("format").bytes(), "3");

  const Ptr<int> made = heap().make<int>(2);
  EXPECT_EQ(made.id().heap, inside(heap()).id());
  EXPECT_EQ(settings().read("format").bytes(), "5");
  start_next_life();
  EXPECT_EQ(objects(), (std::set{old.id(), made.id()}));
  EXPECT_EQ(old.load() + made.load(), 3);
}

TEST_F(RestoredIds, ALifeThatMakesNothingAddsNoId) {
  heap().make<int>(0);
  for (int life = 0; life < 3; ++life) start_next_life();
  EXPECT_EQ(inside(heap()).catalog().pointer_ids().entries().size(), 2U);
}

TEST_F(RestoredIds, AnImportStartsAboveBlocksThatOnlyTheSpareCopiesKnowOf) {
  constexpr std::uint64_t kTakenWhileLost = 1000;
  heap().make<int>(0);
  runtime::SpareCopies(inside(heap()), "id-block", UINT32_MAX)
      .write(ObjectId{0, kTakenWhileLost}.key());
  start_next_life();
  EXPECT_GT(heap().make<int>(0).id().number >> runtime::IdBlocks::kBlockBits, kTakenWhileLost);
}

TEST_F(RestoredIds, AnExportWhoseSettingsWereLostGoesByTheirSpareCopies) {
  const Ptr<int> first = heap().make<int>(1);
  start_next_life();
  const Ptr<int> second = heap().make<int>(2);
  close_heap();
  Heap copy = open_small_heap("copy");
  const std::vector<protocol::ContainerId> lasting = inside(heap()).catalog().lasting_containers();
  for (const protocol::ContainerId id : std::span(lasting).subspan(1)) {  // All but the settings.
    const ObjectSpace to = inside(copy).open_space(id, "");
    for (ObjectScan scan = inside(heap()).open_space(id, "").scan(); scan.next();)
      to.put(scan.key(), scan.value());
  }
  inside(copy).catalog().adopt_pointers(first.id().heap);
  copy.close();
  close_heap();

  copy = open_small_heap("copy");
  EXPECT_GT(copy.make<int>(3).id().number, second.id().number);
  EXPECT_EQ(first.load(), 1);
  EXPECT_EQ(second.load(), 2);
}

TEST_F(RestoredIds, ImportsLeaveTheTopBitsOfIdsFree) {
  constexpr std::uint64_t kImports = 4;
  const std::uint64_t first = heap().make<int>(0).id().number;
  std::uint64_t last = first;
  for (std::uint64_t import = 0; import < kImports; ++import) {
    start_next_life();
    last = heap().make<int>(0).id().number;
  }
  EXPECT_LT(first + ((last - first) / kImports * 60'000), std::uint64_t{1} << 48);
}

TEST_F(RestoredIds, OpeningsLeaveTicketsRoomForTheirSerialNumbers) {
  const std::uint64_t first = heap().make<int>(0).id().number;
  std::uint64_t last = first;
  for (int opening = 0; opening < 5; ++opening) {
    close_heap();
    const std::uint64_t next = heap().make<int>(0).id().number;
    EXPECT_GT(next, std::exchange(last, next));
  }
  EXPECT_LT(last - first, std::uint64_t{1} << 24);
}

TEST_F(RestoredIds, AnOwnerThatRunsOutTakesMoreWhichTheNextDoesNotIssue) {
  runtime::Catalog& catalog = unwrap(heap().objects()).heap().catalog();
  std::uint64_t last = catalog.new_id();
  const std::uint64_t beyond_its_first = last + runtime::IdBlocks::kFewestIds + 1;
  while (last < beyond_its_first) {
    const std::uint64_t next = catalog.new_id();
    ASSERT_GT(next, std::exchange(last, next));
  }
  close_heap();
  EXPECT_GT(heap().make<int>(0).id().number, last);
}

}  // namespace
}  // namespace farheap::testing::restored_ids
