// table publish | read. The reader looks up a fresh key every 20 ms until the file `go` exists, and
// then the marked keys.
#include <unistd.h>
#include <cstdio>
#include <farheap/farheap.hpp>
using u64 = std::uint64_t;
using Table = farheap::HashMap<u64, std::string>;
constexpr u64 kMarked = 40, kKeys = 20000;
std::string value(u64 k) {
  return (k < kMarked ? "marked:" : "plain:") + std::to_string(k) + std::string(1000, '.');
}
int main(int, char** argv) try {
  if (argv[1] == std::string("publish")) {
    auto draft = farheap::Heap::open("draft");
    auto table = draft.root<Table>("table");
    for (u64 k = 0; k < kKeys; ++k) table.put(k, value(k));
    return draft.publish("rates"), 0;
  }
  auto heap = farheap::Heap::open_published("rates");
  auto table = heap.root<Table>("table");
  puts("open"), fflush(stdout);
  for (u64 k = kMarked; access("go", F_OK) != 0; ++k, usleep(20000))
    if (table.get(k) != value(k)) return puts("wrong"), 2;
  int lost = 0, wrong = 0;
  double longest = 0;
  std::string error;
  for (u64 k = 0; k < kMarked; ++k) {
    const auto began = std::chrono::steady_clock::now();
    try {
      wrong += table.get(k) != value(k);
    } catch (const farheap::DataLost& e) {
      ++lost, error = e.what();
    }
    longest = std::max(
        longest, std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count());
  }
  printf("lost=%d wrong=%d longest=%.0f s %s\n", lost, wrong, longest, error.c_str());
} catch (const std::exception& e) {
  return printf("%s\n", e.what()), 2;
}
