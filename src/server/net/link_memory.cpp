#include "server/net/link_memory.hpp"

#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <algorithm>
#include <memory>
#include <utility>

namespace farheap::server {
namespace {

using namespace std::chrono_literals;

constexpr Duration kResumeInterval = 1ms;
// Stalls are counted in checks, so that a pause of this process blames no peer.
constexpr Duration kCheckInterval = 250ms;
constexpr int kChecksForStall = 4;
/// By then the peer has dialled again, and a paused connection would never see that it has gone.
constexpr int kChecksForWait = 60;
/// A queued frame's share of the send queue, and the record of its charge.
constexpr std::size_t kQueuedPartBytes = 128;
constexpr std::size_t kFewUnsentBytes = 16 * kKiB;

struct Unsent {
  ReplyFrame frame;
  MemoryBudget::Charge charge;
};

}  // namespace

LinkMemory::LinkMemory(transport::EventLoop& loop, MemoryBudget& budget, WorkerCounts& counts,
                       std::function<void(ConnectionId)> hang_up)
    : budget_(budget),
      counts_(counts),
      hang_up_(std::move(hang_up)),
      resume_timer_(loop,
                    [this] {
                      std::erase_if(paused_, [this](ConnectionId id) { return try_resume(id); });
                      if (!paused_.empty()) resume_timer_.start_after(kResumeInterval);
                    }),
      check_timer_(loop, [this] { check_links(); }) {}

void LinkMemory::add(ConnectionId id, transport::Connection& connection) {
  Link& link = links_[id];
  link.connection = &connection;
  link.itself = budget_.charge_lasting(kConnectionBytes);
}

bool LinkMemory::resize_buffer(ConnectionId id, std::size_t bytes) {
  Link& link = links_.at(id);
  // A large frame is freed a huge page behind its copy in the store.
  if (bytes > kLargeBufferBytes) bytes += kHugePageBytes;
  if (bytes != 0 && bytes == link.buffer.bytes()) return true;  // It has waited for this.
  link.buffer = {};
  if (bytes == 0) return true;
  plan_check();
  if (auto charge = budget_.try_charge(bytes)) {
    link.buffer = std::move(*charge);
    return true;
  }
  link.turn.emplace(budget_, bytes);
  pause(id, link);
  return false;
}

void LinkMemory::note_copied(ConnectionId id, std::string_view copied) {
  const auto found = links_.find(id);
  if (found == links_.end() || copied.size() < kHugePageBytes || budget_.is_roomy()) return;
  Link& link = found->second;
  const auto start = reinterpret_cast<std::uintptr_t>(copied.data());
  const std::uintptr_t from = std::max(link.freed_to, start + (-start % kTouchBytes));
  const std::uintptr_t to = (start + copied.size()) / kHugePageBytes * kHugePageBytes;
  if (to <= from || to - from > link.buffer.bytes()) return;
  if (::madvise(reinterpret_cast<void*>(from), to - from, MADV_DONTNEED) != 0) return;
  link.freed_to = to;
  link.buffer.shrink_to(link.buffer.bytes() - (to - from));
}

void LinkMemory::end_frame(ConnectionId id) {
  const auto found = links_.find(id);
  if (found == links_.end()) return;
  Link& link = found->second;
  const bool partly_freed = std::exchange(link.freed_to, 0) != 0;
  if (budget_.is_roomy() && !partly_freed) return;
  if (link.connection->release_buffer()) link.buffer = {};
  if (has_too_much_unsent(link)) pause(id, link);
}

void LinkMemory::send(ConnectionId id, ReplyFrame frame) {
  const auto found = links_.find(id);
  if (found == links_.end()) return;
  const auto unsent = std::make_shared<Unsent>(std::move(frame), MemoryBudget::Charge());
  absl::InlinedVector<transport::SharedBytes, 1> parts;
  for (const std::string_view part : unsent->frame.parts()) parts.push_back({part});
  unsent->charge = budget_.charge(unsent->frame.own_bytes() + sizeof(Unsent) +
                                  (parts.size() * kQueuedPartBytes));
  unsent->frame.charges().clear();
  parts.back().owner = unsent;
  found->second.connection->send(parts);
  plan_check();
}

bool LinkMemory::has_too_much_unsent(const Link& link) {
  const std::size_t unsent = link.connection->queued_bytes();
  return unsent != 0 && !budget_.has_room(unsent > kFewUnsentBytes ? kSmallBuffersBytes / 2 : 0);
}

void LinkMemory::pause(ConnectionId id, Link& link) {
  counts_.memory_waits.add(1);
  link.connection->pause_reading(true);
  paused_.push_back(id);
  if (!resume_timer_.pending()) resume_timer_.start_after(kResumeInterval);
}

bool LinkMemory::try_resume(ConnectionId id) {
  const auto found = links_.find(id);
  if (found == links_.end()) return true;
  Link& link = found->second;
  if (link.turn) {
    auto charge = link.turn->try_charge();
    if (!charge) return false;
    link.buffer = std::move(*charge);
    link.turn.reset();
    link.idle_checks = 0;
  } else if (has_too_much_unsent(link)) {
    return false;
  }
  link.connection->pause_reading(false);
  return true;
}

bool LinkMemory::has_stalled(Link& link) {
  transport::Connection& connection = *link.connection;
  if (connection.release_buffer()) link.buffer = {};
  const bool holds = link.turn || link.buffer.bytes() != 0 || connection.queued_bytes() != 0;
  const std::uint64_t bytes = connection.received_bytes() + connection.sent_bytes();
  const bool moved = std::exchange(link.bytes_moved, bytes) != bytes;
  link.idle_checks = holds && !moved ? link.idle_checks + 1 : 0;
  const bool only_waits = link.turn && connection.queued_bytes() == 0;
  return link.idle_checks >= (only_waits ? kChecksForWait : kChecksForStall);
}

void LinkMemory::check_links() {
  if (budget_.buffer_bytes() != 0 || !paused_.empty()) plan_check();
  const std::uint64_t shortages = budget_.shortages();
  if (std::exchange(shortages_seen_, shortages) == shortages) return;
  std::vector<ConnectionId> stalled;
  for (auto& [id, link] : links_) {
    if (!has_stalled(link)) continue;
    spdlog::warn("hung up on {}, which stalled while memory was short",
                 link.connection->peer().to_string());
    stalled.push_back(id);
  }
  for (const ConnectionId id : stalled) hang_up_(id);
}

void LinkMemory::plan_check() {
  if (!check_timer_.pending()) check_timer_.start_after(kCheckInterval);
}

}  // namespace farheap::server
