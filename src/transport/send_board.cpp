#include "transport/send_board.hpp"

#include <algorithm>
#include <mutex>

#include "transport/sender.hpp"

namespace farheap::transport {

void SendBoard::list(const std::shared_ptr<Sender>& sender) {
  if (!sender->can_send() || sender->is_listed_.exchange(true)) return;
  const ThreadSet regular =
      sender->has_little_queued() ? 0 : sender->regular_.load(std::memory_order_relaxed);
  const Instant open_at = regular != 0 ? Clock::now() + kWaitForRegular : Instant();
  const bool goes_first = sender->has_sealed_slice();
  const std::lock_guard lock(lock_);
  line_.insert(goes_first ? line_.begin() : line_.end(), {sender, regular, open_at});
  regulars_.store(regulars_ | regular, std::memory_order_relaxed);
  first_open_at_.store(std::min(first_open_at_.load(), open_at), std::memory_order_relaxed);
  ++listed_;
}

std::shared_ptr<Sender> SendBoard::try_take(ThreadSet thread, Instant now) {
  std::weak_ptr<Sender> taken;
  if (const std::unique_lock lock{lock_, std::try_to_lock}) {
    const auto found = std::ranges::find_if(line_, [&](const Listing& listing) {
      return listing.regular == thread || now >= listing.open_at;
    });
    if (found == line_.end()) return nullptr;
    taken = std::move(found->sender);
    line_.erase(found);
    ThreadSet regulars = 0;
    Instant first_open_at = Instant::max();
    for (const Listing& listing : line_) {
      regulars |= listing.regular;
      first_open_at = std::min(first_open_at, listing.open_at);
    }
    regulars_.store(regulars, std::memory_order_relaxed);
    first_open_at_.store(first_open_at, std::memory_order_relaxed);
    --listed_;
  }
  return taken.lock();
}

bool SendBoard::serve(const std::shared_ptr<Sender>& sender, std::size_t most_bytes,
                      std::vector<char>& buffer, SendSteps steps) {
  sender->is_listed_ = false;
  if (!sender->try_send(most_bytes, buffer, steps)) return false;
  list(sender);
  return true;
}

template <class Use>
bool SendBoard::at_desk(std::size_t thread_number, Use use) {
  for (std::size_t i = 0; i < desks_.size(); ++i) {
    Desk& desk = desks_[(thread_number + i) % desks_.size()];
    if (const std::unique_lock role{desk.role, std::try_to_lock}) return use(desk.buffer);
  }
  return false;
}

bool SendBoard::send_slice(std::size_t most_bytes, std::vector<char>& buffer) {
  const std::shared_ptr<Sender> sender = try_take(0, Instant::max());
  return sender && serve(sender, most_bytes, buffer, SendSteps::kAll);
}

bool SendBoard::send_slice(std::size_t most_bytes, std::size_t thread_number) {
  return at_desk(thread_number,
                 [&](std::vector<char>& buffer) { return send_slice(most_bytes, buffer); });
}

bool SendBoard::take_step(std::size_t most_bytes, std::size_t thread_number, Instant now) {
  return at_desk(thread_number, [&](std::vector<char>& buffer) {
    const std::shared_ptr<Sender> sender = try_take(only_thread(thread_number), now);
    if (!sender) return false;
    sender->regular_.store(only_thread(thread_number), std::memory_order_relaxed);
    return serve(sender, most_bytes, buffer, SendSteps::kOne);
  });
}

}  // namespace farheap::transport
