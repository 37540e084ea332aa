#include <atomic>
#include <csignal>
#include <farheap/farheap.hpp>
#include <iostream>
#include <string>
#include <thread>

using namespace std::chrono_literals;

std::atomic<bool> is_stuck = false;
struct Job {
  std::string text;
};
template <>
struct farheap::Codec<Job> {
  static void encode(const Job& job, std::string& out) { out += job.text; }
  static Job decode(std::string_view) {
    is_stuck = true;
    std::this_thread::sleep_for(1h);
    return {};
  }
};

void keep_writing(farheap::HashMap<int, std::string> map) try {
  for (int key = 0;; key = (key + 1) % 100'000) map.put(key, std::string(1000, 'x'));
} catch (const farheap::Error&) {
}

// Usage: prog quiet | prog busy | prog outage SERVER_PID...
int main(int argc, char** argv) {
  auto heap = farheap::Heap::open("h", {.timeout = 2s});
  auto* jobs = new auto(heap.root<farheap::Queue<Job>>("jobs"));
  const auto number = heap.root<int>("number");
  auto map = heap.root<farheap::HashMap<int, std::string>>("map");
  jobs->push_back({"first"});
  std::thread([jobs] { jobs->pop_front(); }).detach();
  while (!is_stuck) std::this_thread::sleep_for(1ms);
  if (argv[1] == std::string("busy")) std::thread(keep_writing, std::move(map)).detach();
  number.store(1);
  for (int i = 2; i < argc; ++i) kill(std::stoi(argv[i]), SIGSTOP);
  std::cout << "destroying" << std::endl;
}
