// prog plain|rearrange: partitions three elements, of which one owns an object.
#include <algorithm>
#include <cstdio>
#include <farheap/farheap.hpp>
#include <string>

struct Job {
  int id;
  farheap::UniqueField<std::string> result;
};

int main(int, char** argv) {
  auto heap = farheap::Heap::open("heap");
  auto jobs = heap.root<farheap::Vector<Job>>("jobs");
  jobs.push_back(Job{2, {}});
  jobs.push_back(Job{1, farheap::make_unique<std::string>(heap, "done")});
  jobs.push_back(Job{0, {}});
  heap.flush();
  const auto partition = [&] {
    std::stable_partition(jobs.begin(), jobs.end(), [](const Job& job) { return job.id == 0; });
  };
  try {
    std::string(argv[1]) == "plain" ? partition() : jobs.rearrange(partition);
  } catch (const farheap::UsageError&) {
    std::printf("UsageError; ");
  }
  heap.flush();
  int results = 0;
  for (const Job& job : std::as_const(jobs)) results += job.result && job.result.load() == "done";
  std::printf("%d of 1 results are left\n", results);
  return results == 1 ? 0 : 10;
}
