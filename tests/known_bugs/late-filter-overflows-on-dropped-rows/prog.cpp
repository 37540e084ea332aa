#include <farheap/farheap.hpp>
#include <iostream>

int main(int, char** argv) {
  using farheap::col;
  auto heap = farheap::Heap::open("h");
  auto frame = heap.root<farheap::DataFrame>("f", farheap::Schema{{"x"}});
  frame.append_row({std::int64_t{500}});
  frame.append_row({INT64_MAX});
  farheap::FrameView view = frame;
  for (int i = 0; i < std::stoi(argv[1]); ++i) view = view.filter(col("x") != i);
  try {
    std::cout << view.filter(col("x") < 1000).filter(col("x") * 2 > 0).size() << "\n";
  } catch (const farheap::InvalidArgument& error) {
    std::cout << error.what() << "\n";
  }
}
