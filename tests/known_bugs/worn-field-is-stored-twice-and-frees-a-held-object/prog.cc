#include <farheap/farheap.hpp>
#include <iostream>

struct Job {
  long id = 0;
  farheap::UniqueField<long> payload;
};

int main(int, char** argv) {
  auto heap = farheap::Heap::open(argv[1]);
  auto jobs = heap.root<farheap::Queue<Job>>("jobs");
  auto log = heap.root<farheap::HashMap<long, Job>>("log");
  auto made = farheap::make_unique<long>(heap, 42);
  const farheap::Ptr<long> payload = made.get();
  jobs.push_back(Job{1, std::move(made)});

  std::optional<Job> kept;
  long refused = 0;
  for (long round = 0; round < 40'000; ++round) {
    auto job = jobs.pop_front();
    if (kept) try {
        Job copy = *kept;
#ifdef STORE
        log.put(1, copy);
        log.erase(1);
#else
        copy.payload.exchange(nullptr).reset();
#endif
        heap.flush();
        if (!payload.exists()) {
          std::cout << argv[1] << ": after " << refused
                    << " refusals, a copy freed the payload of the job in hand\n";
          return 10;
        }
      } catch (const farheap::UsageError&) {
        ++refused;
      }
    jobs.push_back(Job{job->id, job->payload});
    if (round == (TRIGGER ? 5'000 : 10)) kept = Job{job->id, job->payload};
  }
}
