#include <cstdio>
#include <farheap/farheap.hpp>
#include <string>
#include <vector>

struct Order {
  std::vector<int> items;
};

int main(int, char** argv) {
  auto heap = farheap::Heap::open("shop");
  auto orders = heap.root<farheap::Vector<Order>>("orders");
  constexpr int kItems = 1000;
  orders.push_back(Order{std::vector<int>(kItems, 7)});
  int right = 0;
  if (std::string(argv[1]) == "temporary") {
    for (const int item : orders[0]->items) right += item == 7;
  } else {
    auto&& order = orders[0];
    for (const int item : order->items) right += item == 7;
  }
  std::printf("the loop saw %d of %d items\n", right, kItems);
  return right == kItems ? 0 : 10;
}
