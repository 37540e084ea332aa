#include "scenarios/hot_server/thin_sender.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <tuple>
#include <utility>

#include "base/system_error.hpp"
#include "harness/random.hpp"
#include "job/content.hpp"
#include "protocol/checksum.hpp"
#include "protocol/datagram_read.hpp"
#include "transport/socket.hpp"

namespace farheap::bench {
namespace {

constexpr Duration kThinSlot = std::chrono::milliseconds(40);
constexpr Duration kThinLookAfter = std::chrono::microseconds(300);
constexpr Duration kThinLostAfter = std::chrono::milliseconds(50);
constexpr Duration kThinMostBehind = std::chrono::microseconds(50);
constexpr std::size_t kThinRemembered = 1 << 16;

}  // namespace

ThinLine::ThinLine(const transport::Endpoint& server)
    : socket(transport::open_socket(server, SOCK_DGRAM)) {
  if (!socket || ::connect(socket.get(), server.address(), server.address_length()) != 0)
    throw_errno("cannot make a socket for " + server.to_string());
  transport::set_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
}

ThinLine::ThinLine(const transport::Endpoint& server, const transport::ChannelKeys& keys,
                   std::uint64_t container_seed)
    : ThinLine(server) {
  sealer.emplace(keys.id, keys.request_key);
  opener.emplace(keys.id, keys.reply_key);
  seed = container_seed;
}

void ThinTimes::merge(const ThinTimes& other) {
  all.merge(other.all);
  slots.resize(other.slots.size());
  for (std::size_t i = 0; i < slots.size(); ++i) slots[i].merge(other.slots[i]);
  lost += other.lost;
  wrong += other.wrong;
}

double ThinTimes::slot_p99_us() const {
  std::vector<double> tails;
  for (const CoarseHistogram& slot : slots) {
    if (slot.count() != 0) tails.push_back(slot.quantile_us(0.99));
  }
  std::ranges::sort(tails);
  return tails.empty() ? 0 : tails[tails.size() / 2];
}

// Numbers go by the clock, so that a late reply of an earlier run matches no request.
ThinSender::ThinSender(std::span<ThinLine* const> lines, const ThinPlan& plan)
    : lines_(lines),
      plan_(plan),
      asked_(kThinRemembered),
      next_number_(plan.start.time_since_epoch().count()) {
  times_.slots.resize(((plan.end - plan.timed_from) / kThinSlot) + 1);
}

ThinTimes ThinSender::run(std::uint64_t seed) {
  Random random(seed);
  Instant due = plan_.start;
  for (Instant now = Clock::now(); now < plan_.end || !awaited_.empty(); now = Clock::now()) {
    if (now >= due && now < plan_.end) {
      ThinLine& line = *lines_[random.below(lines_.size())];
      send(line, random.below(plan_.keys), now);
      due = std::max(due, now - kThinMostBehind) +
            from_seconds(random.exponential(1 / plan_.requests_per_s));
    } else if (!awaited_.empty() && now > awaited_.front().look_at) {
      collect(now);
    }
  }
  return std::move(times_);
}

void ThinSender::send(ThinLine& line, std::uint64_t key, Instant now) {
  const std::uint64_t number = next_number_++;
  std::array<char, 64> request{};
  std::array<char, 128> packet{};
  protocol::ReadRequestBuilder builder(request);
  std::ignore = builder.add(kThinContainer, bytes_of_key(key));
  const std::string_view message = builder.finish(number);
  if (line.sealer) {
    line.sealer->seal(message, packet.data());
  } else {
    message.copy(packet.data(), message.size());
  }
  awaited_.push_back({&line, now, now + kThinLookAfter});
  asked_[number % asked_.size()] = {number, key, now, std::chrono::system_clock::now()};
  ::send(line.socket.get(), packet.data(), transport::train_bytes(message.size()), 0);
}

void ThinSender::collect(Instant now) {
  const Awaited oldest = awaited_.front();
  awaited_.pop_front();
  std::array<char, 512> packet{};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  iovec bytes{packet.data(), packet.size()};
  msghdr message{.msg_iov = &bytes,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t length = ::recvmsg(oldest.line->socket.get(), &message, 0);
  const Asked* asked = length > 0 ? check(*oldest.line, std::span(packet).first(length)) : nullptr;
  if (asked != nullptr) {
    timespec stamp{};
    std::memcpy(&stamp, control.data() + CMSG_LEN(0), sizeof stamp);
    record(asked->at, std::chrono::seconds(stamp.tv_sec) + std::chrono::nanoseconds(stamp.tv_nsec) -
                          asked->wall.time_since_epoch());
  } else if (now < oldest.sent_at + kThinLostAfter) {
    awaited_.push_back({oldest.line, oldest.sent_at, now + kThinLookAfter});
  } else {
    ++times_.lost;
    record(oldest.sent_at, kThinLostAfter);
  }
}

const ThinSender::Asked* ThinSender::check(ThinLine& line, std::span<char> packet) {
  if (!line.opener) return find(protocol::load<std::uint64_t>(packet.data()));
  const Asked* asked = nullptr;
  const std::size_t opened = line.opener->add(packet, [&](std::string_view reply) {
    protocol::ReadReplyParser parser(reply);
    asked = find(parser.id());
    if (asked == nullptr) return;
    const std::uint64_t hash = protocol::key_hash(line.seed, bytes_of_key(asked->key));
    protocol::ReadItem item;
    const bool has_item = parser.next(item);
    if (item.status == protocol::ReadStatus::kNotServed) {
      asked = nullptr;  // It counts as lost.
      return;
    }
    const bool is_right = has_item && item.value.size() == kThinValueBytes &&
                          item.checksum == protocol::object_checksum(hash, item.value) &&
                          content_matches(item.value, hash);
    times_.wrong += is_right ? 0 : 1;
  });
  times_.wrong += opened == 1 ? 0 : 1;
  return asked;
}

const ThinSender::Asked* ThinSender::find(std::uint64_t number) const {
  const Asked& asked = asked_[number % asked_.size()];
  return asked.number == number ? &asked : nullptr;
}

void ThinSender::record(Instant sent_at, Duration took) {
  if (sent_at < plan_.timed_from) return;
  times_.all.record(took);
  times_.slots[(sent_at - plan_.timed_from) / kThinSlot].record(took);
}

}  // namespace farheap::bench
