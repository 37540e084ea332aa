#include "scenarios/features/sheet.hpp"

#include <fmt/format.h>
#include <latch>

#include "base/units.hpp"
#include "harness/histogram.hpp"
#include "harness/random.hpp"

namespace farheap::bench {
namespace {

double ns_each(std::size_t count, const std::function<void()>& work) {
  const Instant began = Clock::now();
  work();
  return to_us(Clock::now() - began) * 1e3 / static_cast<double>(count);
}

}  // namespace

Sheet::Sheet(std::uint64_t budget_bytes, Cpus cpus, double scale)
    : cpus_(std::move(cpus)), scale_(scale), floor_(TransportFloor::measure(cpus_)) {
  options_.runtime = Runtime({budget_bytes});
  // The first use of memory is slow, and would be charged to whichever operation came first.
  heap_ = Heap::open("features", options_);
  const ObjectSpace space = heap_->temporary_space();
  const std::string filler(kMaxChunkBytes, 'x');
  for (std::uint64_t i = 0; i < budget_bytes / filler.size(); ++i) {
    space.put(std::to_string(i), filler);
  }
}

void Sheet::begin(Subject subject) {
  heap_->destroy();
  heap_ = Heap::open("features", options_);
  subject_ = std::move(subject);
  Random random(0);
  order_.clear();
  for (std::size_t i = 0; i < subject_.objects; ++i) {
    order_.push_back(i);
    std::swap(order_.back(), order_[random.below(i + 1)]);
  }
}

void Sheet::reopen() {
  heap_->close();
  heap_ = Heap::open("features", options_);
}

void Sheet::whole(std::string_view operation, const std::function<void()>& far,
                  const std::function<void()>& standard) {
  if (subject_.threads > 1) {
    far();
    standard();
    return;
  }
  const double ns = ns_each(subject_.objects, far);
  add(operation, "resident", ns, subject_.counterpart, ns_each(subject_.objects, standard));
}

void Sheet::streaming(std::string_view operation, const std::function<void()>& far, int copies) {
  const double ns = ns_each(subject_.objects, far);
  if (subject_.threads > 1) return;
  const double floor_ns = floor_.fetched_ns(copies * subject_.objects * subject_.object_bytes) /
                          static_cast<double>(subject_.objects);
  add(operation, "remote", ns, "stream",
      subject_.packed ? floor_ns : std::max(floor_ns, floor_.round_trip_ns / 64));
}

void Sheet::single(std::string_view operation, const std::function<void()>& far, int repeats) {
  const double ns = ns_each(repeats, [&] {
    for (int i = 0; i < repeats; ++i) far();
  });
  if (subject_.threads == 1) add(operation, "remote", ns, "round trip", floor_.round_trip_ns);
}

double Sheet::time_shares(std::size_t calls,
                          const std::function<void(std::size_t, std::size_t)>& share) {
  const unsigned threads = subject_.threads;
  if (threads == 1) return ns_each(calls, [&] { share(0, calls); });
  std::latch ready(threads);
  std::atomic<double> ns{0};
  run_threads(threads, {}, [&](unsigned thread) {
    pin_thread({cpus_[cpus_.size() - 1 - (thread % cpus_.size())]});
    ready.arrive_and_wait();
    ns += ns_each(calls, [&] { share(calls * thread / threads, calls * (thread + 1) / threads); });
  });
  return ns;
}

void Sheet::add(std::string_view operation, std::string_view place, double ns,
                std::string_view beside, double beside_ns) {
  const std::string name = fmt::format("{} {}", subject_.name, operation);
  rows_.push_back(Report()
                      .set("operation", name)
                      .set("object_bytes", subject_.object_bytes)
                      .set("objects", subject_.objects)
                      .set("threads", subject_.threads)
                      .set("place", place)
                      .set("ns", ns)
                      .set("beside", beside)
                      .set("beside_ns", beside_ns)
                      .set("ratio", ns / beside_ns));
  note(fmt::format("{:<38} {:>7} x{:<8} {}t {:<8} {:>11.1f} ns {:>8.1f}x {}", name,
                   format_bytes(subject_.object_bytes), subject_.objects, subject_.threads, place,
                   ns, ns / beside_ns, beside));
}

Report Sheet::report() const {
  return Report()
      .set("wrong", wrong_.load())
      .set("round_trip_us", floor_.round_trip_ns / 1e3)
      .set("stream_gb_per_s", 1 / floor_.ns_per_byte)
      .set("rows", rows_);
}

}  // namespace farheap::bench
