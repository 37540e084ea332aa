// `farheap-bench containers`: the time of each operation, beside its standard counterpart.
#include <fmt/format.h>

#include <atomic>
#include <deque>
#include <list>
#include <mutex>
#include <optional>
#include <thread>
#include <unordered_map>

#include "farheap/farheap.hpp"
#include "harness/histogram.hpp"
#include "harness/rig.hpp"
#include "scenarios/containers/operations.hpp"

namespace farheap::bench {
namespace {

struct Timing {
  std::string operation;
  /// Wall time over all threads' operations.
  double ns = 0;
  std::uint64_t checksum = 0;
};

/// Times operations on whatever container `get` gives before each.
template <class C>
class Side {
 public:
  Side(unsigned threads, std::function<C&()> get) : threads_(threads), get_(std::move(get)) {}

  unsigned threads() const { return threads_; }
  const std::vector<Timing>& timings() const { return timings_; }

  template <class Step>
  void each(const char* name, std::uint64_t count, Step step) {
    time(name, count, [&](C& container, unsigned thread) {
      std::uint64_t sum = 0;
      const std::uint64_t end = count * (thread + 1) / threads_;
      for (std::uint64_t i = count * thread / threads_; i < end; ++i) sum += step(container, i);
      return sum;
    });
  }
  template <class Step>
  void locked(const char* name, std::uint64_t count, Step step) {
    if (Container<C> || threads_ == 1) return each(name, count, step);
    std::mutex mutex;
    each(name, count, [&](C& container, std::uint64_t i) {
      const std::lock_guard lock(mutex);
      return step(container, i);
    });
  }
  template <class Pass>
  void whole(const char* name, std::uint64_t count, Pass pass) {
    time(name, count * threads_, [&](C& container, unsigned) { return pass(container); });
  }

 private:
  // The clock starts once every thread is running.
  void time(const char* name, std::uint64_t count, FunctionRef<std::uint64_t(C&, unsigned)> work) {
    C& container = get_();
    std::atomic<std::uint64_t> checksum = 0;
    std::atomic<unsigned> ready = 0;
    std::vector<Duration> times(threads_);
    run_threads(threads_, {}, [&](unsigned thread) {
      for (++ready; ready < threads_;) std::this_thread::yield();
      const Instant began = Clock::now();
      checksum += work(container, thread);
      times[thread] = Clock::now() - began;
    });
    const double ns = to_us(std::ranges::max(times)) * 1e3 / static_cast<double>(count);
    timings_.push_back({name, ns, checksum});
  }

  unsigned threads_;
  std::function<C&()> get_;
  std::vector<Timing> timings_;
};

class Containers : public Scenario {
 public:
  Containers() { rig_.cap_bytes = rig_.data_bytes = 2 * kGiB; }

 private:
  void declare(Flags& flags) override {
    rig_.declare(flags);
    flags.add("--elements", elements_, "Packed elements. Containers of separate objects get 1/32");
    flags.add("--threads", threads_, "Threads that share one container");
    flags.add("--only", only_, "Time only the containers whose names start with this");
  }

  Report run() override {
    if (elements_ < 1024 || threads_ == 0) {
      throw InvalidArgument("--elements must be at least 1024, and --threads at least 1");
    }
    return rig_.run({.measure = [&](Parent&) { return measure(); }});
  }

  Report measure() {
    using Number = std::uint64_t;
    const std::uint64_t many = elements_;
    const std::uint64_t few = elements_ / 32;
    compare<Vector<Number>, std::vector<Number>>(
        "Vector<uint64_t>", [&](auto& side) { time_vector<Number>(side, many, many / 8); });
    compare<Vector<std::string>, std::vector<std::string>>(
        "Vector<string>", [&](auto& side) { time_vector<std::string>(side, few, few / 8); });
    compare<Queue<Number>, std::deque<Number>>("Queue<uint64_t>",
                                               [&](auto& side) { time_queue<Number>(side, many); });
    compare<Queue<std::string>, std::deque<std::string>>(
        "Queue<string>", [&](auto& side) { time_queue<std::string>(side, few); });
    compare<List<Number>, std::list<Number>>("List<uint64_t>",
                                             [&](auto& side) { time_queue<Number>(side, few); });
    compare<Cache<Number, std::string>, std::unordered_map<Number, std::string>>(
        "Cache<uint64_t,string>", [&](auto& side) { time_cache(side, few / 4); }, rig_.data_bytes);
    return Report().set("threads", threads_).set("operations", rows_).set("wrong", wrong_);
  }

  // "Remote" reopens the heap before each operation, so that nothing is resident when it starts.
  template <class Far, class Standard, class Script, class... Arguments>
  void compare(std::string_view name, Script script, Arguments... arguments) {
    if (!name.starts_with(only_)) return;
    const auto on_farheap = [&](bool remote) {
      std::optional<Heap> heap;
      std::optional<Far> far;
      Side<Far> side(threads_, [&]() -> Far& {
        if (heap && remote) heap->close();
        if (!heap || remote) heap = Heap::open("containers");
        return far.emplace(heap->root<Far>("timed", arguments...));
      });
      script(side);
      heap->destroy();
      return side.timings();
    };
    Standard standard;
    Side<Standard> side(threads_, [&]() -> Standard& { return standard; });
    script(side);
    const std::vector<Timing> resident = on_farheap(/*remote=*/false);
    add_rows(name, side.timings(), resident, on_farheap(/*remote=*/true));
  }

  void add_rows(std::string_view name, const std::vector<Timing>& standard,
                const std::vector<Timing>& resident, const std::vector<Timing>& remote) {
    for (std::size_t i = 0; i < standard.size(); ++i) {
      const std::uint64_t checksum = standard[i].checksum;
      wrong_ += resident[i].checksum != checksum || remote[i].checksum != checksum ? 1 : 0;
      note(fmt::format("{:<23}{:<24} std {:>7.1f}  resident {:>7.1f}  remote {:>7.1f} ns", name,
                       standard[i].operation, standard[i].ns, resident[i].ns, remote[i].ns));
      rows_.push_back(Report()
                          .set("container", name)
                          .set("operation", standard[i].operation)
                          .set("std_ns", standard[i].ns)
                          .set("resident_ns", resident[i].ns)
                          .set("remote_ns", remote[i].ns));
    }
  }

  Rig rig_;
  std::uint64_t elements_ = std::uint64_t{1} << 24;
  unsigned threads_ = 1;
  std::string only_;
  std::vector<Report> rows_;
  std::uint64_t wrong_ = 0;
};

const Registered<Containers> kContainers("containers",
                                         "Times each container beside its standard counterpart");

}  // namespace
}  // namespace farheap::bench
