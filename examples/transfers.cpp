// Atomic groups: a transfer and its receipt survive a crash together, or not at all.
// Prints: ada has 70, bob has 30, last receipt 30, refused: too little money
#include <farheap/farheap.hpp>
#include <iostream>
#include <stdexcept>
#include <string>

struct Receipt {
  std::int64_t cents;
  farheap::Ptr<Receipt> earlier;
};

int main() {
  auto heap = farheap::Heap::open("bank");
  auto balances = heap.root<farheap::HashMap<std::string, std::int64_t>>("balances");
  auto newest = heap.root<farheap::Ptr<Receipt>>("receipts");
  balances.put("ada", 100);
  balances.put("bob", 0);

  const auto transfer = [&](const char* from, const char* to, std::int64_t cents) {
    heap.atomically([&](farheap::Group& group) {
      group.update(balances, to, [&](std::int64_t& balance) { balance += cents; });
      group.update(balances, from, [&](std::int64_t& balance) {
        if (balance < cents) throw std::runtime_error("too little money");
        balance -= cents;
      });
      group.store(newest, group.make<Receipt>(cents, group.load(newest)));
    });
  };

  std::string refusal;
  try {
    transfer("ada", "bob", 30);
    transfer("ada", "bob", 500);  // It throws, so bob gets nothing.
  } catch (const std::runtime_error& error) {
    refusal = error.what();
  }
  std::cout << "ada has " << balances.get("ada").value_or(0) << ", bob has "
            << balances.get("bob").value_or(0) << ", last receipt "
            << newest.load().load(&Receipt::cents) << ", refused: " << refusal << "\n";
  heap.close();
}
