// Usage: prog KEY pipeline|plain. One thread keeps updating that key, and another reads key 1.
#include <unistd.h>
#include <atomic>
#include <farheap/farheap.hpp>
#include <iostream>
#include <thread>
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
std::atomic<std::uint64_t> updates{0};

void change(std::uint64_t& value) {
  for (const auto end = Clock::now() + 50us; Clock::now() < end;) {
  }
  updates = ++value;
}
struct Change {
  using Note = int;
  void update(int, std::uint64_t& value, Note&) const noexcept { change(value); }
};
using Changes = farheap::Pipeline<int, std::uint64_t, Change>;

int main(int, char** argv) {
  auto heap = farheap::Heap::open("h");
  auto map = heap.root<farheap::HashMap<int, std::uint64_t>>("map");
  map.put(1, 0);
  map.put(2, 0);
  std::thread([&, key = std::stoi(argv[1]), is_plain = std::string(argv[2]) == "plain"] {
    while (is_plain) map.update(key, change);
    Changes pipeline(map);
    const std::vector<Changes::Visit> visits(16, {.key = key, .writes = true});
    while (true) {
      pipeline.start(visits, [](auto, const std::exception_ptr&) {});
      pipeline.wait(8);
    }
  }).detach();

  Clock::duration longest{};
  for (const auto end = Clock::now() + 20s; Clock::now() < end; std::this_thread::sleep_for(1ms)) {
    const auto start = Clock::now();
    const std::uint64_t before = updates;
    std::string ending = "returned";
    try {
      map.get(1);
    } catch (const farheap::Unavailable& error) {
      ending = std::string("threw: ") + error.what();
    }
    longest = std::max(longest, Clock::now() - start);
    if (longest < 5s) continue;
    std::cout << "a get of a local key waited " << longest / 1ms << " ms, behind "
              << updates - before << " updates, and " << ending << std::endl;
    _exit(10);
  }
  std::cout << "the longest get took " << longest / 1ms << " ms" << std::endl;
  _exit(0);
}
