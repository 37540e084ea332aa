#include <farheap/farheap.hpp>
#include <string>

struct Cell {
  farheap::SharedField<std::string> style;
};

int main(int, char** argv) {
  auto heap = farheap::Heap::open("sheet");
  auto cells = heap.root<farheap::Vector<Cell>>("cells");
  const auto style = farheap::make_shared<std::string>(heap, "default");
  constexpr std::uint64_t kCells = 3'000'000;
  const std::uint64_t step = std::string(argv[1]) == "once" ? kCells : 10'000;
  while (cells.size() < kCells) cells.resize(cells.size() + step, Cell{style});
  heap.flush();
}
