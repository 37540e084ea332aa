// Moves a root to a new layout of its struct. Each function is one release of a program.
// Prints: refused.*Order.currency is new.*order 7 has 1250 cents in EUR
#include <cstdint>
#include <farheap/farheap.hpp>
#include <iostream>
#include <string>

namespace first_release {

struct Order {
  std::int64_t cents;
};

void run() {
  auto heap = farheap::Heap::open("shop");
  heap.root<farheap::HashMap<int, Order>>("orders").put(7, {1250});
  heap.close();
}

}  // namespace first_release

namespace second_release {

// The old struct stays, unchanged but for its name.
struct OrderV0 {
  std::int64_t cents;
};
struct Order {
  std::int64_t cents;
  std::string currency;
};
using OrdersV0 = farheap::HashMap<int, OrderV0>;
using Orders = farheap::HashMap<int, Order>;

void run() {
  auto heap = farheap::Heap::open("shop");
  try {
    heap.root<Orders>("orders");
  } catch (const farheap::TypeMismatch& error) {
    std::cout << "refused: " << error.what() << '\n';
  }

  // At every start. It converts once, and a crash leaves the root wholly old or wholly new.
  farheap::migrate_root<OrdersV0, Orders>(heap, "orders", 1, [](OrdersV0& old, Orders& fresh) {
    for (const auto& [id, order] : old) fresh.put(id, {order.cents, "EUR"});
  });

  const Order order = heap.root<Orders>("orders").get(7).value();
  std::cout << "order 7 has " << order.cents << " cents in " << order.currency << '\n';
  heap.close();
}

}  // namespace second_release

int main() {
  first_release::run();
  second_release::run();
}
