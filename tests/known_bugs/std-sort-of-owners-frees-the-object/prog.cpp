// prog plain|rearrange: sorts two elements, of which one owns an object.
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
  heap.flush();
  const auto sort = [&] {
    std::sort(jobs.begin(), jobs.end(), [](const Job& a, const Job& b) { return a.id < b.id; });
  };
  try {
    std::string(argv[1]) == "plain" ? sort() : jobs.rearrange(sort);
  } catch (const farheap::UsageError&) {
    std::printf("UsageError; ");
  }
  heap.flush();
  int results = 0;
  for (const Job& job : std::as_const(jobs)) results += job.result && job.result.load() == "done";
  std::printf("ids %d %d, with %d of 1 results\n", jobs.at(0).id, jobs.at(1).id, results);
  return results == 1 ? 0 : 10;
}
