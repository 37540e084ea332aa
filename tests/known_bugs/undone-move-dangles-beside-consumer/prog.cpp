#include <unistd.h>
#include <farheap/farheap.hpp>
#include <iostream>
#include <thread>

struct Job {
  farheap::UniqueField<std::string> payload;
};

int main(int, char** argv) {
  auto heap = farheap::Heap::open("h");
  auto jobs = heap.root<farheap::HashMap<int, Job>>("jobs");
  auto work = heap.root<farheap::Queue<Job>>("work");
  jobs.put(1, Job{farheap::make_unique<std::string>(heap, "payload")});
  heap.flush();
  const auto consume = [&] {
    while (!work.pop_front()) usleep(100);
  };
  std::thread consumer;
  if (argv[1] == std::string("overlap")) consumer = std::thread(consume);
  try {
    jobs.update(1, [&](Job& job) {
      work.push_back(Job{job.payload.exchange(nullptr)});
      usleep(200000);  // The rest of the update's work, which fails.
      throw std::runtime_error("refused");
    });
  } catch (const std::runtime_error&) {
  }
  consumer.joinable() ? consumer.join() : consume();
  heap.flush();
  try {
    std::cout << jobs.get(1)->payload.load() << "\n";
  } catch (const farheap::NotFound& error) {
    std::cout << error.what() << "\n";
  }
}
