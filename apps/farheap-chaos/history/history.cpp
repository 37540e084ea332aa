#include "history/history.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstring>

#include "base/file_descriptor.hpp"
#include "base/system_error.hpp"
#include "base/units.hpp"

namespace farheap::chaos {
namespace {

constexpr std::size_t kFileBytes = 128 * kGiB;
constexpr Position kCapacity = kFileBytes / sizeof(Event);

Event* map_events(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  if (!file || ::ftruncate(file.get(), kFileBytes) != 0)
    throw_errno("cannot make " + path.string());
  void* data = ::mmap(nullptr, kFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (data == MAP_FAILED) throw_errno("cannot map " + path.string());
  return static_cast<Event*>(data);
}

// The event at zero is never written, so one of its fields counts the others.
std::atomic_ref<Position> taken(Event* events) { return std::atomic_ref(events->began); }

}  // namespace

History::History(const std::filesystem::path& path) : events_(map_events(path)) {}

History::~History() { ::munmap(events_, kFileBytes); }

std::filesystem::path History::path_for(const std::filesystem::path& folder,
                                        std::string_view heap) {
  return folder / (std::string(heap) + ".history");
}

Position History::append(const Event& event) {
  const Position position = taken(events_).fetch_add(1) + 1;
  if (position >= kCapacity) throw Error("the history is full: lower --rate or --seconds");
  Event& slot = events_[position];
  std::memcpy(static_cast<void*>(&slot), &event, offsetof(Event, outcome));
  std::atomic_ref(slot.outcome).store(event.outcome, std::memory_order_release);
  return position;
}

Position History::end() const { return std::min(taken(events_).load() + 1, kCapacity); }

Event History::at(Position position) const {
  Event& slot = events_[position];
  const Outcome outcome = std::atomic_ref(slot.outcome).load(std::memory_order_acquire);
  return outcome == Outcome::kUnwritten ? Event{} : slot;
}

}  // namespace farheap::chaos
