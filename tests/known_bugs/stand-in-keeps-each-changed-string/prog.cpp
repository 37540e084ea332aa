#include <farheap/farheap.hpp>
#include <string>

struct Job {
  std::string text;
  int steps_left = 0;
};

int main(int, char** argv) {
  auto heap = farheap::Heap::open("jobs");
  auto jobs = heap.root<farheap::Vector<Job>>("jobs");
  jobs.push_back({std::string(1000, 'x'), 200'000});
  const bool uses_arrow = std::string(argv[1]) == "arrow";
  for (auto&& job : jobs) {
    while ((uses_arrow ? job->steps_left : job.load().steps_left) > 0) {
      job.update([](Job& stored) {
        stored.text.replace(0, 6, std::to_string(100'000 + --stored.steps_left));
      });
    }
  }
}
