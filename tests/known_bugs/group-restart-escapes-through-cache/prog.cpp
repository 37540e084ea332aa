#include <unistd.h>
#include <farheap/farheap.hpp>
#include <iostream>
#include <thread>
using namespace std::chrono_literals;
int main(int, char** argv) {
  const bool in_group = std::string(argv[1]) == "group";
  auto heap = farheap::Heap::open("h");
  auto map = heap.root<farheap::HashMap<int, int>>("m");
  auto cache = heap.root<farheap::Cache<int, int>>("c", 1 << 20);
  map.put(2, 7);
  // A slow update of key 2 makes a group that reads it start again.
  std::jthread updater([&] { map.update(2, [](int&) { std::this_thread::sleep_for(600ms); }); });
  std::this_thread::sleep_for(50ms);
  const auto cached = [&] {
    return cache.get_or_compute(1, [&] {
      std::this_thread::sleep_for(200ms);
      return *map.get(2);
    });
  };
  std::jthread first([&] {
    try {
      if (in_group)
        heap.atomically([&](farheap::Group& group) { group.put(map, 1, 1), cached(); });
      else
        cached();
    } catch (const farheap::UsageError&) {
    }
  });
  std::this_thread::sleep_for(100ms);
  try {  // This thread is in no group.
    std::cout << "got " << cached() << std::endl;
  } catch (const std::exception& error) {
    std::cout << error.what() << std::endl;
  }
}
