// "fill" fills the pool. "read KEY" and "alone KEY" grow one value to 3 MB, with or without another
// thread that reads its key.
#include <chrono>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <string>
#include <thread>

using namespace std::chrono_literals;

int main(int /*argc*/, char** argv) {
  const std::string mode = argv[1];
  auto heap = farheap::Heap::open("h", {.timeout = 3s});
  auto map = heap.root<farheap::HashMap<int, std::string>>("map");
  if (mode == "fill") {
    try {
      for (int key = 0;; ++key) map.put(key, std::string(20'000, 'a'));
    } catch (const farheap::PoolFull&) {  // NOLINT(bugprone-empty-catch)
    }
    heap.close();
    return 0;
  }
  const int key = std::stoi(argv[2]);
  const std::jthread reader([&](const std::stop_token& stop) {
    while (mode == "read" && !stop.stop_requested()) {
      (void)map.contains(key);
      std::this_thread::sleep_for(1ms);
    }
  });
  try {
    map.update(key, [](std::string& value) {
      std::this_thread::sleep_for(20ms);
      value.resize(3'000'000);
    });
    std::printf("the update returned");
  } catch (const farheap::PoolFull&) {
    std::printf("the update threw PoolFull");
  } catch (const farheap::Unavailable&) {
    std::printf("the update threw Unavailable");
  }
  const auto flushes = [&] {
    try {
      heap.flush();
      return true;
    } catch (const farheap::Unavailable&) {
      return false;
    }
  };
  const bool first = flushes();
  if (!first) map.erase(key);
  const bool second = flushes();
  std::printf(", a flush %s, and the next %s\n", first ? "worked" : "timed out",
              second ? "worked" : "timed out, after its erasure");
  std::fflush(stdout);
  std::_Exit(first && second ? 0 : 1);
}
