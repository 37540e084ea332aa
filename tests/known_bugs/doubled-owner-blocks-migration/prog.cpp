#include <csignal>
#include <farheap/farheap.hpp>
#include <iostream>

struct Job {
  farheap::UniqueField<long> payload;
};
struct JobV1 {
  farheap::UniqueField<long> payload;
  long priority;
};
using Old = farheap::HashMap<long, Job>;
using New = farheap::HashMap<long, JobV1>;

// Usage: prog crash|close|migrate
int main(int, char** argv) {
  const std::string step = argv[1];
  auto heap = farheap::Heap::open("h");
  if (step == "migrate") try {
      farheap::migrate_root<Old, New>(heap, "jobs", 1, [](Old& old, New& fresh) {
        for (const auto& [key, job] : old) fresh.put(key, JobV1{job.payload, 0});
      });
      return 0;
    } catch (const farheap::UsageError& error) {
      std::cout << error.what() << std::endl;
      return 3;
    }
  auto jobs = heap.root<Old>("jobs");
  jobs.put(1, Job{farheap::make_unique<long>(heap, 42)});
  heap.flush();
  jobs.put(2, *jobs.take(1));
  jobs.ref(2).evict();
  if (step == "crash") raise(SIGKILL);
}
