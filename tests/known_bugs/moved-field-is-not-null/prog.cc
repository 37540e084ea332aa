#include <farheap/farheap.hpp>
#include <iostream>

struct Slot {
  farheap::UniqueField<long> waiting, running;
};
#if TRIGGER
#define TAKE(field) std::move(field)
#else
#define TAKE(field) field.exchange(nullptr)
#endif

int main(int, char** argv) try {
  auto heap = farheap::Heap::open(argv[1]);
  auto far = heap.root<Slot>("slot");
  far.store(Slot{farheap::make_unique<long>(heap, 100), {}});
#ifdef UPDATE
  long paid = 0;
  for (int turn = 0; turn < 3; ++turn) {
    far.update([&](Slot& slot) {
      const auto job = TAKE(slot.waiting);
      if (job) paid += job.load();
    });
  }
  std::cout << "update: one job of 100 paid " << paid << "\n";
  return paid == 100 ? 0 : 10;
#else
  {
    auto slot = far.write();
    slot->running = TAKE(slot->waiting);
  }
  const Slot slot = far.load();
  std::cout << "guard: the running job is " << (slot.waiting ? "still" : "no longer")
            << " waiting\n";
  return slot.waiting ? 10 : 0;
#endif
} catch (const farheap::UsageError& error) {
  std::cout << "refused: " << error.what() << "\n";
}
