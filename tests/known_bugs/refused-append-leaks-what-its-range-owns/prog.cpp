#include <cstdio>
#include <farheap/farheap.hpp>
#include <string>
#include <vector>

struct Job {
  farheap::UniqueField<std::string> input;
};

int main(int, char** argv) {
  auto heap = farheap::Heap::open("work");
  auto jobs = heap.root<farheap::Vector<Job>>("jobs");
  heap.remove_root("jobs");
  farheap::Ptr<std::string> input;
  const auto make_job = [&] {
    Job job{farheap::make_unique<std::string>(heap, "input")};
    input = job.input.get();
    return job;
  };
  try {
    if (std::string(argv[1]) == "append") {
      jobs.append(std::vector{make_job()});
    } else {
      jobs.push_back(make_job());
    }
    std::puts("the call was not refused");
    return 2;
  } catch (const farheap::UsageError&) {
    heap.flush();
  }
  const bool leaked = input.exists();
  std::puts(leaked ? "the refused element's object is still allocated" : "its object was freed");
  return leaked ? 10 : 0;
}
