#include <unistd.h>
#include <csignal>
#include <farheap/farheap.hpp>
#include <iostream>

struct Entry {
  farheap::UniqueField<std::string> body;
};

int main(int, char** argv) {
  auto index = farheap::Heap::open("index");
  auto bodies = farheap::Heap::open("bodies");
  auto map = index.root<farheap::HashMap<int, Entry>>("map");
  if (argv[1] == std::string("write")) {
    auto& heap = argv[2] == std::string("other") ? bodies : index;
    map.put(7, Entry{farheap::make_unique<std::string>(heap, "text 7")});
    bodies.flush();
    index.flush();
    map.erase(7);
    sleep(1);
    std::raise(SIGKILL);
  }
  try {
    const auto entry = map.get(7);
    std::cout << (entry ? entry->body.load() : "erased") << "\n";
  } catch (const farheap::NotFound& error) {
    std::cout << error.what() << "\n";
  }
}
