// Runs programs as an operator would, and fills heaps for them to look at.
#pragma once

#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>
#include <string>
#include <thread>
#include <vector>

#include "base/units.hpp"
#include "cluster/scratch.hpp"
#include "farheap/errors.hpp"
#include "farheap/hash_map.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {

using namespace std::chrono_literals;
using cluster::NodeKind;
using ::testing::HasSubstr;
using Words = std::vector<std::string>;

struct Outcome {
  int status = 0;
  std::string output;  // Both streams.

  nlohmann::json json() const { return nlohmann::json::parse(output); }
};

inline std::string contents_of(const std::filesystem::path& file) {
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  return text.str();
}

inline Words farheap_with(Words arguments) {
  arguments.insert(arguments.begin(), cluster::sibling_program("farheap"));
  return arguments;
}

inline Outcome run(const Words& command, const Words& environment = {}) {
  const cluster::ScratchFolder folder;
  const std::filesystem::path log = folder.path() / "output";
  const int status = cluster::ChildProcess({command, environment, log}).wait();
  return {status, contents_of(log)};
}

template <class Test>
bool eventually(Test test) {
  for (const Instant end = Clock::now() + 60s; Clock::now() < end;
       std::this_thread::sleep_for(50ms)) {
    if (test()) return true;
  }
  return false;
}

class ShellTest : public SmallHeapTest {
 protected:
  using Map = HashMap<std::uint64_t, std::string>;
  static constexpr std::size_t kValueBytes = 1000;

  Outcome farheap(Words arguments) {
    return run(farheap_with(std::move(arguments)),
               {"FARHEAP_POOL=" + pool().pool(), "FARHEAP_SECRET_FILE=" + pool().secret_file()});
  }

  void fill(std::uint64_t count) {
    Map map = heap().root<Map>("map");
    for (std::uint64_t key = 0; key < count; ++key) map.put(key, pattern(key, kValueBytes));
    heap().flush();
  }

  /// Returns how many values the pool took.
  static std::uint64_t fill_until_full(Heap& heap) {
    Map map = heap.root<Map>("map");
    std::uint64_t key = 0;
    try {
      for (;; ++key) map.put(key, pattern(key, kValueBytes));
    } catch (const PoolFull&) {
      heap.flush();
    }
    return key;
  }

  /// Reopens the heap, so that every answer comes from the pool.
  void expect_filled(std::uint64_t count) {
    close_heap();
    const Map map = heap().root<Map>("map");
    for (std::uint64_t key = 0; key < count; ++key) {
      ASSERT_EQ(map.get(key), pattern(key, kValueBytes)) << key;
    }
  }
};

}  // namespace farheap::testing
