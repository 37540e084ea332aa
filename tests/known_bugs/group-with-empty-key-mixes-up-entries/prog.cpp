#include <unistd.h>
#include <atomic>
#include <farheap/farheap.hpp>
#include <iostream>
#include <thread>

int main(int, char** argv) {
  const std::string key = argv[1], large(1 << 20, 'x');
  auto heap = farheap::Heap::open("h");
  auto map = heap.root<farheap::HashMap<std::string, std::string>>("map");
  heap.atomically(
      [&](farheap::Group& group) { group.put(map, key, ""), group.put(map, "b", "small"); });
  heap.flush();
  std::atomic<bool> body_ended = false;
  std::thread other([&] {
    while (!body_ended) usleep(100);
    map.put(key, "plain");
  });
  heap.atomically([&](farheap::Group& group) {
    group.put(map, key, "");
    group.put(map, "b", large);
    body_ended = true;
  });
  other.join();
  const auto first = map.get(key), second = map.get("b");
  const auto size = [](const auto& value) {
    return value ? std::to_string(value->size()) + " bytes" : "no entry";
  };
  std::cout << "the first key has " << size(first) << ", and b has " << size(second) << "\n";
  return (first == "" || first == "plain") && second == large ? 0 : 1;
}
