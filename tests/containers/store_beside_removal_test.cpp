// A value that is stored beside `remove_root` is refused, or else freed with the rest.
#include <chrono>
#include <string>
#include <thread>

#include "base/pause_point.hpp"
#include "farheap/farheap.hpp"
#include "support/as_named.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::store_beside_removal {

struct Page {
  UniqueField<int> body;
};
struct SlowPage {
  UniqueField<int> body;
};

}  // namespace farheap::testing::store_beside_removal

template <>
struct farheap::Codec<farheap::testing::store_beside_removal::SlowPage> {
  using Value = testing::store_beside_removal::SlowPage;
  static constexpr bool kShowsPointers = true;
  static void encode(const Value& value, std::string& out) {
    pause_point("test.encoding");
    FieldCodec<Value>::encode(value, out);
  }
  static Value decode(std::string_view bytes) { return FieldCodec<Value>::decode(bytes); }
};

namespace farheap::testing::store_beside_removal {
namespace {

class StoreBesideRemoval : public SmallHeapTest {
 protected:
  Page page() { return {make_unique<int>(heap(), 1)}; }
  void expect_no_objects() {
    heap().flush();
    heap().for_each_object([](ObjectId, std::string_view) { ADD_FAILURE() << "an object leaked"; });
  }
  void expect_refused_once_values_are_freed(FunctionRef<void()> store) {
    store();
    {
      const PauseAction freed("root.freed_owned", [&] {
        std::jthread([&] { EXPECT_THROW(store(), UsageError); }).join();
      });
      heap().remove_root("root");
    }
    expect_no_objects();
  }
};

TEST_F(StoreBesideRemoval, IsRefusedByEveryContainer) {
  auto cache = heap().root<Cache<int, Page>>("root", 1 << 20);
  expect_refused_once_values_are_freed([&] { cache.put(1, page()); });
  auto map = heap().root<HashMap<int, Page>>("root");
  expect_refused_once_values_are_freed([&] { map.put(1, page()); });
  auto queue = heap().root<Queue<Page>>("root");
  expect_refused_once_values_are_freed([&] { queue.push_back(page()); });
  auto list = heap().root<List<Page>>("root");
  expect_refused_once_values_are_freed([&] { list.push_back(page()); });
  auto vector = heap().root<Vector<Page>>("root");
  expect_refused_once_values_are_freed([&] { vector.push_back(page()); });
}

TEST_F(StoreBesideRemoval, IsRefusedThoughItsFieldsAreStillEmpty) {
  auto map = heap().root<HashMap<int, Page>>("root");
  expect_refused_once_values_are_freed([&] {
    map.put(1, Page{});
    as_named(map.find_for_write(1))->body = make_unique<int>(heap(), 1);
  });
}

TEST_F(StoreBesideRemoval, ThatHasBegunIsAwaited) {
  {
    auto queue = heap().root<Queue<SlowPage>>("root");
    PauseGate encoding("test.encoding");
    std::jthread pusher([&] { queue.push_back(SlowPage{make_unique<int>(heap(), 1)}); });
    encoding.wait_until_reached();
    // A removal that did not wait would come here first.
    const PauseAction freed("root.freed_owned", [&] {
      encoding.release();
      pusher.join();
    });
    const std::jthread timer([&] {
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
      encoding.release();
    });
    heap().remove_root("root");
  }
  expect_no_objects();
}

}  // namespace
}  // namespace farheap::testing::store_beside_removal
