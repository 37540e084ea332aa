// Tasks: blocking code whose misses overlap on one thread.
// Prints: 1000 of 3000 withdrawals were cut short
#include <array>
#include <cstdint>
#include <farheap/farheap.hpp>
#include <iostream>
#include <mutex>
#include <stdexcept>

using Accounts = farheap::HashMap<std::uint64_t, std::int64_t>;
constexpr std::uint64_t kAccounts = 1000;

int main() {
  auto heap = farheap::Heap::open("bank");
  auto accounts = heap.temporary<Accounts>();
  for (std::uint64_t id = 0; id < kAccounts; ++id) accounts.put(id, 100);
  for (std::uint64_t id = 0; id < kAccounts; ++id) accounts.ref(id).evict();

  // The lock is held across misses. With a std::mutex, a second task would block the whole thread.
  std::array<farheap::Mutex, 16> locks;
  int refused = 0;  // Tasks of one thread take turns, so this needs no lock.

  const auto withdraw = [&](std::uint64_t id, std::int64_t amount) {
    const std::lock_guard lock(locks[id % locks.size()]);
    const std::int64_t balance = accounts.get(id).value();  // Yields if the account is remote.
    if (balance < amount) throw std::range_error("not enough money");
    accounts.put(id, balance - amount);
  };

  farheap::TaskGroup tasks;
  for (std::uint64_t request = 0; request < 3 * kAccounts; ++request) {
    // What belongs to one request goes in its captures. A thread_local is shared by all tasks.
    tasks.spawn([&, id = request / 3] {
      try {
        withdraw(id, 40);
      } catch (const std::range_error&) {
        withdraw(id, 20);  // A task may yield inside catch: it keeps its own exception.
        ++refused;
      }
    });
    tasks.wait(63);  // At most 64 at a time.
  }
  tasks.wait();
  std::cout << refused << " of " << 3 * kAccounts << " withdrawals were cut short\n";
}
