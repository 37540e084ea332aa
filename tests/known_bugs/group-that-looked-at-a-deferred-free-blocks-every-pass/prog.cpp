// prog FREES
#include <atomic>
#include <farheap/farheap.hpp>
#include <iostream>
#include <thread>
using namespace farheap;
using namespace std::chrono_literals;

int main(int, char** argv) {
  auto heap = Heap::open("h", {.timeout = 10s});
  auto other = heap.root<HashMap<long, long>>("other");
  std::vector<Ptr<long>> objects;
  for (long i = 0; i < std::stol(argv[1]); ++i) objects.push_back(heap.make<long>(i));
  heap.flush();
  for (const Ptr<long> object : objects) object.free();
  std::this_thread::sleep_for(1s);

  std::atomic<bool> has_looked = false, is_done = false;
  std::jthread slow([&] {
    heap.atomically([&](Group& group) {
      group.exists(objects.front());
      has_looked = true;
      while (!is_done) std::this_thread::sleep_for(10ms);
    });
  });
  while (!has_looked) std::this_thread::sleep_for(10ms);
  std::jthread flusher([&] {
    try {
      heap.flush();
    } catch (const Unavailable&) {
      std::cerr << "the flush threw\n";
    }
  });
  std::this_thread::sleep_for(3s);

  int code = 0;
  try {
    for (long i = 0; i < 50000; ++i) other.put(i, i);
    const auto count = other.size();
    std::cout << "size() of another map gave " << count << std::endl;
  } catch (const Unavailable& error) {
    std::cout << "size() of another map threw: " << error.what() << std::endl;
    code = 10;
  }
  is_done = true;
  return code;
}
