#include "transport/send_board.hpp"

#include <mutex>

#include "transport/sender.hpp"

namespace farheap::transport {

void SendBoard::list(const std::shared_ptr<Sender>& sender) {
  if (!sender->can_send() || sender->is_listed_.exchange(true)) return;
  const std::lock_guard lock(lock_);
  line_.emplace_back(sender);
  ++listed_;
}

std::shared_ptr<Sender> SendBoard::try_take_first() {
  const std::unique_lock lock(lock_, std::try_to_lock);
  if (!lock || line_.empty()) return nullptr;
  std::shared_ptr<Sender> first = line_.front().lock();
  line_.pop_front();
  --listed_;
  return first;
}

bool SendBoard::send_slice(std::size_t most_bytes, std::vector<char>& buffer) {
  const std::shared_ptr<Sender> sender = try_take_first();
  if (!sender) return false;
  sender->is_listed_ = false;
  if (!sender->try_send(most_bytes, buffer)) return false;
  list(sender);
  return true;
}

bool SendBoard::send_slice(std::size_t most_bytes, std::size_t thread_number) {
  for (std::size_t i = 0; i < desks_.size(); ++i) {
    Desk& desk = desks_[(thread_number + i) % desks_.size()];
    if (const std::unique_lock role{desk.role, std::try_to_lock}) {
      return send_slice(most_bytes, desk.buffer);
    }
  }
  return false;
}

}  // namespace farheap::transport
