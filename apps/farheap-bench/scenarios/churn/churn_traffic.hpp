// Traffic that is unlike the main job's in every way that a cache could be tuned to.
//
// Keys are strings with long common prefixes. New keys keep becoming the hottest and cool with age,
// and every few seconds all popularity jumps elsewhere. Sizes are heavy-tailed, change with each
// rewrite, and their mean swings eightfold. Keys are erased, looked up while absent, and made
// again.
#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"
#include "job/checker.hpp"
#include "job/crew.hpp"
#include "job/zipf.hpp"

namespace farheap::bench {

class ChurnTraffic {
 public:
  /// A key's state. It changes only under a write guard on the key.
  struct State {
    bool operator==(const State&) const = default;

    std::uint16_t version = 0;
    std::uint16_t bytes = 0;  ///< Zero when the key is absent.
  };
  using States = std::vector<std::atomic<State>>;
  static constexpr std::uint64_t kMeanValueBytes = 400;

  ChurnTraffic(Heap& heap, States& states);

  void load(const Crew& crew);
  /// Thread-safe.
  void query(std::uint64_t seed);
  /// Scans the table, which must hold exactly the keys that are present.
  void check_every_key();

  std::uint64_t wrong() const { return checker_.wrong(); }

 private:
  static std::string name_of(std::uint64_t number);
  static std::uint64_t seed_of(std::uint64_t number, State state) {
    return scatter(number) + state.version;
  }
  void check(std::uint64_t number, State state, std::string_view value);
  void read(std::uint64_t number, const std::string& name);
  void write(std::uint64_t number, const std::string& name, std::uint16_t bytes);
  std::uint16_t draw_bytes(Random& random, double scale) const;

  HashMap<std::string, std::string> table_;
  States& states_;
  Zipf ages_;
  ValueSizes sizes_{kMeanValueBytes, 1.2};
  Checker checker_{{}};  // Only counts and prints.
  Instant began_ = Clock::now();
};

}  // namespace farheap::bench
