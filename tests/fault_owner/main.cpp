// An owner for tests to kill, pause and cut off. It opens the heap "test", and obeys the lines that
// are added to the file named by its argument. After each it prints "done", or "fenced".
//
//   write BEGIN END VERSION     flush     evict BEGIN END     make BEGIN END
//   churn BEGIN END             writes and flushes versions 2, 3, ..., printing "saved N" for each
#include <fstream>
#include <iostream>
#include <sstream>
#include <thread>

#include "faults/table.hpp"

namespace farheap::faults {
namespace {

void obey(const std::string& line, Heap& heap, Table& table) {
  std::string verb;
  Keys keys;
  Version version = 0;
  std::istringstream(line) >> verb >> keys.begin >> keys.end >> version;
  if (verb == "write") table.write(keys, version);
  if (verb == "flush") heap.flush();
  for (std::uint32_t key = keys.begin; key < keys.end; ++key) {
    if (verb == "evict") table.map().ref(key).evict();
    if (verb == "make") heap.make<std::uint32_t>(key);
  }
  for (version = 2; verb == "churn"; ++version) {
    table.write(keys, version);
    heap.flush();
    std::cout << "saved " << version << '\n' << std::flush;
  }
}

[[noreturn]] void serve(const char* commands) {
  Heap heap = open_heap();
  Table table(heap);
  std::ifstream file(commands);
  for (std::string line;;) {
    if (!std::getline(file, line)) {
      file.clear();
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
      continue;
    }
    try {
      obey(line, heap, table);
      std::cout << "done\n" << std::flush;
    } catch (const Fenced&) {
      std::cout << "fenced\n" << std::flush;
    }
  }
}

}  // namespace
}  // namespace farheap::faults

int main(int argc, char** argv) try {
  if (argc == 2) farheap::faults::serve(argv[1]);
  return 1;
} catch (const std::exception& error) {
  std::cout << error.what() << '\n';
  return 1;
}
