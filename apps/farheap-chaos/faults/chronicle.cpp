#include "faults/chronicle.hpp"

#include <fmt/format.h>

#include <utility>

namespace farheap::chaos {

void Chronicle::note(std::string fault) {
  const WallTime now = wall_time();
  fmt::print(stderr, "{:.3f} {}{}\n", static_cast<double>(now) / 1e6,
             episode_.faults.empty() ? "" : "  and ", fault);
  if (episode_.faults.empty()) {
    episode_.begin_us = now;
  } else {
    excuse_delay();
  }
  episode_.faults.push_back(std::move(fault));
}

void Chronicle::begin_filling() {
  episode_.filled_us = wall_time();
  fmt::print(stderr, "{:.3f} (fill the pool)\n", static_cast<double>(episode_.filled_us) / 1e6);
}

void Chronicle::close(const std::filesystem::path& folder) {
  episode_.end_us = wall_time();
  append_episode(folder, std::exchange(episode_, {}));
}

}  // namespace farheap::chaos
