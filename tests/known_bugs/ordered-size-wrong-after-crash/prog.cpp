// Checks size() against a loop, then flushes beside a thread that inserts and erases, and crashes.
#include <pthread.h>
#include <unistd.h>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <random>
#include <thread>
std::atomic<bool> stop{false};
int main(int, char** argv) {
  const bool overlaps = argv[1][0] == '1';
  sigset_t alarm;  // Only the writer takes this signal.
  sigemptyset(&alarm), sigaddset(&alarm, SIGALRM), pthread_sigmask(SIG_BLOCK, &alarm, nullptr);
  auto heap = farheap::Heap::open("h");
  auto map = heap.root<farheap::OrderedMap<long, long>>("m");
  long entries = 0;
  for ([[maybe_unused]] const auto& entry : map) ++entries;
  if (long(map.size()) != entries) {
    std::printf("size() is %ld, and a loop gives %ld entries\n", long(map.size()), entries);
    return 3;
  }
  constexpr long kKeys = 200000;
  if (entries == 0)
    for (long k = 0; k < kKeys; ++k) map.put(k, k);
  for (long k = 0; k < kKeys; k += 50) map.contains(k);
  heap.flush();
  // The signal stands in for the scheduler, which takes the writer's core away for 30 ms.
  std::signal(SIGALRM, [](int) { stop = true, usleep(30000); });
  std::thread writer([&] {
    pthread_sigmask(SIG_UNBLOCK, &alarm, nullptr);
    std::mt19937 random(getpid());
    for (int writes = 0; !stop; ++writes) {
      if (writes == 20) ualarm(20 + random() % 50, 0);
      const long key = random() % kKeys;
      if (!map.erase(key)) map.put(key, key);
    }
  });
  while (!stop) usleep(100);
  if (!overlaps) writer.join();
  heap.flush();
  if (overlaps) writer.join();
  std::raise(SIGKILL);
}
