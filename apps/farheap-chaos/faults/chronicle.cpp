#include "faults/chronicle.hpp"

#include <fmt/format.h>

#include <utility>

namespace farheap::chaos {

void Chronicle::note(std::string fault) {
  if (std::exchange(failing_, true)) excuse_delay();
  mention(std::move(fault));
}

void Chronicle::mention(std::string event) {
  const WallTime now = wall_time();
  fmt::print(stderr, "{:.3f} {}{}\n", static_cast<double>(now) / 1e6,
             episode_.faults.empty() ? "" : "  and ", event);
  if (episode_.faults.empty()) episode_.begin_us = now;
  episode_.faults.push_back(std::move(event));
}

void Chronicle::depose(const std::string& heap, Owner owner) {
  if (sees_every_fault_) episode_.deposed.emplace_back(heap, owner);
}

void Chronicle::begin_filling() {
  episode_.filled_us = wall_time();
  fmt::print(stderr, "{:.3f} (fill the pool)\n", static_cast<double>(episode_.filled_us) / 1e6);
}

void Chronicle::close(const std::filesystem::path& folder) {
  episode_.end_us = wall_time();
  end_failures();
  append_episode(folder, std::exchange(episode_, {}));
}

}  // namespace farheap::chaos
