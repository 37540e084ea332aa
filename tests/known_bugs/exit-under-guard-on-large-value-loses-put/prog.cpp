#include <farheap/farheap.hpp>
#include <iostream>

struct Job {
  int done;
  int tries;
  char notes[8192];
};

int main(int, char** argv) {
  const std::string step = argv[1];
  auto heap = farheap::Heap::open("h", {.timeout = std::chrono::seconds(5)});
  auto jobs = heap.root<farheap::HashMap<int, Job>>("jobs");
  if (step == "count") return std::cout << jobs.size() << "\n", 0;
  jobs.put(1, {.done = 1, .tries = 0});
  auto job = jobs.find_for_write(1);
  if (step == "blind" || job->done) std::exit(0);
  ++job->tries;
}
