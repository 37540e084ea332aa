// While a root is migrated, every write to it throws, and every read works.
#include <gmock/gmock.h>

#include <algorithm>
#include <exception>
#include <thread>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::frozen_root {
namespace {

constexpr int kCount = 100;
constexpr int kSum = kCount * (kCount - 1) / 2;

#define EXPECT_FROZEN(write)  \
  EXPECT_THAT([&] { write; }, \
              ::testing::ThrowsMessage<UsageError>(::testing::HasSubstr("migrate_root")))

class FrozenRootTest : public SmallHeapTest {
 protected:
  /// `writes` run in a conversion that then fails, on a root that is in use and on one that is
  /// remote. `sum` reads it all, and `add` adds a number.
  template <class Root, class... Arguments>
  void check(auto add, auto sum, auto writes, Arguments... arguments) {
    const auto open = [&] { return heap().root<Root>("root", arguments...); };
    for (int number = 0; number < kCount; ++number) {
      Root root = open();
      add(root, number);
    }
    for (const bool is_remote : {false, true}) {
      if (is_remote) close_heap();
      const auto convert = [&](Root& old, Root& /*fresh*/) {
        writes(old);
        std::jthread([&] {
          Root other = open();
          writes(other);
        }).join();
        EXPECT_EQ(sum(old), kSum);
        throw std::range_error("the conversion failed");
      };
      EXPECT_THROW((migrate_root<Root, Root>(heap(), "root", 1, convert, arguments...)),
                   std::range_error);
    }
    Root root = open();
    add(root, kCount);
    EXPECT_EQ(sum(root), kSum + kCount);
  }
};

constexpr auto kPush = [](auto& root, int number) { root.push_back(number); };
constexpr auto kPut = [](auto& root, int number) { root.put(number, number); };
constexpr auto kSumOfElements = [](const auto& root) {
  int sum = 0;
  for (const int number : root) sum += number;
  return sum;
};
constexpr auto kSumByKey = [](auto& root) {
  int sum = 0;
  for (int key = 0; key <= 2 * kCount; ++key) sum += root.get(key).value_or(0);
  return sum;
};

TEST_F(FrozenRootTest, Queue) {
  check<Queue<int>>(kPush, kSumOfElements, [](Queue<int>& old) {
    EXPECT_FROZEN(old.pop_front());
    EXPECT_FROZEN(old.pop_back());
    EXPECT_FROZEN(old.push_back(1));
    EXPECT_FROZEN(old.push_front(1));
    EXPECT_FROZEN(old.clear());
  });
}

TEST_F(FrozenRootTest, Vector) {
  check<Vector<int>>(kPush, kSumOfElements, [](Vector<int>& old) {
    EXPECT_FROZEN(old.push_back(1));
    EXPECT_FROZEN(old.pop_back());
    EXPECT_FROZEN(old[kCount - 1] = 5);
    EXPECT_FROZEN(old.update(3, [](int& number) { ++number; }));
    EXPECT_FROZEN(old.resize(1));
    EXPECT_FROZEN(old.resize(1000));
    EXPECT_FROZEN(old.sort(std::greater<>()));
    EXPECT_FROZEN(swap(old[0], old[1]));
    EXPECT_FROZEN(old.clear());
  });
}

TEST_F(FrozenRootTest, List) {
  check<List<int>>(kPush, kSumOfElements, [](List<int>& old) {
    EXPECT_FROZEN(old.pop_front());
    EXPECT_FROZEN(old.push_back(1));
    EXPECT_FROZEN(old.erase(old.begin()));
    EXPECT_FROZEN(old.clear());
  });
}

struct AddOne {
  using Note = int;
  void update(int /*key*/, int& number, Note& /*note*/) const noexcept { ++number; }
};

void add_through_pipeline(HashMap<int, int>& map) {
  using Additions = Pipeline<int, int, AddOne>;
  Additions pipeline(map);
  const std::vector<Additions::Visit> visits{{.key = 7, .writes = true},
                                             {.key = 90, .writes = true}};
  std::exception_ptr failure;
  pipeline.start(visits, [&](std::span<Additions::Visit>, const std::exception_ptr& error) {
    failure = error;
  });
  pipeline.wait();
  if (failure) std::rethrow_exception(failure);
}

TEST_F(FrozenRootTest, HashMap) {
  using Map = HashMap<int, int>;
  check<Map>(kPut, kSumByKey, [&](Map& old) {
    EXPECT_FROZEN(old.put(kCount + 1, 1));
    EXPECT_FROZEN(old.put(1, 2));
    EXPECT_FROZEN(old.erase(1));
    EXPECT_FROZEN(old.discard(2));
    EXPECT_FROZEN(old.take(3));
    EXPECT_FROZEN(old.find_for_write(4));
    EXPECT_FROZEN(old.update(5, [](int& number) { ++number; }));
    EXPECT_FROZEN(heap().atomically([&](Group& group) { group.put(old, 6, 0); }));
    EXPECT_EQ(heap().atomically([&](Group& group) { return group.get(old, 6).value_or(0); }), 6);
    const std::vector keys{7, 8};
    EXPECT_FROZEN(old.update_many(keys, [](std::size_t, int& number) { ++number; }));
    EXPECT_FROZEN(add_through_pipeline(old));
    EXPECT_FROZEN(old.clear());
  });
}

TEST_F(FrozenRootTest, OrderedMap) {
  using Map = OrderedMap<int, int>;
  check<Map>(kPut, kSumByKey, [](Map& old) {
    EXPECT_FROZEN(old.put(kCount + 1, 1));
    EXPECT_FROZEN(old.erase(1));
    EXPECT_FROZEN(old.update(5, [](int& number) { ++number; }));
    EXPECT_FROZEN(old.clear());
    EXPECT_EQ(old.size(), kCount);
    EXPECT_EQ(std::ranges::distance(old.range()), kCount);
  });
}

TEST_F(FrozenRootTest, Cache) {
  using Numbers = Cache<int, int>;
  const auto writes = [](Numbers& old) {
    EXPECT_FROZEN(old.put(kCount + 1, 1));
    EXPECT_FROZEN(old.erase(1));
    EXPECT_FROZEN(old.get_or_compute(kCount + 2, [] { return 1; }));
    EXPECT_FROZEN(old.clear());
    EXPECT_EQ(old.size(), kCount);
  };
  check<Numbers>(kPut, kSumByKey, writes, std::uint64_t{1} << 20);
}

TEST_F(FrozenRootTest, ListMap) {
  using Lists = ListMap<int, int>;
  check<Lists>([](Lists& root, int number) { root.push_back(0, number); },
               [](const Lists& root) { return kSumOfElements(root.get(0)); },
               [](Lists& old) {
                 EXPECT_FROZEN(old.push_back(0, 1));
                 EXPECT_FROZEN(old.erase(0));
                 EXPECT_FROZEN(old.clear());
               });
}

TEST_F(FrozenRootTest, DataFrame) {
  const auto add = [](DataFrame& frame, int number) { frame.append_row({std::int64_t{number}}); };
  check<DataFrame>(
      add, [](const DataFrame& frame) { return frame.size() * (frame.size() - 1) / 2; },
      [&](DataFrame& old) {
        EXPECT_FROZEN(add(old, 1));
        EXPECT_FROZEN(old.drop_rows_before(5));
      },
      Schema{{"number", ColumnType::kInt64}});
}

TEST_F(FrozenRootTest, ASingleObjectButNoOther) {
  const Ptr<int> root = heap().root<int>("root");
  const Ptr<int> other = heap().make<int>(1);
  root.store(7);
  const auto convert = [&](int old) {
    EXPECT_FROZEN(root.store(8));
    EXPECT_FROZEN(root.free());
    other.store(2);
    return std::int64_t{old};
  };
  const auto fail = [&](int old) -> std::int64_t {
    throw std::range_error(std::to_string(convert(old)));
  };
  EXPECT_THROW((migrate_root<int, std::int64_t>(heap(), "root", 1, fail)), std::range_error);
  root.store(root.load() + 2);
  migrate_root<int, std::int64_t>(heap(), "root", 1, convert);
  EXPECT_EQ(heap().root<std::int64_t>("root").load(), 9);
  EXPECT_FALSE(root.exists());
}

TEST_F(FrozenRootTest, NorIsWhatItPointsToFreed) {
  const Ptr<int> target = heap().make<int>(7);
  heap().root<Ptr<int>>("root").store(target);
  migrate_root<Ptr<int>, int>(heap(), "root", 1, [&](Ptr<int> old) {
    EXPECT_FROZEN(old.free());
    EXPECT_FROZEN(heap().atomically([&](Group& group) { group.free(old); }));
    return old.load();
  });
  EXPECT_EQ(heap().root<int>("root").load(), 7);
  target.free();
  EXPECT_FALSE(target.exists());
}

using Numbers = HashMap<int, int>;

TEST_F(FrozenRootTest, AWriteThatWasWaitingAtTheFreezeThrows) {
  Numbers root = heap().root<Numbers>("root");
  root.put(1, 1);
  auto reading = root.find(1);
  TaskGroup writers;
  bool has_begun = false;
  writers.spawn([&] {
    has_begun = true;
    EXPECT_FROZEN(*root.find_for_write(1) = 2);
  });
  wait_until([&] { return has_begun; });
  migrate_root<Numbers, Numbers>(heap(), "root", 1, [&](Numbers& old, Numbers& /*fresh*/) {
    reading.reset();
    writers.wait();
    EXPECT_EQ(old.get(1), 1);
  });
}

TEST_F(FrozenRootTest, AWriteThatWasUnderWayAtTheFreezeIsConverted) {
  heap().root<Numbers>("root").put(0, 0);
  PauseGate inserting("write.inserting");
  const std::jthread writer([root = heap().root<Numbers>("root")]() mutable { root.put(1, 1); });
  inserting.wait_until_reached();
  TaskGroup once_it_waits;
  const PauseAction awaiting("freeze.awaiting",
                             [&] { once_it_waits.spawn([&] { inserting.release(); }); });
  migrate_root<Numbers, Numbers>(heap(), "root", 1, [&](Numbers& old, Numbers& fresh) {
    for (const auto& [key, value] : old) fresh.put(key, value);
  });
  inserting.release();
  EXPECT_EQ(heap().root<Numbers>("root").get(1), 1);
}

#undef EXPECT_FROZEN

}  // namespace
}  // namespace farheap::testing::frozen_root
