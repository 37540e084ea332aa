#include <farheap/farheap.hpp>
enum class MarkerFirst { kNew, kPaid, kFirstClosed, kShipped = kFirstClosed };
enum class MarkerLast { kNew, kPaid, kShipped, kFirstClosed = kShipped };

template <class State>
void write() {
  auto heap = farheap::Heap::open("shop");
  heap.root<farheap::HashMap<int, State>>("orders").put(1, State::kShipped);
  heap.close();
}
int main(int, char** argv) {
  std::string(argv[1]) == "first" ? write<MarkerFirst>() : write<MarkerLast>();
}
