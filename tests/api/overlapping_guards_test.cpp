// A thread whose write guards keep overlapping, as those of its coroutines do.
#include <cstdlib>
#include <deque>
#include <future>
#include <mutex>
#include <random>
#include <thread>
#include <utility>

#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing::overlapping_guards {
namespace {

using OverlappingGuardsTest = SmallHeapTest;

struct Box {
  UniqueField<int> content;
};

constexpr int kEnoughSteps = 8;

/// It takes each guard before it ends the last.
class Relay {
 public:
  explicit Relay(Heap& heap) : held_(heap.make<int>(0)), next_(heap.make<int>(0)) { step(1); }

  void step(int steps) {
    for (int i = 0; i < steps; ++i) {
      std::swap(held_, next_);
      guard_ = held_.write();
    }
  }

 private:
  Ptr<int> held_;
  Ptr<int> next_;
  WriteGuard<int> guard_;
};

// Only a thread with no guard waits for the frees in the background.
bool exists_once_settled(auto pointer) {
  return std::async(std::launch::async, [&] { return pointer.exists(); }).get();
}

TEST_F(OverlappingGuardsTest, AFreeWaitsForAnUpdateAroundThem) {
  const auto box = heap().make<Box>(Box{make_unique<int>(heap(), 1)});
  const Ptr<int> content = box.load().content.get();
  heap().make<std::string>().update([&](std::string& /*value*/) {
    Relay relay(heap());
    box.store({});
    relay.step(kEnoughSteps);
    EXPECT_TRUE(exists_once_settled(content));
  });
  EXPECT_FALSE(content.exists());
}

TEST_F(OverlappingGuardsTest, AFieldCanBeCarriedAlongGuardsOnOwners) {
  auto guard = heap().make<Box>(Box{make_unique<int>(heap(), 7)}).write();
  const Box carried = std::exchange(*guard, Box{});
  Ptr<Box> last;
  for (int i = 0; i < kEnoughSteps; ++i) guard = (last = heap().make<Box>()).write();
  EXPECT_TRUE(exists_once_settled(carried.content));
  *guard = carried;
  guard.reset();
  heap().flush();
  EXPECT_EQ(last.load().content.load(), 7);
}

TEST_F(OverlappingGuardsTest, AFieldCanBeCarriedAlongGuardsOnPlainValues) {
  auto guard = heap().make<Box>(Box{make_unique<int>(heap(), 7)}).write();
  const Box carried = std::exchange(*guard, Box{});
  const auto last = heap().make<Box>();
  {
    Relay relay(heap());
    guard.reset();
    relay.step(kEnoughSteps);
    EXPECT_TRUE(exists_once_settled(carried.content));
    *last.write() = carried;
  }
  heap().flush();
  ASSERT_TRUE(last.load().content);
  EXPECT_EQ(last.load().content.load(), 7);
}

// Its guards are in another heap, so the flush does not wait for them.
const VictimRole kFreeingAmongGuards("freeing-among-guards", [](Progress&, std::uint64_t) {
  Heap heap = Heap::open("freeing");
  Heap guarded = Heap::open("guarded");
  const auto holder = guarded.root<Ptr<int>>("holder");
  holder.store(heap.make<int>(7));
  heap.flush();
  guarded.flush();
  Relay relay(guarded);
  holder.load().free();
  relay.step(kEnoughSteps);
  auto unlinking = holder.write();
  *unlinking = {};
  std::thread([&] { heap.flush(); }).join();
  std::_Exit(0);
});

TEST_F(OverlappingGuardsTest, AFreeIsNotSavedBeforeALaterGuardRemovesThePointer) {
  ASSERT_EQ(Victim(kFreeingAmongGuards, 0).wait(), 0);
  const Heap freeing = Heap::open("freeing");
  Heap guarded = Heap::open("guarded");
  EXPECT_EQ(guarded.root<Ptr<int>>("holder").load().load(), 7);
}

TEST_F(OverlappingGuardsTest, ThreadsThatEndEachOthersFreeAllThatIsDroppedAndNoMore) {
  constexpr int kKeys = 16;
  auto map = heap().root<HashMap<int, Box>>("map");
  std::mutex mutex;
  std::deque<std::pair<Ptr<int>, WriteGuard<int>>> guards;
  on_threads(3, [&](unsigned thread) {
    std::mt19937 random(thread);
    const auto any_key = [&] { return static_cast<int>(random() % kKeys); };
    for (int i = 0; i < 2000; ++i) {
      const auto guarded = heap().make<int>(0);
      std::pair mine(guarded, guarded.write());
      if (random() % 2 == 0) {
        map.put(any_key(), Box{make_unique<int>(heap(), 7)});
      } else if (auto taken = map.take(any_key())) {
        map.put(any_key(), *taken.get());
      }
      std::unique_lock lock(mutex);
      guards.push_back(std::move(mine));
      if (guards.size() < 12) continue;
      auto [oldest, guard] = std::move(guards.front());
      guards.pop_front();
      lock.unlock();
      guard.reset();
      oldest.free();
    }
  });
  for (auto& [guarded, guard] : guards) guard.reset(), guarded.free();
  heap().flush();
  for (int key = 0; key < kKeys; ++key) {
    const std::optional<Box> box = map.get(key);
    EXPECT_TRUE(!box || box->content.load() == 7);
  }
  std::uint64_t objects = 0;
  heap().for_each_object([&](ObjectId, std::string_view) { ++objects; });
  EXPECT_EQ(objects, map.size());
}

}  // namespace
}  // namespace farheap::testing::overlapping_guards
