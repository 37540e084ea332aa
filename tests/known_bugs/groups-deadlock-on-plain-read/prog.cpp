// Two threads run groups that each read one account plainly and write the other.
#include <unistd.h>
#include <atomic>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <thread>
struct Account {
  long cents, fee;
};
int main(int, char** argv) {
  const bool in_one_statement = argv[1][0] == '1';
  auto heap = farheap::Heap::open("h");
  const auto a = heap.make<Account>(0, 1), b = heap.make<Account>(0, 1);
  constexpr long kGroups = 200000;
  std::atomic<long> done{0};
  const auto charge = [&](farheap::Ptr<Account> payer, farheap::Ptr<Account> other) {
    for (long i = 0; i < kGroups; ++i, ++done) {
      heap.atomically([&](farheap::Group& group) {
        if (in_one_statement) {
          group.write(payer).cents -= other->fee;
        } else {
          const long fee = other->fee;
          group.write(payer).cents -= fee;
        }
      });
    }
  };
  std::thread one(charge, a, b), two(charge, b, a);
  for (long before = 0, still = 0; done < 2 * kGroups; usleep(100000)) {
    still = done == before ? still + 1 : 0;
    before = done;
    if (still < 350) continue;  // Past the heap's timeout.
    std::printf("both threads have hung for 35 s, after %ld groups\n", before);
    std::fflush(stdout);
    _exit(3);
  }
  one.join(), two.join();
  std::printf("all %ld groups ended\n", done.load());
}
