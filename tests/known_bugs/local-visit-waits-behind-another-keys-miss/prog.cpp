// Usage: prog together|apart. Key 1 is local throughout, and key 2 is remote.
#include <unistd.h>
#include <farheap/farheap.hpp>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <latch>
#include <thread>
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
struct Look {
  using Note = std::int64_t;
  void read(int, const std::int64_t& value, Note& note) const { note = value; }
};
using Looks = farheap::Pipeline<int, std::int64_t, Look>;

int main(int, char** argv) {
  auto heap = farheap::Heap::open("h", {.timeout = 10s});
  auto map = heap.root<farheap::HashMap<int, std::int64_t>>("map");
  map.put(1, 100);
  map.put(2, 200);
  heap.flush();
  map.ref(2).evict();
  std::ofstream{"opened"};
  while (!std::filesystem::exists("paused")) std::this_thread::sleep_for(10ms);

  std::latch has_begun(1);
  std::jthread other([&] {
    map.update(1, [&](std::int64_t& value) {
      has_begun.count_down();
      std::this_thread::sleep_for(100ms);
      ++value;
    });
  });
  has_begun.wait();
  Looks pipeline(map);
  const auto ignore = [](auto, const std::exception_ptr&) {};
  const Looks::Visit both[] = {{.key = 2}, {.key = 1}};
  if (std::string(argv[1]) == "together") {
    pipeline.start(both, ignore);
  } else {
    pipeline.start(std::span(both).first(1), ignore);
    pipeline.start(std::span(both).last(1), ignore);
  }
  for (const auto end = Clock::now() + 1s; Clock::now() < end;) pipeline.poll();
  other.join();

  // Nobody holds key 1 now, and a plain call reads it at once.
  if (!map.ref(1).is_local() || map.get(1) != 101) _exit(2);
  const auto start = Clock::now();
  bool is_done = false, was_right = false;
  const Looks::Visit local[] = {{.key = 1}};
  pipeline.start(local, [&](std::span<Looks::Visit> done, const std::exception_ptr&) {
    is_done = true;
    was_right = done[0].outcome == farheap::VisitOutcome::kVisited && done[0].note == 101;
  });
  while (!is_done) pipeline.poll();
  const auto took = Clock::now() - start;
  std::cout << "a batch that only reads a local key " << (was_right ? "was done" : "failed")
            << " after " << took / 1ms << " ms" << std::endl;
  _exit(was_right && took < 1s ? 0 : 10);
}
