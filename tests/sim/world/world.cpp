#include "sim/world/world.hpp"

#include <cstdlib>

#include "base/crc32c.hpp"

namespace farheap::sim {
namespace {

/// As on a real machine, the clock does not start at zero.
constexpr Instant kStart{1000s};

}  // namespace

World::World(std::uint64_t seed)
    : random_(seed), now_(kStart), tracing_(std::getenv("FARHEAP_SIM_TRACE") != nullptr) {}

void World::after(Duration delay, std::function<void()> event) {
  events_.emplace(now_ + std::max(delay, Duration{}), std::move(event));
}

bool World::run_until(const std::function<bool()>& condition, Duration limit) {
  const Instant end = now_ + limit;
  while (!condition()) {
    if (events_.empty() || events_.begin()->first > end) {
      now_ = end;
      return false;
    }
    auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
    after_event_();
  }
  return true;
}

void World::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

void World::witness(std::string_view bytes) {
  fingerprint_ = (fingerprint_ * 0x9E3779B97F4A7C15ULL) + crc32c(bytes) +
                 static_cast<std::uint64_t>(now_.time_since_epoch().count());
}

void World::violate(const std::string& what) {
  trace("VIOLATION: {}", what);
  violations_.push_back(stamp(what));
}

std::string World::stamp(std::string_view text) const {
  return fmt::format("{:10.6f} {}", std::chrono::duration<double>(now_ - kStart).count(), text);
}

void World::print(std::string_view text) const { fmt::print("{}\n", stamp(text)); }

}  // namespace farheap::sim
