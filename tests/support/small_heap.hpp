// A fixture whose heap has the smallest budget there is, so that it evicts all the time.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <random>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "farheap/heap.hpp"
#include "support/pool_test.hpp"

namespace farheap::testing {

inline constexpr std::size_t kSmallBudgetBytes = std::size_t{8} << 20;

inline Heap open_small_heap(std::string_view name = "test") {
  return Heap::open(name, {.runtime = Runtime({.budget_bytes = kSmallBudgetBytes})});
}

class SmallHeapTest : public PoolTest {
 protected:
  /// Opens the heap if it is not open.
  Heap& heap() {
    if (!heap_) heap_ = open_small_heap();
    return *heap_;
  }
  /// The next `heap()` then starts with nothing resident.
  void close_heap() {
    if (heap_) heap_->close();
    heap_.reset();
  }
  void TearDown() override {
    heap_.reset();
    PoolTest::TearDown();
  }

 private:
  std::optional<Heap> heap_;
};

/// Seeded, and the same with every standard library.
class Dice {
 public:
  explicit Dice(std::uint64_t seed) : engine_(seed) {}
  std::uint64_t operator()() { return engine_(); }
  std::uint64_t below(std::uint64_t bound) { return engine_() % bound; }
  bool one_in(std::uint64_t odds) { return below(odds) == 0; }
  /// Below 2^bits, with each power of two about as likely as the next.
  std::uint64_t scaled(unsigned bits) { return below(std::uint64_t{1} << below(bits + 1)); }

 private:
  std::mt19937_64 engine_;
};

/// Bytes of every value, zero included, that depend only on the arguments.
inline std::string pattern(std::uint64_t seed, std::size_t bytes) {
  std::string text((bytes + 7) / 8 * 8, '\0');
  for (std::size_t at = 0; at < text.size(); at += 8) {
    const std::uint64_t state = (seed + 1) * 0x9E3779B97F4A7C15ULL + at * 0xD6E8FEB86659FD93ULL;
    const std::uint64_t word = (state ^ (state >> 29)) * 0xBF58476D1CE4E5B9ULL;
    std::memcpy(&text[at], &word, sizeof word);
  }
  text.resize(bytes);
  return text;
}

/// Runs `body(index)` on that many threads, and waits for them.
template <class Body>
void on_threads(unsigned count, Body body) {
  std::vector<std::jthread> threads;
  threads.reserve(count);
  for (unsigned index = 0; index < count; ++index) threads.emplace_back(body, index);
}

/// Such a thread has learnt nothing from earlier accesses about what to fetch ahead.
void on_new_thread(auto body) { std::jthread(body).join(); }

/// A type that needs a `Codec`.
struct Person {
  std::string name;
  std::uint64_t number = 0;

  friend auto operator<=>(const Person&, const Person&) = default;
};

}  // namespace farheap::testing

template <>
struct farheap::Codec<farheap::testing::Person> {
  static constexpr bool kEncodesEqualKeysAlike = true;
  static void encode(const testing::Person& person, std::string& out) {
    out.append(std::to_string(person.number)).append(":").append(person.name);
  }
  static testing::Person decode(std::string_view bytes) {
    const std::size_t colon = bytes.find(':');
    return {std::string(bytes.substr(colon + 1)), std::stoull(std::string(bytes.substr(0, colon)))};
  }
};
