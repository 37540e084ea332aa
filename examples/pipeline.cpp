// Several threads pay into many accounts, each with many batches in progress.
//
// Prints: 320000 deposits, 320000 cents
#include <array>
#include <atomic>
#include <cstdint>
#include <exception>
#include <iostream>
#include <random>
#include <span>
#include <thread>

#include <farheap/farheap.hpp>

namespace {

constexpr std::uint64_t kAccounts = 10'000;
using Accounts = farheap::HashMap<std::uint64_t, std::int64_t>;

struct Deposit {
  using Note = std::int64_t;  // It takes the amount, and brings back the balance.

  // It may run on any of the threads.
  static void update(std::uint64_t /*account*/, std::int64_t& cents, Note& note) noexcept {
    note = cents += note;
  }
};
using Deposits = farheap::Pipeline<std::uint64_t, std::int64_t, Deposit>;

std::uint64_t pay_in(const Accounts& accounts, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  std::uint64_t made = 0;
  Deposits pipeline(accounts);
  for (int batch = 0; batch < 10'000; ++batch) {
    std::array<Deposits::Visit, 16> visits{};
    for (auto& visit : visits) visit = {.key = random() % kAccounts, .note = 1, .writes = true};
    pipeline.start(visits, [&](std::span<Deposits::Visit> done, const std::exception_ptr& error) {
      if (error) std::rethrow_exception(error);
      made += done.size();  // This runs on the thread that started the batch.
    });
    pipeline.wait(31);  // At most 32 at a time.
  }
  pipeline.wait();
  return made;
}

}  // namespace

int main() {
  auto heap = farheap::Heap::open("pipeline");
  auto accounts = heap.temporary<Accounts>();
  for (std::uint64_t account = 0; account < kAccounts; ++account) accounts.put(account, 0);

  std::atomic<std::uint64_t> deposits = 0;
  {
    const std::jthread first([&] { deposits += pay_in(accounts, 1); });
    const std::jthread second([&] { deposits += pay_in(accounts, 2); });
  }
  std::int64_t total = 0;
  for (const auto& [account, cents] : accounts) total += cents;
  std::cout << deposits << " deposits, " << total << " cents\n";
}
