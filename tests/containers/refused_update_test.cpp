// An update that throws gives back the objects that were moved into its value, or spares them.
#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>

#include <atomic>
#include <functional>
#include <span>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/list.hpp"
#include "farheap/shared_ptr.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::refused_update {

struct Job {
  UniqueField<int> payload, spare;
  SharedField<int> style;
};
struct Book {
  std::string notes;
  std::vector<SharedField<int>> styles;
};
struct NotedJob {
  std::string notes;
  UniqueField<int> payload;
};

namespace {

// NOLINTBEGIN(bugprone-use-after-move)
class RefusedUpdateTest : public SmallHeapTest {
 protected:
  HashMap<int, Job> jobs() { return heap().root<HashMap<int, Job>>("jobs"); }
  HashMap<int, Book> books() { return heap().root<HashMap<int, Book>>("books"); }
  Job fresh() { return {make_unique<int>(heap(), 1), {}, make_shared<int>(heap(), 2)}; }
  std::uint64_t objects() {
    std::uint64_t count = 0;
    heap().for_each_object([&](ObjectId, std::string_view) { ++count; });
    return count;
  }
  static auto then_throwing(auto change) {
    return [change](auto&& value) {
      change(value);
      throw std::range_error("undone");
    };
  }
  /// Either way, the update throws `InvalidArgument`.
  static void fail(Book& book, bool is_refused_by_library) {
    if (!is_refused_by_library) throw InvalidArgument("planted");
    book.notes.assign(kMaxObjectBytes + 1, 'n');
  }
  void fail_and_repeat(const auto& change) {
    EXPECT_THROW(jobs().update(1, then_throwing(change)), std::range_error);
    jobs().update(1, change);
  }
  /// The update must name the object that it could not give back, and leave it allocated.
  void expect_spared(Ptr<int> object, FunctionRef<void()> update) {
    using ::testing::HasSubstr;
    EXPECT_THAT(update, ::testing::ThrowsMessage<UsageError>(::testing::AllOf(
                            HasSubstr(", " + std::to_string(object.id().number) + "}"),
                            HasSubstr("The update failed with"))));
    heap().flush();
    EXPECT_TRUE(object.exists());
  }
  void expect_stored_once() {
    heap().flush();
    const Ptr<int> stored = jobs().get(1)->payload.get();
    EXPECT_TRUE(stored && stored.exists());
    jobs().erase(1);
    EXPECT_EQ(objects(), 0U);
  }
};

TEST_F(RefusedUpdateTest, OneThatTheLibraryRefusesCanBeRepeated) {
  auto noted = heap().root<HashMap<int, NotedJob>>("noted");
  NotedJob job{std::string(kMaxObjectBytes + 1, 'n'), make_unique<int>(heap(), 1)};
  const auto change = [&](NotedJob& slot) {
    slot.notes = job.notes;
    slot.payload = std::move(job.payload);
  };
  EXPECT_THROW(noted.update(1, change), InvalidArgument);
  job.notes.clear();
  noted.update(1, change);
  EXPECT_FALSE(job.payload);
  heap().flush();
  ASSERT_TRUE(noted.get(1)->payload);
  EXPECT_EQ(noted.get(1)->payload.load(), 1);
}

TEST_F(RefusedUpdateTest, AFieldGoesBackToWhereItStarted) {
  Job job = fresh();
  Job between;
  fail_and_repeat([&](Job& slot) {
    between = Job{std::move(job.payload), {}, std::move(job.style)};
    slot = std::move(between);
  });
  EXPECT_FALSE(job.payload || job.style || between.payload);
  EXPECT_TRUE(jobs().get(1)->style);
  expect_stored_once();
}

TEST_F(RefusedUpdateTest, AnOwningPointerGetsItsObjectBack) {
  UniquePtr<int> owner = make_unique<int>(heap(), 1);
  fail_and_repeat([&](Job& slot) { slot.payload = std::move(owner); });
  EXPECT_FALSE(owner);
  expect_stored_once();
}

TEST_F(RefusedUpdateTest, APointerGetsItsObjectBackFromASharedField) {
  UniquePtr<int> unique = make_unique<int>(heap(), 1);
  SharedPtr<int> shared = make_shared<int>(heap(), 2);
  SharedPtr<int> copied = make_shared<int>(heap(), 3);
  SharedPtr<int> copy = copied;
  const std::vector<std::function<void(Job&)>> changes = {
      [&](Job& slot) { slot.style.reset(std::move(unique)); },
      [&](Job& slot) { slot.style = std::move(shared); },
      [&](Job& slot) { slot.style.reset(std::move(copied)); }};
  for (int key = 1; const auto& change : changes) {
    for (int attempt = 0; attempt < 2; ++attempt)
      EXPECT_THROW(jobs().update(key, then_throwing(change)), std::range_error);
    jobs().update(key++, change);
  }
  EXPECT_FALSE(unique || shared || copied);
  copy.reset();
  heap().flush();
  for (const int key : {1, 2, 3}) {
    const Job stored = *jobs().get(key);
    ASSERT_TRUE(stored.style) << key;
    EXPECT_EQ(stored.style.load(), key);
    EXPECT_EQ(stored.style.share().owners(), 2U);
  }
  jobs().clear();
  EXPECT_EQ(objects(), 0U);
}

TEST_F(RefusedUpdateTest, ARefusedValueGivesBackItsSharedPointer) {
  jobs().put(1, fresh());
  UniqueField<int> unstorable = jobs().get(1)->payload;
  SharedPtr<int> style = make_shared<int>(heap(), 7);
  auto row = heap().root<Vector<Job>>("row");
  EXPECT_THROW(row.emplace_back(UniqueField<int>(), unstorable, std::move(style)), UsageError);
  ASSERT_TRUE(style);
  EXPECT_EQ(style.load(), 7);
  EXPECT_EQ(style.owners(), 1U);
  style.reset();
  unstorable = {};
  expect_stored_once();
}

TEST_F(RefusedUpdateTest, ASharedPointerThatHasEndedOrBeenAssignedGetsNothing) {
  auto ended = std::make_unique<SharedPtr<int>>(make_shared<int>(heap(), 1));
  SharedPtr<int> assigned = make_shared<int>(heap(), 2);
  const SharedPtr<int> null;
  const auto end = [&](Job& slot) { slot.style = std::move(*ended), ended.reset(); };
  const auto assign = [&](Job& slot) { slot.style = std::move(assigned), assigned = null; };
  EXPECT_THROW(jobs().update(1, then_throwing(end)), UsageError);
  EXPECT_THROW(jobs().update(1, then_throwing(assign)), UsageError);
  EXPECT_FALSE(assigned);
  EXPECT_EQ(objects(), 2U);
}

TEST_F(RefusedUpdateTest, AUniquePointerThatComesBackRespectsOwnersThatItsObjectHasGained) {
  UniquePtr<int> owner = make_unique<int>(heap(), 1);
  SharedPtr<int> other;
  const auto share = [&](Job& slot) {
    slot.style.reset(std::move(owner));
    other = slot.style.share();
  };
  EXPECT_THROW(jobs().update(1, then_throwing(share)), std::range_error);
  EXPECT_THROW(UniqueField<int>{std::move(owner)}, UsageError);
  ASSERT_TRUE(owner);
  owner.reset();
  EXPECT_EQ(other.load(), 1);
  other.reset();
  EXPECT_EQ(objects(), 0U);

  owner = make_unique<int>(heap(), 1);
  EXPECT_THROW(jobs().update(1, then_throwing(share)), std::range_error);
  other.reset();
  fail_and_repeat([&](Job& slot) { slot.payload = std::move(owner); });
  expect_stored_once();
}

TEST_F(RefusedUpdateTest, OwnersOfOneObjectEachGetAClaimBack) {
  for (const bool is_refused_by_library : {false, true}) {
    SharedPtr<int> pointer = make_shared<int>(heap(), 1);
    books().put(1, Book{"", {pointer}});
    SharedField<int> first = pointer, between, second = pointer, swapped = pointer;
    SharedPtr<int> aside = pointer, kept;
    const auto change = [&](Book& book) {
      kept = std::move(aside);
      between = std::move(first);
      book.styles.push_back(std::move(between));
      book.styles.push_back(std::move(second));
      book.styles.emplace_back(std::move(pointer));
      swap(book.styles.emplace_back(), swapped);
      if (!is_refused_by_library) throw InvalidArgument("planted");
      book.notes.assign(kMaxObjectBytes + 1, 'n');
    };
    EXPECT_THROW(books().update(1, change), InvalidArgument);
    books().erase(1);
    ASSERT_TRUE(first && second && pointer && swapped);
    kept.reset(), aside.reset();
    books().put(2, Book{"", {first, second, pointer, swapped}});
    first.reset(), second.reset(), pointer.reset(), swapped.reset();
    EXPECT_EQ(books().get(2)->styles[0].share().owners(), 5U);
    books().erase(2);
    EXPECT_EQ(objects(), 0U);
  }
}

TEST_F(RefusedUpdateTest, AnExchangeThatIsRefusedLeavesItsArgument) {
  jobs().put(1, fresh());
  UniqueField<int> copy = jobs().get(1)->payload;
  UniquePtr<int> owner = make_unique<int>(heap(), 7);
  EXPECT_THROW((void)copy.exchange(std::move(owner)), UsageError);
  ASSERT_TRUE(owner);
  EXPECT_EQ(owner.load(), 7);
}

TEST_F(RefusedUpdateTest, ACopyOfTheStoredFieldGoesBackToo) {
  jobs().put(1, fresh());
  Job copy = *jobs().get(1);
  fail_and_repeat([&](Job& slot) { slot = std::move(copy); });
  expect_stored_once();
}

TEST_F(RefusedUpdateTest, AFieldGoesBackToTheWriteAroundIt) {
  const auto outer = heap().make<Job>(fresh());
  outer.update([&](Job& job) { fail_and_repeat([&](Job& slot) { slot = std::move(job); }); });
  outer.free();
  expect_stored_once();

  const auto guarded = heap().make<Job>(fresh());
  if (auto job = guarded.write()) fail_and_repeat([&](Job& slot) { slot = std::move(*job); });
  guarded.free();
  expect_stored_once();
}

TEST_F(RefusedUpdateTest, AFieldThatHasEndedOrBeenAssignedGetsNothing) {
  auto ended = std::make_unique<Job>(fresh());
  Job assigned = fresh();
  const auto change = [&](Job& slot) {
    slot = std::move(*ended);
    ended.reset();
    slot.spare = std::move(assigned.payload);
    assigned = {};
  };
  EXPECT_THROW(jobs().update(1, then_throwing(change)), UsageError);
  EXPECT_FALSE(assigned.payload);
  EXPECT_EQ(objects(), 3U);
}

TEST_F(RefusedUpdateTest, AChunkGivesBackWhatCameFromOutside) {
  auto row = heap().root<Vector<Job>>("row");
  row.resize(2);
  Job job{make_unique<int>(heap(), 1), {}, {}};
  const auto change = [&](std::span<Job> chunk) {
    chunk[0] = std::move(job);
    chunk[1].payload = make_unique<int>(heap(), 2);
    chunk[1].spare = std::move(chunk[1].payload);
  };
  EXPECT_THROW(row.update_chunks(then_throwing(change)), std::range_error);
  EXPECT_EQ(objects(), 1U);
  job = {};
  EXPECT_EQ(objects(), 0U);
}

TEST_F(RefusedUpdateTest, AValueThatTheLibraryBuiltGivesBackItsParts) {
  jobs().put(1, fresh());
  UniqueField<int> unstorable = jobs().get(1)->payload;
  UniquePtr<int> owner = make_unique<int>(heap(), 7);
  EXPECT_THROW(heap().make<Job>(std::move(owner), unstorable), UsageError);
  EXPECT_THROW(jobs().try_emplace(2, std::move(owner), unstorable), UsageError);
  UniqueField<int> field = std::move(owner);
  auto row = heap().root<Vector<Job>>("row");
  EXPECT_THROW(row.emplace_back(std::move(field), unstorable), UsageError);
  EXPECT_THROW(heap().root<List<Job>>("list").emplace_back(std::move(field), unstorable),
               UsageError);
  ASSERT_TRUE(field);
  const Ptr<Job> made = heap().make<Job>(std::move(field));
  EXPECT_FALSE(field);
  EXPECT_EQ(made.load().payload.load(), 7);
  made.free();
  unstorable = {};
  expect_stored_once();
}

TEST_F(RefusedUpdateTest, AFieldThatWasSwappedInGetsItsObjectBack) {
  for (const int number : {1, 2}) {  // The stored field is null only the first time.
    UniqueField<int> field = make_unique<int>(heap(), number);
    const auto change = [&](Job& slot) { swap(slot.payload, field); };
    EXPECT_THROW(jobs().update(1, then_throwing(change)), std::range_error);
    ASSERT_TRUE(field);
    EXPECT_EQ(field.load(), number);
    jobs().update(1, change);
    EXPECT_TRUE(number == 1 ? !field : field.load() == 1);
    const UniqueField<int> stored = jobs().get(1)->payload;
    EXPECT_EQ(stored.load(), number);
  }
}

// An exit undoes one that is cut short. With no room for the old value, it would wait for the pool.
TEST_F(RefusedUpdateTest, TheOldValueIsKeptOnlyIfAFieldLeavesIt) {
  const auto job = heap().make<NotedJob>(std::string(100'000, 'n'), make_unique<int>(heap(), 1));
  std::atomic<int> copies = 0;
  const PauseAction count("undo.borrowing_room", [&] { ++copies; });
  job.update([](NotedJob& slot) { ++slot.notes[0]; });
  job.update([&](NotedJob& slot) { slot.payload = make_unique<int>(heap(), 2); });
  EXPECT_EQ(copies, 0);
  UniqueField<int> taken;
  job.update([&](NotedJob& slot) { taken = std::move(slot.payload); });
  EXPECT_EQ(copies, 1);
}

TEST_F(RefusedUpdateTest, SoDoesOneThatWentInByAQualifiedSwap) {
  auto noted = heap().root<HashMap<int, NotedJob>>("noted");
  for (const int number : {1, 2}) {
    UniqueField<int> field = make_unique<int>(heap(), number);
    std::size_t bytes = kMaxObjectBytes + 1;
    const auto change = [&](NotedJob& slot) {
      slot.notes.assign(bytes, 'n');
      std::swap(slot.payload, field);
    };
    EXPECT_THROW(noted.update(1, change), InvalidArgument);
    bytes = 0;
    EXPECT_THROW(noted.update(1, then_throwing(change)), std::range_error);
    ASSERT_TRUE(field);
    EXPECT_EQ(field.load(), number);
    noted.update(1, change);
    EXPECT_TRUE(number == 1 ? !field : field.load() == 1);
    EXPECT_EQ(noted.get(1)->payload.load(), number);
  }
  noted.erase(1);
  EXPECT_EQ(objects(), 0U);
}

TEST_F(RefusedUpdateTest, AQualifiedSwapWorksUnderAGuardAndOnCopies) {
  const auto job = heap().make<Job>(fresh());
  UniqueField<int> field = make_unique<int>(heap(), 7);
  if (auto guard = job.write()) std::swap(guard->payload, field);
  EXPECT_EQ(field.load(), 1);
  Job copy = job.load();
  std::swap(copy.payload, copy.spare);
  EXPECT_FALSE(copy.payload);
  EXPECT_EQ(copy.spare.load(), 7);
  job.free();
  EXPECT_EQ(field.load(), 1);
  field.reset();
  copy = {};
  EXPECT_EQ(objects(), 0U);
}

/// An argument that runs the program's code while the library builds a value.
struct MadeBy {
  // NOLINTNEXTLINE(google-explicit-constructor)
  operator UniqueField<int>() const { return make(); }

  FunctionRef<UniqueField<int>()> make;
};

TEST_F(RefusedUpdateTest, AValueWhoseBuildingThrowsGivesBackItsParts) {
  const auto fail = []() -> UniqueField<int> { throw Unavailable("planted"); };
  UniquePtr<int> owner = make_unique<int>(heap(), 7);
  EXPECT_THROW(heap().make<Job>(std::move(owner), MadeBy{fail}), Unavailable);
  UniqueField<int> field = std::move(owner);
  EXPECT_THROW(heap().make<Job>(std::move(field), MadeBy{fail}), Unavailable);
  ASSERT_TRUE(field);
  EXPECT_EQ(field.load(), 7);
  field = {};
  EXPECT_EQ(objects(), 0U);
}

TEST_F(RefusedUpdateTest, BuildingAValueHoldsBackNoFreesOfStoredValues) {
  Job job = fresh();
  const Ptr<int> replaced = job.payload.get();
  jobs().put(1, std::move(job));
  const auto overwrite = [&] {
    jobs().put(1, Job{});
    EXPECT_FALSE(replaced.exists());
    return UniqueField<int>();
  };
  heap().make<Job>(UniqueField<int>(), MadeBy{overwrite});
}

TEST_F(RefusedUpdateTest, LimitATemporaryThatIsRefusedFreesItsParts) {
  jobs().put(1, fresh());
  const UniqueField<int> unstorable = jobs().get(1)->payload;
  Job job = fresh();
  const Ptr<int> payload = job.payload.get();
  EXPECT_THROW(jobs().put(2, Job{std::move(job.payload), unstorable, {}}), UsageError);
  EXPECT_FALSE(job.payload);
  EXPECT_FALSE(payload.exists());
}

TEST_F(RefusedUpdateTest, AVectorThatWasMovedInIsSpared) {
  for (const bool is_refused_by_library : {false, true}) {
    std::vector<SharedField<int>> styles{make_shared<int>(heap(), 1)};
    expect_spared(styles[0].get(), [&] {
      books().update(1, [&](Book& book) {
        book.styles = std::move(styles);
        if (!is_refused_by_library) throw Unavailable("planted");
        book.notes.assign(kMaxObjectBytes + 1, 'n');
      });
    });
  }
  close_heap();
  EXPECT_EQ(Heap::collect("test", {}, kNoPointersElsewhere), 2U);
}

TEST_F(RefusedUpdateTest, AVectorThatWasCopiedInCanBeCopiedAgain) {
  const std::vector<SharedField<int>> styles{make_shared<int>(heap(), 1)};
  const auto change = [&](Book& book) { book.styles = styles; };
  EXPECT_THROW(books().update(1, [&](Book& book) { change(book), throw Unavailable("planted"); }),
               Unavailable);
  books().update(1, change);
  EXPECT_EQ(books().get(1)->styles.at(0).load(), 1);
}

TEST_F(RefusedUpdateTest, AStructThatWasSwappedInIsSparedByEveryKindOfUpdate) {
  jobs().put(1, fresh());
  auto row = heap().root<Vector<Job>>("row");
  row.push_back(fresh());
  Job job;
  const auto change = then_throwing([&](Job& slot) { std::swap(slot, job); });
  const std::vector<std::function<void()>> updates = {
      [&] { jobs().update(1, change); }, [&] { row.update(0, change); },
      [&] { row.update_chunks([&](std::span<Job> chunk) { change(chunk[0]); }); }};
  for (const auto& update : updates) {
    job = Job{make_unique<int>(heap(), 7), {}, {}};
    const Ptr<int> object = job.payload.get();
    expect_spared(object, update);
    jobs().put(2, Job{UniquePtr<int>(object), {}, {}});
    jobs().erase(2);
    EXPECT_FALSE(object.exists());
  }
  job = {};
  row.clear();
  expect_stored_once();
}

TEST_F(RefusedUpdateTest, WhatWasPoppedOrExchangedIntoTheValueIsSpared) {
  auto row = heap().root<Vector<Job>>("row");
  row.push_back(fresh());
  const Ptr<int> popped = row.at(0).payload.get();
  expect_spared(
      popped, [&] { jobs().update(1, then_throwing([&](Job& slot) { slot = *row.pop_back(); })); });
  UniquePtr<int> owner = make_unique<int>(heap(), 1);
  expect_spared(owner.get(), [&] {
    jobs().update(1, then_throwing([&](Job& slot) { slot.spare = std::exchange(owner, {}); }));
  });
}

TEST_F(RefusedUpdateTest, AVectorOfCopiesThatAloneKeptItsObjectsIsSpared) {
  for (const bool is_refused_by_library : {false, true}) {
    books().put(2, Book{"", {make_shared<int>(heap(), 1)}});
    Book copy = *books().get(2);
    books().erase(2);
    heap().flush();
    expect_spared(copy.styles[0].get(), [&] {
      books().update(1, [&](Book& book) {
        book = std::move(copy);
        if (!is_refused_by_library) throw Unavailable("planted");
        book.notes.assign(kMaxObjectBytes + 1, 'n');
      });
    });
  }
}

TEST_F(RefusedUpdateTest, SoIsOneWithTwoCopiesOfAField) {
  for (const bool is_refused_by_library : {false, true}) {
    {
      const SharedPtr<int> style = make_shared<int>(heap(), 1);
      books().put(2, Book{"", {style, style}});
    }
    Book copy = *books().get(2);
    books().erase(2);
    heap().flush();
    expect_spared(copy.styles[0].get(), [&] {
      books().update(1, [&](Book& book) {
        book = std::move(copy);
        if (!is_refused_by_library) throw Unavailable("planted");
        book.notes.assign(kMaxObjectBytes + 1, 'n');
      });
    });
  }
}

TEST_F(RefusedUpdateTest, SoIsACopyWhoseElementItErased) {
  auto noted = heap().root<HashMap<int, NotedJob>>("noted");
  for (const bool is_refused_by_library : {false, true}) {
    jobs().put(2, fresh());
    const Ptr<int> object = jobs().get(2)->payload.get();
    expect_spared(object, [&] {
      noted.update(1, [&](NotedJob& slot) {
        slot.payload = jobs().get(2)->payload;
        jobs().erase(2);
        if (!is_refused_by_library) throw Unavailable("planted");
        slot.notes.assign(kMaxObjectBytes + 1, 'n');
      });
    });
  }
}

// Only the background learns whether the erased element was the last owner.
TEST_F(RefusedUpdateTest, AVectorOfCopiesIsSparedWhileItsErasureIsInTheBackground) {
  const std::vector<std::function<void(Book&, Book&)>> ways_in = {
      [](Book& book, Book& copy) { book = std::move(copy); },
      [](Book& book, Book& copy) { std::swap(book, copy); },
      [](Book& book, Book& copy) { book = copy, copy = {}; }};
  for (const auto& bring_in : ways_in) {
    books().put(2, Book{"", {make_shared<int>(heap(), 1)}});
    close_heap();
    Book copy = *books().get(2);
    const Ptr<int> object = copy.styles[0].get();
    books().put(1, Book{});
    PauseGate gate("owners.inheriting");
    books().erase(2);
    gate.wait_until_reached();
    expect_spared(object, [&] {
      const absl::Cleanup release = [&] { gate.release(); };
      books().update(1, then_throwing([&](Book& book) { bring_in(book, copy); }));
    });
  }
  close_heap();
  EXPECT_EQ(Heap::collect("test", {}, kNoPointersElsewhere), ways_in.size());
}

TEST_F(RefusedUpdateTest, SoIsOneWhoseElementGoesLater) {
  for (const bool is_refused_by_library : {false, true}) {
    for (const int key : {1, 2}) {
      books().put(2, Book{"", {make_shared<int>(heap(), 1)}});
      Book copy = *books().get(2);
      const Ptr<int> object = copy.styles[0].get();
      expect_spared(object, [&] {
        books().update(key, [&](Book& book) {
          book = std::move(copy);
          fail(book, is_refused_by_library);
        });
      });
      books().erase(2);
      EXPECT_TRUE(object.exists());
    }
  }
}

TEST_F(RefusedUpdateTest, SoIsOneThatAnotherReaderHasCopiedToo) {
  for (const bool is_refused_by_library : {false, true}) {
    books().put(2, Book{"", {make_shared<int>(heap(), 1)}});
    Book copy = *books().get(2);
    Book other = *books().get(2);
    const Ptr<int> object = copy.styles[0].get();
    books().erase(2);
    heap().flush();
    expect_spared(object, [&] {
      books().update(1, [&](Book& book) {
        book = std::move(copy);
        fail(book, is_refused_by_library);
      });
    });
    other = {};
    EXPECT_TRUE(object.exists());
  }
}

TEST_F(RefusedUpdateTest, SoIsACopyWhoseElementsOwnerItErased) {
  auto holders = heap().root<HashMap<int, UniqueField<Job>>>("holders");
  for (const bool is_refused_by_library : {false, true}) {
    holders.put(2, make_unique<Job>(heap(), fresh()));
    const Ptr<int> object = holders.at(2).load().style.get();
    expect_spared(object, [&] {
      books().update(1, [&](Book& book) {
        book.styles.push_back(holders.at(2).load().style);
        holders.erase(2);
        fail(book, is_refused_by_library);
      });
    });
  }
}

TEST_F(RefusedUpdateTest, SoIsACopyWhoseTemporaryItEnded) {
  auto temporary = heap().temporary<HashMap<int, Job>>();
  temporary.put(2, fresh());
  const Ptr<int> object = temporary.at(2).style.get();
  expect_spared(object, [&] {
    jobs().update(1, then_throwing([&](Job& slot) {
                    slot.style = temporary.at(2).style;
                    temporary = {};
                  }));
  });
}

TEST_F(RefusedUpdateTest, ACopyOfWhatIsStillThereIsNotSpared) {
  books().put(2, Book{"", {make_shared<int>(heap(), 1)}});
  for (const bool is_refused_by_library : {false, true}) {
    Book copy = *books().get(2);
    const std::vector<std::function<void(Book&)>> changes = {
        [&](Book& book) { book = copy; },
        [&](Book& book) { book.styles.push_back(std::move(copy.styles[0])); },
        [&](Book& book) { copy = {}, book = *books().get(2); }};
    for (const auto& change : changes) {
      for (const int key : {1, 2}) {
        const auto failing = [&](Book& book) { change(book), fail(book, is_refused_by_library); };
        EXPECT_THROW(books().update(key, failing), InvalidArgument);
      }
    }
  }
  books().erase(2);
  EXPECT_EQ(objects(), 0U);
}

TEST_F(RefusedUpdateTest, NothingGoesBackToAFieldOfTheValueItself) {
  Job job{make_unique<int>(heap(), 7), {}, {}};
  expect_spared(job.payload.get(), [&] {
    jobs().update(1, then_throwing([&](Job& slot) {
                    std::swap(slot, job);
                    slot.spare = std::move(slot.payload);
                  }));
  });
}

TEST_F(RefusedUpdateTest, AFieldGoesBackWhenALaterOneIsRefused) {
  jobs().put(2, fresh());
  UniqueField<int> field = make_unique<int>(heap(), 7);
  const auto change = [&](Job& slot) {
    slot.payload = std::move(field);
    slot.spare = jobs().get(2)->payload;
  };
  EXPECT_THAT([&] { jobs().update(1, change); },
              ::testing::ThrowsMessage<UsageError>(
                  ::testing::Not(::testing::HasSubstr("could not give back"))));
  jobs().put(1, Job{std::move(field), {}, {}});
  jobs().erase(2);
  expect_stored_once();
}

TEST_F(RefusedUpdateTest, AUniquePointerThatComesBackRespectsACopyOfItsSharedField) {
  UniquePtr<int> owner = make_unique<int>(heap(), 1);
  SharedField<int> copy;
  const auto share = [&](Job& slot) { slot.style.reset(std::move(owner)), copy = slot.style; };
  EXPECT_THROW(jobs().update(1, then_throwing(share)), std::range_error);
  EXPECT_THROW(UniqueField<int>{std::move(owner)}, UsageError);
  copy = {};
  fail_and_repeat([&](Job& slot) { slot.payload = std::move(owner); });
  expect_stored_once();
}

TEST_F(RefusedUpdateTest, WhatTheWriteAroundItLentIsSpared) {
  const auto outer = heap().make<Book>("", std::vector<SharedField<int>>{make_shared<int>(heap())});
  const Ptr<int> object = outer.load().styles[0].get();
  outer.update([&](Book& lender) {
    const auto change = [&](Book& book) { book = std::move(lender); };
    EXPECT_THROW(books().update(1, then_throwing(change)), UsageError);
  });
  EXPECT_TRUE(object.exists());
}

TEST_F(RefusedUpdateTest, AnOlderObjectInsideANewOneIsSpared) {
  auto holders = heap().root<HashMap<int, UniqueField<Job>>>("holders");
  const auto wrap_new = [&](UniqueField<Job>& slot) { slot = make_unique<Job>(heap(), fresh()); };
  EXPECT_THROW(holders.update(1, [&](auto& slot) { wrap_new(slot), throw Unavailable("planted"); }),
               Unavailable);
  EXPECT_EQ(objects(), 0U);

  Job job = fresh();
  const Ptr<int> object = job.payload.get();
  const auto wrap = [&](UniqueField<Job>& slot) {
    slot = make_unique<Job>(heap(), std::move(job));
  };
  EXPECT_THROW(holders.update(1, then_throwing(wrap)), UsageError);
  EXPECT_TRUE(object.exists());
}

TEST_F(RefusedUpdateTest, SoIsOneThatWasWrittenIntoANewOne) {
  auto holders = heap().root<HashMap<int, UniqueField<Job>>>("holders");
  Job job = fresh();
  const Ptr<int> object = job.payload.get();
  const auto wrap = [&](UniqueField<Job>& slot) {
    slot = make_unique<Job>(heap());
    slot.update([&](Job& inner) { inner = std::move(job); });
  };
  EXPECT_THROW(holders.update(1, then_throwing(wrap)), UsageError);
  EXPECT_TRUE(object.exists());
}

TEST_F(RefusedUpdateTest, SoIsTheLastCopyOfAFieldInsideANewOne) {
  const auto holders = [&] { return heap().root<HashMap<int, UniqueField<Job>>>("holders"); };
  jobs().put(2, Job{{}, {}, make_shared<int>(heap(), 1)});
  close_heap();
  Job copy = *jobs().get(2);
  const Ptr<int> object = copy.style.get();
  const auto wrap_copy = [&](UniqueField<Job>& slot) { slot = make_unique<Job>(heap(), copy); };
  EXPECT_THROW(holders().update(1, then_throwing(wrap_copy)), std::range_error);

  const auto wrap = [&](UniqueField<Job>& slot) {
    slot = make_unique<Job>(heap(), std::move(copy));
    jobs().erase(2);
  };
  EXPECT_THROW(holders().update(1, then_throwing(wrap)), UsageError);
  heap().flush();
  EXPECT_TRUE(object.exists());
}
// NOLINTEND(bugprone-use-after-move)

}  // namespace
}  // namespace farheap::testing::refused_update
