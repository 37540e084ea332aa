#include "scenarios/fleet/clients.hpp"

#include <future>
#include <optional>

#include "farheap/errors.hpp"
#include "harness/histogram.hpp"
#include "harness/wire_packets.hpp"
#include "scenarios/fleet/checked_heap.hpp"

namespace farheap::bench::fleet {
namespace {

/// The body of a client process. Each request to the parent is the outcome of the last order.
Report obey_orders(const Workload& workload, unsigned client, Parent& parent) {
  const unsigned count = (workload.heap_count() + workload.clients - 1 - client) / workload.clients;
  std::vector<std::optional<CheckedHeap>> heaps(count);
  Outcome outcome;
  for (;;) {
    const Order order = Order::from(parent.ask(outcome.report().json()));
    if (order.verb == Order::Verb::kExit) return {};
    const std::uint64_t packets_before = wire_packets();
    std::vector<std::future<Outcome>> outcomes;
    outcomes.reserve(count);
    for (unsigned i = 0; i < count; ++i) {
      outcomes.push_back(std::async(std::launch::async, [&, i] {
        std::optional<CheckedHeap>& heap = heaps[i];
        if (!heap) heap.emplace(workload, client + (i * workload.clients));
        return heap->obey(order);
      }));
    }
    outcome = {};
    for (std::future<Outcome>& one : outcomes) outcome.add(one.get().report());
    outcome.packets = static_cast<double>(wire_packets() - packets_before);
  }
}

}  // namespace

Clients::Clients(const Workload& workload) : workload_(workload) {
  if (workload.clients == 0 || workload.heap_count() < workload.clients) {
    throw InvalidArgument("--clients must be at least 1, and at most --heaps");
  }
  if (workload.heap_bytes < kValueBytes || workload.batch == 0 || workload.seconds <= 0) {
    throw InvalidArgument("--heap-data must hold a value, and --batch and --seconds be above 0");
  }
  for (unsigned client = 0; client < workload.clients; ++client) {
    processes_.emplace_back([&](Parent& parent) { return obey_orders(workload, client, parent); });
    pids_.push_back(processes_.back().pid());
  }
}

Clients::~Clients() {
  const std::scoped_lock lock(mutex_);
  order_ = {};
  ++order_number_;
  ordered_.notify_all();
}

Report Clients::start(const std::vector<std::string>& environment) {
  for (ChildProcess& process : processes_) {
    attendants_.emplace_back([this, &process, environment] { attend(process, environment); });
  }
  {
    std::unique_lock lock(mutex_);
    await_answers(lock);
  }
  const auto timed = [&](const Order& given) {
    const Instant began = Clock::now();
    if (order(given).refused_heaps > 0) throw PoolFull("the pool cannot hold this --heap-data");
    return to_seconds(Clock::now() - began);
  };
  Report report = Report().set("clients", workload_.clients).set("heaps", workload_.heap_count());
  report.set("open_s", timed({.verb = Order::Verb::kOpen}));
  return report.set("load_s", timed({Order::Verb::kGrow, workload_.heap_bytes / kValueBytes}));
}

void Clients::attend(ChildProcess& process, const std::vector<std::string>& environment) {
  try {
    process.run(environment, [&](const std::string& outcome) {
      std::unique_lock lock(mutex_);
      outcome_.add(Report::parse(outcome));
      ++answers_;
      answered_.notify_one();
      ordered_.wait(lock, [&, seen = order_number_] { return order_number_ != seen; });
      return order_.report();
    });
  } catch (const std::exception&) {
    const std::scoped_lock lock(mutex_);
    if (!failure_) failure_ = std::current_exception();
    ++ended_;
    answered_.notify_one();
  }
}

void Clients::await_answers(std::unique_lock<std::mutex>& lock) {
  answered_.wait(lock, [&] { return answers_ + ended_ >= processes_.size(); });
  if (failure_) std::rethrow_exception(failure_);
}

Outcome Clients::order(const Order& order) {
  std::unique_lock lock(mutex_);
  order_ = order;
  ++order_number_;
  answers_ = 0;
  outcome_ = {};
  ordered_.notify_all();
  await_answers(lock);
  wrong_ += static_cast<std::uint64_t>(outcome_.wrong);
  return outcome_;
}

Outcome Clients::serve(double seconds, Instant probe_at) {
  const Instant until = Clock::now() + from_seconds(seconds);
  return order({.verb = Order::Verb::kServe, .until = until, .probe_at = probe_at});
}

}  // namespace farheap::bench::fleet
