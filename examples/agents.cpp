// Remote agents: queries over a vector and a map that run where the data is, and part of an object.
// Prints: store 3 took 25000050000 cents; customer 4999 owes most; the log starts with "begin"
#include <cstdint>
#include <farheap/farheap.hpp>
#include <iostream>
#include <string>

struct Order {
  std::int32_t store = 0;
  std::int32_t cents = 0;
};

int main() {
  using farheap::col;
  using farheap::field;
  auto heap = farheap::Heap::open("shop");

  auto orders = heap.temporary<farheap::Vector<Order>>();
  for (std::int32_t i = 0; i < 500'000; ++i) orders.push_back({i % 5, i});
  const farheap::FrameView rows =
      farheap::view_of(orders, field("store", &Order::store), field("cents", &Order::cents));
  const farheap::Cell takings = rows.filter(col("store") == 3).aggregate(col("cents").sum());

  auto debts = heap.temporary<farheap::HashMap<std::uint32_t, double>>();
  for (std::uint32_t customer = 0; customer < 5000; ++customer) debts.put(customer, customer * 0.5);
  const farheap::Batch worst =
      farheap::view_of(debts, farheap::key_field<std::uint32_t>("customer"), field<double>("debt"))
          .top_k(1, {farheap::descending("debt")})
          .to_batch();

  auto logs = heap.temporary<farheap::HashMap<std::string, std::string>>();
  logs.put("today", "begin" + std::string(1 << 20, '.'));
  logs.ref("today").evict();
  const std::string start = farheap::read_part(logs, "today", 0, 5).value();

  std::cout << "store 3 took " << std::get<std::int64_t>(takings) << " cents; customer "
            << worst["customer"].ints[0] << " owes most; the log starts with \"" << start << "\"\n";
}
