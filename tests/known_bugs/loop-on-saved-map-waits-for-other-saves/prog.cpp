// Flushes a map, and at the file "go" reads it in three ways. With an argument, it first makes one
// unrelated object.
#include <farheap/farheap.hpp>

#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <fstream>

using namespace farheap;
constexpr int kKeys = 100;

void attempt(const char* call, auto works) try {
  if (!works()) std::printf("%s is wrong; ", call);
} catch (const Unavailable&) {
  std::printf("%s throws Unavailable; ", call);
}

int main(int argc, char**) {
  Heap heap = Heap::open("h", {.timeout = std::chrono::seconds(6)});
  auto map = heap.root<HashMap<int, int>>("map");
  for (int key = 0; key < kKeys; ++key) map.put(key, key);
  heap.flush();
  map.ref(1).evict();
  map.ref(2).evict();
  std::ofstream("loaded");
  while (access("go", F_OK) != 0) usleep(1000);
  if (argc > 1) heap.make<int>(1);
  attempt("get()", [&] { return map.get(1) == 1; });
  attempt("size()", [&] { return map.size() == kKeys; });
  attempt("a loop", [&] {
    int entries = 0;
    for (const auto& [key, value] : map) entries += key == value;
    return entries == kKeys;
  });
  std::fflush(stdout);
  _exit(0);
}
