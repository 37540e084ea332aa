#include "scenarios/churn/churn_traffic.hpp"

#include <fmt/compile.h>
#include <fmt/format.h>
#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include "harness/histogram.hpp"
#include "job/traffic.hpp"

namespace farheap::bench {
namespace {

constexpr double kNewKeysPerS = 20'000;
constexpr double kSecondsPerJump = 7;
constexpr double kSecondsPerSwing = 23;

}  // namespace

ChurnTraffic::ChurnTraffic(Heap& heap, States& states)
    : table_(heap.root<HashMap<std::string, std::string>>("churn")),
      states_(states),
      ages_(states.size(), 0.9) {}

std::string ChurnTraffic::name_of(std::uint64_t number) {
  static constexpr std::array<std::string_view, 3> kKinds{"cart", "profile/preferences",
                                                          "recommendations/by-category/latest"};
  return fmt::format(FMT_COMPILE("shop/eu-west/{}/{}"), kKinds[number % kKinds.size()], number);
}

std::uint16_t ChurnTraffic::draw_bytes(Random& random, double scale) const {
  return static_cast<std::uint16_t>(std::clamp(scale * sizes_.of(random.next()), 1.0, 65535.0));
}

void ChurnTraffic::load(const Crew& crew) {
  run_threads(crew.threads, crew.cpus, [&](unsigned thread) {
    Random random(thread);
    std::string value;
    for (std::uint64_t number = thread; number < states_.size(); number += crew.threads) {
      const State state{.bytes = draw_bytes(random, 1)};
      value.resize(state.bytes);
      fill_content(value, seed_of(number, state));
      table_.put(name_of(number), value);
      states_[number].store(state, std::memory_order_relaxed);
    }
  });
  began_ = Clock::now();
}

void ChurnTraffic::query(std::uint64_t seed) {
  const double seconds = to_seconds(Clock::now() - began_);
  const std::uint64_t jump = scatter(static_cast<std::uint64_t>(seconds / kSecondsPerJump)) >> 8;
  const std::uint64_t newest = jump + static_cast<std::uint64_t>(seconds * kNewKeysPerS);
  const double scale = std::exp2(1.5 * std::sin(2 * std::numbers::pi * seconds / kSecondsPerSwing));
  Random random(seed);
  std::array<std::uint64_t, kKeysPerQuery> numbers;
  std::array<std::string, kKeysPerQuery> names;
  for (std::size_t i = 0; i < kKeysPerQuery; ++i) {
    numbers[i] = (newest + states_.size() - ages_.draw(random)) % states_.size();
    __builtin_prefetch(&states_[numbers[i]]);
    names[i] = name_of(numbers[i]);
  }
  table_.prefetch(names);
  for (std::size_t i = 0; i < kKeysPerQuery; ++i) {
    const double choice = random.unit();
    if (choice < 0.7) {
      read(numbers[i], names[i]);
    } else {
      write(numbers[i], names[i], choice < 0.95 ? draw_bytes(random, scale) : 0);
    }
  }
}

void ChurnTraffic::check(std::uint64_t number, State state, std::string_view value) {
  if (value.size() == state.bytes && content_matches(value, seed_of(number, state))) return;
  checker_.complain(fmt::format("{} should have {} bytes at version {}, and has {} other bytes",
                                name_of(number), state.bytes, state.version, value.size()));
}

void ChurnTraffic::read(std::uint64_t number, const std::string& name) {
  const State before = states_[number].load();
  const auto value = table_.find(name);
  const State after = states_[number].load();
  // Nothing guards an absent key, so it may have been made or erased meanwhile.
  if (value || before == after) check(number, after, value ? *value : std::string_view());
}

// A size of zero erases.
void ChurnTraffic::write(std::uint64_t number, const std::string& name, std::uint16_t bytes) {
  WritePin pin = table_.space().write(name);
  const State old = states_[number].load();
  check(number, old, pin.exists() ? pin.view() : std::string_view());
  const State next{static_cast<std::uint16_t>(old.version + 1), bytes};
  states_[number].store(next);
  if (bytes != 0) {
    pin.resize(bytes);
    fill_content(pin.bytes(), seed_of(number, next));
  } else if (pin.exists()) {
    pin.erase();
  }
}

void ChurnTraffic::check_every_key() {
  for (const auto& [name, value] : table_) {
    const std::uint64_t number = std::stoull(name.substr(name.rfind('/') + 1));
    check(number, states_.at(number).exchange({}), value);
  }
  for (std::uint64_t number = 0; number < states_.size(); ++number) {
    check(number, states_[number].load(), {});
  }
}

}  // namespace farheap::bench
