#include "job/resident_probe.hpp"

#include <mutex>
#include <utility>

namespace farheap::bench {

ResidentProbe::ResidentProbe(Heap& heap, Checker& checker, const Cpus& cpu)
    : objects_(heap.root<HashMap<std::uint64_t, Object>>("resident")), checker_(checker) {
  for (std::uint64_t key = 0; key < writes_.size(); ++key) objects_.put(key, {});
  thread_ = std::async(std::launch::async, [this, cpu] {
    if (!cpu.empty()) pin_thread(cpu);
    run();
  });
}

void ResidentProbe::run() {
  Random random(0);
  while (!stopping_.load(std::memory_order_relaxed)) {
    const std::uint64_t key = random.below(writes_.size());
    const bool write = random.unit() < 0.4;
    const Instant began = Clock::now();
    access(key, write);
    const Duration took = Clock::now() - began;
    const std::scoped_lock lock(mutex_);
    latency_.record(took);
  }
}

void ResidentProbe::access(std::uint64_t key, bool write) {
  bool right = false;
  if (write) {
    auto object = objects_.find_for_write(key);
    right = object && object->writes++ == writes_[key]++;
  } else {
    const auto object = objects_.find(key);
    right = object && object->writes == writes_[key];
  }
  if (!right) checker_.complain("a resident object is missing or stale");
}

Report ResidentProbe::sample(Duration length) {
  return during([&] { thread_.wait_for(length); });
}

Report ResidentProbe::during(const std::function<void()>& step) {
  const auto take = [&] {
    const std::scoped_lock lock(mutex_);
    return std::exchange(latency_, {});
  };
  take();
  const Instant began = Clock::now();
  step();
  if (thread_.wait_for(Duration{}) == std::future_status::ready) thread_.get();
  const Histogram latency = take();
  return latency.report().set(
      "accesses_per_s", static_cast<double>(latency.count()) / to_seconds(Clock::now() - began));
}

}  // namespace farheap::bench
