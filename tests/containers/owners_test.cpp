// Unique and shared owners free exactly what nothing owns any more.
#include <malloc.h>

#include <memory>

#include "base/units.hpp"
#include "containers/ownership/owner_marks.hpp"
#include "farheap/list.hpp"
#include "farheap/shared_ptr.hpp"
#include "farheap/vector.hpp"
#include "support/as_named.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

struct Branch {
  UniqueField<Branch> next;
  SharedField<std::string> label;

  void for_each_owned(auto visit) const {
    visit(next);
    visit(label);
  }
};
static_assert(Flat<Branch> && sizeof(Branch) == 32);

class OwnersTest : public SmallHeapTest {
 protected:
  // Counts and marks included.
  std::uint64_t objects() { return heap().objects().count(); }
};

TEST_F(OwnersTest, AUniquePtrFreesItsObjectOnce) {
  UniquePtr<int> first = make_unique<int>(heap(), 1);
  const Ptr<int> one = first.get();
  UniquePtr<int> second = std::move(first);
  *second.write() += 1;
  EXPECT_EQ(one.load(), 2);
  second = make_unique<int>(heap(), 3);
  EXPECT_FALSE(one.exists());

  const Ptr<int> kept = second.release();
  EXPECT_EQ(second, nullptr);
  EXPECT_EQ(kept.load(), 3);
  UniquePtr<int>(kept).reset();
  EXPECT_EQ(objects(), 0U);
}

TEST_F(OwnersTest, FreeingAFieldFreesAWholeChainAfterReopening) {
  constexpr std::uint64_t kLength = 5000;
  {
    const SharedPtr<std::string> label = make_shared<std::string>(heap(), "shared");
    UniquePtr<Branch> chain;
    for (std::uint64_t i = 0; i < kLength; ++i) {
      chain = make_unique<Branch>(heap(), std::move(chain), i % 10 == 0 ? label : nullptr);
    }
    as_named(heap().root<Branch>("root").write())->next.reset(std::move(chain));
    EXPECT_EQ(label.owners(), kLength / 10 + 1);
  }
  close_heap();
  const auto root = heap().root<Branch>("root");
  Ptr<Branch> at = root;
  while (!at.load().label) at = at.load().next.get();
  SharedPtr<std::string> label = as_named(at.read())->label.share();
  as_named(root.write())->next.reset();
  EXPECT_EQ(label.owners(), 1U);
  EXPECT_EQ(label.load(), "shared");
  label.reset();
  EXPECT_LE(objects(), 1U);
}

