// Times operations, and keeps a row for each beside its standard counterpart or the floor.
//
// An operation is a callable that takes an index. With several threads, each takes a share of the
// indexes, and the time is what one call takes its own thread.
#pragma once

#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "farheap/heap.hpp"
#include "harness/cpus.hpp"
#include "harness/report.hpp"
#include "harness/transport_floor.hpp"

namespace farheap::bench {

/// What the rows that follow have in common.
struct Subject {
  Subject named(std::string far, std::string standard) const {
    return {std::move(far), std::move(standard), object_bytes, objects, threads, packed};
  }

  std::string name;
  std::string counterpart;
  std::size_t object_bytes = 0;
  std::size_t objects = 0;
  unsigned threads = 1;
  /// Whether many objects travel as one.
  bool packed = false;
};

class Sheet {
 public:
  /// A `scale` below 1 shortens the repeats, as it does the subjects.
  Sheet(std::uint64_t budget_bytes, Cpus cpus, double scale);

  /// Starts on an empty heap.
  void begin(Subject subject);
  const Subject& subject() const { return subject_; }
  Heap& heap() { return *heap_; }
  const HeapOptions& heap_options() const { return options_; }
  /// Closes the heap and opens it again, which leaves everything remote and voids all handles.
  void reopen();

  /// Each object once, in order.
  template <class Far, class Standard>
  void once(std::string_view operation, Far far, Standard standard) {
    add(operation, "resident", time(far), subject_.counterpart, time(standard));
  }
  /// Each object in a scattered order, as often as it takes to get a steady figure.
  template <class Far, class Standard>
  void repeated(std::string_view operation, Far far, Standard standard) {
    const std::size_t passes = std::max<std::size_t>(
        scaled(std::min(kSteadyCalls, kSteadyBytes / subject_.object_bytes)) / subject_.objects, 1);
    add(operation, "resident", time(scattered(far), passes), subject_.counterpart,
        time(scattered(standard), passes));
  }
  /// So few objects that they stay in the CPU's cache. All threads share them.
  template <class Far, class Standard>
  void cached(std::string_view operation, Far far, Standard standard) {
    constexpr std::size_t kFew = 16;
    if (subject_.objects < kFew || subject_.object_bytes > kMaxChunkBytes) return;
    const auto ns = [&](auto call) {
      return time([call](std::size_t i) { call(i % kFew); }, 1,
                  scaled(kSteadyCalls) * subject_.threads);
    };
    add(operation, "cached", ns(far), subject_.counterpart, ns(standard));
  }
  /// One call on this thread that covers all the objects.
  void whole(std::string_view operation, const std::function<void()>& far,
             const std::function<void()>& standard);
  /// Scattered objects that are remote, beside a round trip for each.
  template <class Far>
  void fetching(std::string_view operation, Far far) {
    const std::size_t calls = std::min(subject_.objects, kRemoteCalls);
    add(operation, "remote", time(scattered(far), 1, calls), "round trip",
        floor_.fetched_ns(subject_.object_bytes));
  }
  /// One call that moves all the objects `copies` times, beside a bare stream. Objects that
  /// are fetched by key cannot beat a round trip for each 64 either.
  void streaming(std::string_view operation, const std::function<void()>& far, int copies = 1);
  /// A call whose time should not depend on the objects, beside one round trip.
  void single(std::string_view operation, const std::function<void()>& far, int repeats = 1);

  /// The counterpart of an operation that a standard container cannot share between threads.
  template <class Standard>
  auto locked(Standard standard) {
    return [this, standard](std::size_t i) {
      std::unique_lock lock(standard_mutex_, std::defer_lock);
      if (subject_.threads > 1) lock.lock();
      standard(i);
    };
  }
  /// Counts a wrong answer. It also keeps the compiler from dropping what is being timed.
  void expect(bool right) {
    if (!right) [[unlikely]]
      ++wrong_;
    asm volatile("" ::: "memory");
  }

  Report report() const;

 private:
  static constexpr std::size_t kSteadyCalls = 400'000;
  static constexpr std::size_t kSteadyBytes = std::size_t{128} << 20;
  static constexpr std::size_t kRemoteCalls = 2000;

  std::size_t scaled(std::size_t calls) const {
    return static_cast<std::size_t>(std::ceil(std::min(scale_, 1.0) * static_cast<double>(calls)));
  }
  template <class Operation>
  auto scattered(Operation operation) const {
    return [operation, order = order_.data()](std::size_t i) { operation(order[i]); };
  }
  template <class Operation>
  double time(Operation operation, std::size_t passes = 1, std::size_t calls = 0) {
    return time_shares(calls == 0 ? subject_.objects : calls,
                       [&](std::size_t begin, std::size_t end) {
                         for (std::size_t pass = 0; pass < passes; ++pass) {
                           for (std::size_t i = begin; i < end; ++i) operation(i);
                         }
                       }) /
           static_cast<double>(passes);
  }
  double time_shares(std::size_t calls, const std::function<void(std::size_t, std::size_t)>& share);
  void add(std::string_view operation, std::string_view place, double ns, std::string_view beside,
           double beside_ns);

  Cpus cpus_;
  double scale_;
  TransportFloor floor_;
  HeapOptions options_;
  std::optional<Heap> heap_;
  Subject subject_;
  std::vector<std::size_t> order_;
  std::mutex standard_mutex_;
  std::atomic<std::uint64_t> wrong_{0};
  std::vector<Report> rows_;
};

/// Each takes the subject's size, count and threads, and adds its rows.
void time_pointers(Sheet& sheet, const Subject& subject);
void time_maps(Sheet& sheet, const Subject& subject);
void time_cache(Sheet& sheet, const Subject& subject);
void time_sequences(Sheet& sheet, const Subject& subject);
void time_heap_calls(Sheet& sheet, const Subject& subject);

}  // namespace farheap::bench
