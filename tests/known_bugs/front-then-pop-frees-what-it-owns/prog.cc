#include <farheap/farheap.hpp>
#include <iostream>

#pragma GCC diagnostic error "-Wunused-result"

struct Job {
  farheap::UniqueField<std::string> payload;
};

int main(int, char** argv) try {
  auto heap = farheap::Heap::open(argv[1]);
#ifdef QUEUE
  auto jobs = heap.root<farheap::Queue<Job>>("jobs");
#else
  auto jobs = heap.root<farheap::List<Job>>("jobs");
#endif
  auto done = heap.root<farheap::Vector<Job>>("done");
  for (int i = 0; i < 100; ++i)
    jobs.push_back(Job{farheap::make_unique<std::string>(heap, "payload")});
  while (!jobs.empty()) {
#if TRIGGER
    Job job = std::move(jobs.front());
    (void)jobs.pop_front();
#else
    Job job = *jobs.pop_front();
#endif
    if (job.payload.exists()) done.push_back(std::move(job));
  }
  std::cout << argv[1] << ": " << 100 - done.size() << " of 100 jobs have lost their payloads\n";
  return done.size() == 100 ? 0 : 10;
} catch (const farheap::UsageError& error) {
  std::cout << "refused: " << error.what() << "\n";
}