TEST_F(OwnersTest, SharedOwnersFollowAModel) {
  constexpr std::size_t kSlots = 2000;
  Dice dice(1);
  std::vector<Ptr<Branch>> holders(kSlots);
  std::ranges::generate(holders, [&] { return heap().make<Branch>(); });
  std::vector<std::shared_ptr<std::string>> model(kSlots);
  for (int step = 0; step < 8000; ++step) {
    const std::size_t to = dice.below(kSlots);
    const std::size_t from = dice.below(kSlots);
    const std::weak_ptr<std::string> old_model = model[to];
    const Ptr<std::string> old = holders[to].load().label.get();
    SharedPtr<std::string> owner;
    if (dice.one_in(2)) {
      model[to] = std::make_shared<std::string>(pattern(step, 16'000));
      owner = make_shared<std::string>(heap(), *model[to]);
    } else {
      model[to] = model[from];
      owner = as_named(holders[from].read())->label.share();
    }
    as_named(holders[to].write())->label.reset(owner);
    if (old) {
      ASSERT_EQ(old.exists(), !old_model.expired());
    }
    if (!owner) continue;
    ASSERT_EQ(owner.owners(), model[to].use_count() + 1U);
    ASSERT_TRUE(holders[to].load().label.load() == *model[to]);
  }
  for (const Ptr<Branch>& holder : holders) UniquePtr<Branch>(holder).reset();
  EXPECT_EQ(objects(), 0U);
}

TEST_F(OwnersTest, AnUpdateThatThrowsLeavesItsFieldsOwning) {
  const auto make_branch = [&] {
    return Branch{make_unique<Branch>(heap()), make_shared<std::string>(heap(), "label")};
  };
  const auto check = [&](const auto& holder) {
    const auto drop_and_throw = [](Branch& branch) {
      branch.label.reset();
      (void)branch.next.exchange(nullptr);
      throw std::runtime_error("undone");
    };
    EXPECT_THROW(holder().update(drop_and_throw), std::runtime_error);
    const Ptr<Branch> next = holder().load().next.get();
    const Ptr<std::string> label = holder().load().label.get();
    EXPECT_TRUE(next.exists() && label.exists());
    holder().update([](Branch& branch) { branch.next.reset(), branch.label.reset(); });
    EXPECT_FALSE(next.exists() || label.exists());
  };
  check([pointer = heap().make<Branch>(make_branch())] { return pointer; });
  auto vector = heap().root<Vector<Branch>>("vector");
  vector.push_back(make_branch());
  check([&] { return vector[0]; });
  auto list = heap().root<List<Branch>>("list");
  check([&, at = list.push_back(make_branch())] { return list[at]; });
}

TEST_F(OwnersTest, AnObjectThatEscapesAnUndoneUpdateIsNeverFreed) {
  const auto root = heap().root<Branch>("root");
  as_named(root.write())->next.reset(make_unique<Branch>(heap()));
  UniquePtr<Branch> escaped;
  const auto take_and_throw = [&](Branch& branch) {
    escaped = branch.next.exchange(nullptr);
    throw std::runtime_error("undone");
  };
  EXPECT_THROW(root.update(take_and_throw), std::runtime_error);
  const auto other = heap().make<Branch>(std::move(escaped));
  close_heap();
  heap();
  as_named(other.write())->next.reset();
  EXPECT_TRUE(root.load().next.exists());
}

TEST_F(OwnersTest, ObjectsInDoubtDoNotGrowTheProcess) {
#ifdef FARHEAP_SANITIZED
  GTEST_SKIP() << "the sanitizers have allocators of their own";
#endif
  const auto root = heap().root<Branch>("root");
  const auto marks = [&]() -> auto& { return containers::OwnerMarks::of_heap(root.id().heap); };
  const auto allocated = [&] {
    heap().flush();
    const struct mallinfo2 info = mallinfo2();
    return info.uordblks + info.hblkhd;
  };
  // Every other one of these IDs is in doubt.
  std::uint64_t next = root.id().number + 1;
  const auto doubt = [&](int objects) {
    for (; objects > 0; --objects, next += 2) {
      marks().put_in_doubt(next);
      marks().hasten_barrier();
    }
  };
  const auto check_some = [&] {
    for (std::uint64_t id = root.id().number + 1; id < next; id += 1000) {
      ASSERT_TRUE(marks().is_in_doubt(id) && !marks().is_in_doubt(id + 1)) << id;
    }
  };
  doubt(20'000);
  const std::size_t before = allocated();
  doubt(300'000);
  check_some();
  EXPECT_LT(allocated(), before + 2 * kMiB);
  close_heap();
  heap();
  check_some();
  EXPECT_LT(allocated(), before + 2 * kMiB);
}

TEST_F(OwnersTest, MovedObjectsAreFreedAsUsualAfterACleanClose) {
  const auto root = heap().root<Branch>("root");
  for (int i = 0; i < 3000; ++i) {
    auto top = root.write();
    top->next.reset(make_unique<Branch>(heap(), top->next.exchange(nullptr)));
  }
  close_heap();
  heap();
  for (int i = 0; i < 3000; ++i) {
    auto top = root.write();
    top->next.reset(as_named(top->next.write())->next.exchange(nullptr));
  }
  EXPECT_EQ(objects(), 1U);
}

TEST_F(OwnersTest, CountsAndMarksOfTheFirstVersionStillHold) {
  const auto old_field = [&](std::uint64_t count, bool marked) {
    const Ptr<int> object = heap().make<int>();
    const std::string key(object.key());
    std::string scratch;
    if (count != 1) heap().objects().put(key + 'c', Stored<std::uint64_t>::bytes(count, scratch));
    if (marked) heap().objects().put(key + 'm', {});
    return detail::from_bytes<SharedField<int>>(object);
  };
  for (const std::uint64_t count : {1, 2}) {
    EXPECT_EQ(old_field(count, true).share().owners(), UINT64_MAX);
    SharedField<int> field = old_field(count, false);
    EXPECT_EQ(field.share().owners(), count + 1);
    const Ptr<int> object = std::exchange(field, {}).get();
    for (std::uint64_t i = 0; i < count; ++i) {
      EXPECT_TRUE(object.exists());
      as_named(Ptr<SharedField<int>>(heap().make<Ptr<int>>(object).id()).write())->reset();
    }
    EXPECT_FALSE(object.exists());
  }
}

TEST_F(OwnersTest, ThreadsShareOneObject) {
  const auto holder =
      heap().make<Branch>(UniquePtr<Branch>(), make_shared<std::string>(heap(), "text"));
  on_threads(4, [&](unsigned) {
    for (int i = 0; i < 300; ++i) EXPECT_EQ(as_named(holder.read())->label.share().load(), "text");
  });
  EXPECT_EQ(as_named(holder.read())->label.share().owners(), 2U);
}

}  // namespace
}  // namespace farheap::testing
