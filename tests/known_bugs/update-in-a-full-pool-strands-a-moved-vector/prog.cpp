#include <farheap/farheap.hpp>
#include <iostream>

struct Job {
  std::string text;
  farheap::UniqueField<std::string> payload;
};

int main(int, char** argv) {
  const bool moves = std::string(argv[1]) == "move";
  auto heap = farheap::Heap::open(argv[1]);
  auto jobs = heap.root<farheap::Queue<Job>>("jobs");
  auto batches = heap.root<farheap::HashMap<int, std::vector<Job>>>("batches");
  auto filler = heap.root<farheap::HashMap<int, std::string>>("filler");
  std::vector<Job> batch;
  for (int i = 0; i < 20; ++i)
    batch.push_back(
        {std::string(100'000, 't'), farheap::make_unique<std::string>(heap, "payload")});
  try {
    for (int i = 0;; ++i) filler.put(i, std::string(10'000, 'x'));
  } catch (const farheap::PoolFull&) {
  }
  std::string first;
  try {
    batches.update(
        0, [&](std::vector<Job>& stored) { moves ? stored = std::move(batch) : stored = batch; });
    return std::cout << "the pool was not full\n", 2;
  } catch (const farheap::PoolFull&) {
    first = "PoolFull";
  } catch (const farheap::UsageError&) {
    first = "UsageError";
  }
  const std::size_t in_hand = batch.size();
  batch.clear();
  filler.clear();
  heap.flush();
  int objects = 0;
  heap.for_each_object([&](auto, auto) { ++objects; });
  std::cout << "the update threw " << first << ", the caller kept " << in_hand
            << " of 20 jobs, and " << objects << " objects stay with no owner\n";
  return first == "PoolFull" && objects == 0 ? 0 : 10;
}
