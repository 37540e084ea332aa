#include <unistd.h>
#include <csignal>
#include <farheap/farheap.hpp>
#include <iostream>
#include <thread>

struct Job {
  farheap::UniqueField<std::string> payload;
};

int main(int, char** argv) {
  const std::string mode = argv[1];
  auto heap = farheap::Heap::open("h");
  auto jobs = heap.root<farheap::HashMap<int, Job>>("jobs");
  auto work = heap.root<farheap::Queue<Job>>("work");
  if (mode == "read") {
    try {
      const Job job = *jobs.get(1);
      std::cout << (job.payload ? job.payload.load() : "moved") << "\n";
    } catch (const farheap::NotFound& error) {
      std::cout << error.what() << "\n";
    }
    return 0;
  }
  jobs.put(1, Job{farheap::make_unique<std::string>(heap, "payload")});
  heap.flush();
  const auto consume = [&] {
    while (!work.pop_front()) usleep(100);
    heap.flush();
    std::raise(SIGKILL);
  };
  std::jthread consumer;
  if (mode == "overlap") consumer = std::jthread(consume);
  jobs.update(1, [&](Job& job) {
    work.push_back(Job{job.payload.exchange(nullptr)});
    usleep(200000);  // The rest of the update's work.
  });
  consume();
}
