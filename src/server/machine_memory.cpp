#include "server/machine_memory.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "base/cgroup.hpp"
#include "base/plain_text.hpp"
#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "server/store/memory_plan.hpp"

namespace farheap::server {
namespace {

/// By default, this share of the free memory is left for sockets and other processes.
constexpr std::uint64_t kLeftFreeDivisor = 16;

}  // namespace

MachineMemory MachineMemory::read(const std::filesystem::path& root) {
  MachineMemory memory{.limited_by = "the machine's RAM"};
  std::istringstream info = plain_stream(read_text(root / "proc/meminfo"));
  for (std::string line; std::getline(info, line);) {
    std::string name;
    std::uint64_t kib = 0;
    plain_stream(line) >> name >> kib;
    if (name == "MemTotal:") memory.limit_bytes = kib * kKiB;
    if (name == "MemAvailable:") memory.free_bytes = kib * kKiB;
  }
  const auto group = MemoryCgroup::find(root);
  for (const auto& [bytes, held_bytes] :
       group ? group->limits() : std::vector<MemoryCgroup::Limit>()) {
    if (bytes < memory.limit_bytes) memory.limited_by = "its memory cgroup's limit";
    memory.limit_bytes = std::min(memory.limit_bytes, bytes);
    memory.free_bytes = std::min(memory.free_bytes, bytes - std::min(bytes, held_bytes));
  }
  return memory;
}

std::uint64_t MachineMemory::choose_capacity(std::uint64_t wanted_bytes, std::size_t workers,
                                             std::uint64_t extra_bytes, const char* setting) const {
  const auto bound_of = [&](std::uint64_t capacity_bytes) {
    return format_bytes(MemoryPlan::of(capacity_bytes, workers).bound_bytes + extra_bytes);
  };
  const auto capacity_in = [&](std::uint64_t bytes) {
    return capacity_within(bytes - std::min(bytes, extra_bytes), workers);
  };
  if (wanted_bytes == 0) {
    if (free_bytes == UINT64_MAX)
      throw InvalidArgument(fmt::format("cannot read /proc/meminfo: set {}", setting));
    const std::uint64_t fits = capacity_in(free_bytes - (free_bytes / kLeftFreeDivisor));
    if (fits != 0) return fits;
    throw InvalidArgument(
        fmt::format("only {} of memory is free, and a server of the least capacity needs {}",
                    format_bytes(free_bytes), bound_of(kMiB)));
  }
  if (wanted_bytes < limit_bytes && wanted_bytes < UINT64_MAX / 2 &&
      MemoryPlan::of(wanted_bytes, workers).bound_bytes + extra_bytes <= limit_bytes) {
    return wanted_bytes;
  }
  throw InvalidArgument(fmt::format(
      "{0} is {1}, so the server may use {2}, but {3} is {4}: set {0} to at most {5}MiB, or "
      "leave it out",
      setting, format_bytes(wanted_bytes), bound_of(std::min(wanted_bytes, UINT64_MAX / 2)),
      limited_by, format_bytes(limit_bytes), capacity_in(limit_bytes) / kMiB));
}

}  // namespace farheap::server
