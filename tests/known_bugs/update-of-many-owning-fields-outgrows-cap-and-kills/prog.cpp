#include <farheap/farheap.hpp>
#include <iostream>

template <class Field>
void run(bool fills, auto make) {
  auto heap = farheap::Heap::open("h");
  auto folders = heap.root<farheap::HashMap<int, std::vector<Field>>>("folders");
  if (fills) {
    std::vector<Field> files;
    for (int i = 0; i < 750'000; ++i) files.push_back(make(heap, i));
    return folders.put(1, std::move(files));
  }
  try {
    folders.update(1, [](std::vector<Field>& files) { files.pop_back(); });
    std::cout << "the update returned\n";
  } catch (const farheap::BudgetExceeded&) {
    std::cout << "the update was refused\n";
  }
}

int main(int, char** argv) {
  const bool fills = std::string(argv[1]) == "fill";
  if (std::string(argv[2]) == "owning") {
    run<farheap::UniqueField<int>>(
        fills, [](auto& heap, int i) { return farheap::make_unique<int>(heap, i); });
  } else {
    run<farheap::Ptr<int>>(fills, [](auto& heap, int i) { return heap.template make<int>(i); });
  }
}
