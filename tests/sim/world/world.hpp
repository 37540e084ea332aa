// Simulated time and chance. Everything that happens in a simulation is an event here, so one seed
// always gives one history.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <random>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.hpp"

namespace farheap::sim {

using namespace std::chrono_literals;

class World {
 public:
  explicit World(std::uint64_t seed);

  Instant now() const { return now_; }
  void after(Duration delay, std::function<void()> event);
  /// Runs until `condition` holds, and returns false if it does not within `limit`.
  bool run_until(const std::function<bool()>& condition, Duration limit);
  void run_for(Duration duration);
  void after_each_event(std::function<void()> check) { after_event_ = std::move(check); }

  // The standard distributions differ between libraries, so they would not replay. Nor would two
  // draws among the arguments of one call or operator, whose order differs between compilers.
  std::uint64_t below(std::uint64_t bound) { return random_() % bound; }
  std::uint64_t id() { return random_() | 1; }
  bool one_in(std::uint64_t odds) { return below(odds) == 0; }
  Duration up_to(Duration most) { return Duration(below(most.count() + 1)); }
  template <class T>
  const T& pick(const std::vector<T>& items) {
    return items[below(items.size())];
  }

  /// Prints a line of the history if FARHEAP_SIM_TRACE is set.
  template <class... Argument>
  void trace(fmt::format_string<Argument...> format, Argument&&... arguments) const {
    if (tracing_) print(fmt::format(format, std::forward<Argument>(arguments)...));
  }
  bool tracing() const { return tracing_; }

  /// Folds something that happened into `fingerprint()`, which a replay must reproduce.
  void witness(std::string_view bytes);
  std::uint64_t fingerprint() const { return fingerprint_; }

  /// Now and then a server's disk or etcd's takes long, though no fault was asked for.
  void note_slow_disk(Duration delay) {
    slow_disk_until_ = std::max(slow_disk_until_, now_ + delay);
  }
  Instant slow_disk_until() const { return slow_disk_until_; }

  void violate(const std::string& what);
  const std::vector<std::string>& violations() const { return violations_; }

 private:
  std::string stamp(std::string_view text) const;
  void print(std::string_view text) const;

  std::mt19937_64 random_;
  Instant now_;
  Instant slow_disk_until_ = Instant::min();
  std::multimap<Instant, std::function<void()>> events_;  // Equal times keep their order.
  std::function<void()> after_event_ = [] {};
  bool tracing_;
  std::uint64_t fingerprint_ = 0;
  std::vector<std::string> violations_;
};

}  // namespace farheap::sim
