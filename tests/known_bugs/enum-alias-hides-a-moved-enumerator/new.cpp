#include <farheap/farheap.hpp>
#include <iostream>
enum class MarkerFirst { kNew, kPaid, kFirstClosed, kRefunded = kFirstClosed, kShipped };
enum class MarkerLast { kNew, kPaid, kRefunded, kFirstClosed = kRefunded, kShipped };

template <class State>
void read() try {
  auto heap = farheap::Heap::open("shop");
  const State state = heap.root<farheap::HashMap<int, State>>("orders").get(1).value();
  std::cout << "the root opened, and the stored kShipped reads as "
            << (state == State::kShipped ? "kShipped" : "kRefunded") << "\n";
} catch (const farheap::TypeMismatch& error) {
  std::cout << "TypeMismatch: " << error.what() << "\n";
}
int main(int, char** argv) {
  std::string(argv[1]) == "first" ? read<MarkerFirst>() : read<MarkerLast>();
}
