#include <farheap/farheap.hpp>
#include <iostream>

struct Page {
  farheap::UniqueField<std::string> text;
};

int main(int, char** argv) {
  auto heap = farheap::Heap::open("h");
  auto pages = heap.root<farheap::HashMap<int, Page>>("pages");
  for (int id = 0; id < 100; ++id) pages.put(id, {farheap::make_unique<std::string>(heap, "text")});
  std::optional at = pages.begin();
  for (; *at != pages.end(); ++*at) pages.erase((*at)->first);
  if (std::string(argv[1]) == "ended") at.reset();
  std::string error;
  try {
    heap.close();
  } catch (const farheap::Error& thrown) {
    error = thrown.what();
  }
  int left = 0;
  farheap::Heap::open("h").for_each_object([&](auto, auto) { ++left; });
  std::cout << left << " objects are left. " << error << '\n';
  return left == 0 && error.empty() ? 0 : 10;
}
