#include <csignal>
#include <farheap/farheap.hpp>
#include <iostream>
#include <thread>
using namespace std::chrono_literals;

template <class Payload>
struct Job {
  Payload payload;
};
using Carts = farheap::HashMap<int, farheap::Ptr<int>>;

template <class Payload>
void run(farheap::Heap& heap, Carts& carts, auto make_payload) {
  auto jobs = heap.root<farheap::Queue<Job<Payload>>>("jobs");
  auto done = heap.root<farheap::Queue<Job<Payload>>>("done");
  for (int i = 0; i < 30000; ++i) jobs.push_back({make_payload()});
  carts.put(1, heap.make<int>(7));
  heap.flush();

  const auto start = std::chrono::steady_clock::now();
  carts.at(1).free();
  while (auto job = jobs.pop_front()) done.push_back(std::move(*job));
  std::this_thread::sleep_for(1s);
  carts.erase(1);
  const auto took = std::chrono::steady_clock::now() - start;
  std::cerr << "(erased " << took / 1ms << " ms after the free)";
  if (took > 9s) std::_Exit(2);
  raise(SIGKILL);
}

int main(int, char** argv) {
  const std::string mode = argv[1];
  auto heap = farheap::Heap::open("h");
  auto carts = heap.root<Carts>("carts");
  if (mode == "owning")
    run<farheap::UniqueField<int>>(heap, carts, [&] { return farheap::make_unique<int>(heap, 1); });
  if (mode == "plain") run<farheap::Ptr<int>>(heap, carts, [&] { return heap.make<int>(1); });
  const auto cart = carts.get(1);
  const bool dangles = cart && !cart->exists();
  std::cout << (dangles ? "the stored pointer leads to a freed object\n" : "no pointer dangles\n");
  return dangles ? 10 : 0;
}
