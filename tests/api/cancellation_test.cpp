// No call of the library is a cancellation point.
#include <pthread.h>

#include <filesystem>
#include <string>

#include "farheap/csv.hpp"
#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::cancellation {
namespace {

using namespace std::chrono_literals;

// Each step reaches the kernel in another way.
void use_everything(std::string& step) {
  step = "opening";
  Heap::open("default").close();
  Heap heap = open_small_heap();
  step = "writing";
  auto texts = heap.root<HashMap<int, std::string>>("texts");
  for (int key = 0; key < 20'000; ++key)
    texts.put(key, pattern(key, key % 500 == 0 ? 50'000 : 999));
  heap.flush();
  step = "reading";
  for (int key = 0; key < 1000; ++key) texts.get(key);
  texts.size();
  step = "running tasks";
  TaskGroup tasks;
  for (int key = 1000; key < 1100; ++key) tasks.spawn([&, key] { texts.get(key); });
  while (tasks.running() != 0) tasks.poll();
  sleep_for(5ms);
  step = "using files";
  const std::filesystem::path file = ::testing::TempDir() + "cancel-" + std::to_string(getpid());
  {
    auto frame = heap.temporary<DataFrame>(Schema{{"number", ColumnType::kInt64}});
    for (std::int64_t row = 0; row < 200'000; ++row) frame.append_row({row});
    write_csv(frame, file);
    read_csv(frame, file, {.encoding = "WINDOWS-1252"});
  }
  std::filesystem::remove(file);
  step = "closing";
  heap.close();
}

using CancellationTest = PoolTest;

TEST_F(CancellationTest, WaitsForTheProgramsOwnCancellationPoint) {
  const auto cancelled_at_once = [](void* step) -> void* {
    pthread_cancel(pthread_self());
    use_everything(*static_cast<std::string*>(step));
    *static_cast<std::string*>(step) = "done";
    pthread_testcancel();
    return nullptr;
  };
  std::string step;
  pthread_t thread{};
  ASSERT_EQ(pthread_create(&thread, nullptr, cancelled_at_once, &step), 0);
  void* result = nullptr;
  pthread_join(thread, &result);
  EXPECT_EQ(step, "done");
  EXPECT_EQ(result, PTHREAD_CANCELED);
}

}  // namespace
}  // namespace farheap::testing::cancellation
