// A heap, a map and pointers. Each run adds to what the last one flushed.
// Prints: customer 42 of 1000 has spent 5020 cents
#include <cstdint>
#include <farheap/farheap.hpp>
#include <iostream>

struct Order {
  std::uint64_t cents = 0;
  farheap::Ptr<Order> previous;  // A Ptr can be stored in a far object.
};

struct Customer {
  std::uint64_t total_cents = 0;
  farheap::Ptr<Order> latest;
};

int main() {
  // The pool comes from FARHEAP_POOL and FARHEAP_KEY_FILE, and the budget from the cgroup.
  auto heap = farheap::Heap::open("orders");
  auto customers = heap.root<farheap::HashMap<std::uint64_t, Customer>>("customers");

  for (std::uint64_t number = 0; number < 10'000; ++number) {
    const std::uint64_t cents = 100 + number % 900;
    customers.update(number % 1000, [&](Customer& customer) {
      customer.latest = heap.make<Order>(cents, customer.latest);
      customer.total_cents += cents;
    });
  }
  heap.flush();  // All of the above now survives a crash.

  const Customer customer = customers.get(42).value();
  customer.latest.evict();
  std::cout << "the latest order is local: " << std::boolalpha << customer.latest.is_local()
            << '\n';

  std::uint64_t cents = 0;
  for (auto order = customer.latest; order; order = order.load(&Order::previous)) {
    cents += order.load(&Order::cents);
  }
  std::cout << "customer 42 of " << customers.size() << " has spent " << cents << " cents\n";
  heap.close();
}
