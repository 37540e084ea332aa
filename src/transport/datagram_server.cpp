#include "transport/datagram_server.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <vector>

#include "base/check.hpp"
#include "base/spin_lock.hpp"
#include "transport/datagram_socket.hpp"
#include "transport/link_faults.hpp"
#include "transport/packet_queue.hpp"
#include "transport/sealing.hpp"

namespace farheap::transport {
namespace {

/// What a channel needs once it carries traffic. Most of a client's channels never do.
struct ActiveChannel {
  ActiveChannel(const ChannelKeys& keys, LinkFaults link)
      : opener(keys.request_key), sealer(keys.id, keys.reply_key), faults(std::move(link)) {}

  Opener opener;
  Sealer sealer;
  LinkFaults faults;
};

struct Channel {
  void* context;
  std::span<const char> also_used;
  std::unique_ptr<ActiveChannel> active;
  const void* key_schedule;  ///< The opener's at its last use, to be fetched with the rest.
  ChannelKeys keys;
  std::string client_name;
};

bool commit_delayed(PacketQueue& queue, ReturnPath path, Duration delay) {
  path.arrived += delay;
  return queue.commit(Clock::now() + delay, path);
}

/// Queues a packet as many times, and as late, as the fault rules decide.
void queue_impaired(PacketQueue& queue, std::span<const char> packet, const ReturnPath& path,
                    LinkFaults& faults, const Impairment& way) {
  if (packet.size() > way.longest_datagram_bytes) return;
  for (int copies = faults.draw_copies(way); copies > 0; --copies) {
    std::ranges::copy(packet, queue.stage(packet.size()).begin());
    commit_delayed(queue, path, faults.draw_packet_delay(way));
  }
}

/// Each fragment meets its own fate, as on a real network.
void queue_fragments(PacketQueue& queue, ActiveChannel& active, const ReturnPath& path,
                     std::string_view message) {
  std::vector<char> train(train_bytes(message.size()));
  active.sealer.seal(message, train.data());
  for (std::size_t offset = 0; offset < train.size(); offset += kPacketBytes) {
    const auto packet =
        std::span(train).subspan(offset, std::min(kPacketBytes, train.size() - offset));
    queue_impaired(queue, packet, path, active.faults, active.faults.outbound());
  }
}

}  // namespace

struct DatagramServer::State {
  State(const Endpoint& address, FaultInjector& fault_injector)
      : socket(address), injector(fault_injector) {
    requests.reserve(kBatch);
  }

  Channel* activate(ChannelId id) {
    const auto found = channels.find(id);
    if (found == channels.end()) return nullptr;
    Channel& channel = found->second;
    if (!channel.active) [[unlikely]] {
      channel.active =
          std::make_unique<ActiveChannel>(channel.keys, LinkFaults(injector, channel.client_name));
    }
    channel.active->faults.refresh();
    return &channel;
  }

  /// With many clients, a channel's state has left the cache by its next request.
  void prefetch(std::size_t received) {
    for (std::size_t i = 0; i < received; ++i) {
      const auto header = PacketHeader::parse(socket.packet(i));
      const auto found = header ? channels.find(header->channel) : channels.end();
      if (found == channels.end() || found->second.key_schedule == nullptr) continue;
      const Channel& channel = found->second;
      prefetch_bytes(reinterpret_cast<const char*>(channel.active.get()), sizeof(ActiveChannel),
                     false);
      prefetch_for_read(channel.context);
      prefetch_bytes(channel.also_used.data(), channel.also_used.size(), false);
      Gcm::prefetch_at(channel.key_schedule);
    }
  }

  /// `was_delayed` means that the packet has already met its faults.
  void admit(std::span<char> packet, ReturnPath path, bool was_delayed) {
    const auto header = PacketHeader::parse(packet);
    Channel* channel = header && header->count == 1 ? activate(header->channel) : nullptr;
    if (channel == nullptr) {
      ++counters.rejected;
      return;
    }
    path.channel = header->channel;
    ActiveChannel& active = *channel->active;
    if (active.faults.impairs_inbound() && !was_delayed) {
      queue_impaired(delayed_requests, packet, path, active.faults, active.faults.inbound());
    } else if (const auto message =
                   active.opener.open(header->counter, packet.subspan(kHeaderBytes))) {
      requests.push_back({*message, channel->context, path});
      channel->key_schedule = active.opener.key_schedule();
      active.sealer.prefetch();
      ++counters.requests;
    } else {
      ++counters.rejected;
    }
  }

  void send(std::span<PacketQueue::Entry> due) {
    for (std::span rest = due; !rest.empty();) {
      DatagramSocket* from = rest.front().path.socket;
      const auto end = std::ranges::find_if(
          rest, [from](const PacketQueue::Entry& entry) { return entry.path.socket != from; });
      counters.unsent += from->send({rest.begin(), end});
      rest = {end, rest.end()};
    }
    if (!on_sent) return;
    const auto sent = std::chrono::system_clock::now();
    for (const PacketQueue::Entry& entry : due) {
      // The clock may have been set back.
      on_sent(std::max<Duration>(sent - entry.path.arrived, {}));
    }
  }

  DatagramSocket socket;
  FaultInjector& injector;
  absl::flat_hash_map<ChannelId, Channel> channels;
  std::vector<DatagramRequest> requests;
  PacketQueue delayed_requests;
  std::atomic<Instant> request_due{Instant::max()};  ///< For the other side.
  PacketQueue replies;
  DatagramCounters counters;
  std::function<void(Duration)> on_sent;
};

DatagramServer::DatagramServer(const Endpoint& address, FaultInjector& faults)
    : state_(std::make_unique<State>(address, faults)) {}

DatagramServer::~DatagramServer() = default;

void DatagramServer::add_channel(const ChannelKeys& keys, void* context,
                                 std::string_view client_name, std::span<const char> also_used) {
  const bool id_was_free = state_->channels
                               .emplace(keys.id, Channel{context, also_used, nullptr, nullptr, keys,
                                                         std::string(client_name)})
                               .second;
  FARHEAP_CHECK(id_was_free);
}

void DatagramServer::remove_channel(ChannelId id) { state_->channels.erase(id); }

void DatagramServer::time_replies(std::function<void(Duration)> on_sent) {
  state_->socket.stamp_arrivals();
  state_->on_sent = std::move(on_sent);
}

std::span<const DatagramRequest> DatagramServer::receive(bool expects_several) {
  State& state = *state_;
  state.requests.clear();
  if (!state.delayed_requests.empty()) [[unlikely]] {
    // Half a batch at most, so that the socket is still drained.
    for (auto& entry : state.delayed_requests.take_due(Clock::now(), kBatch / 2)) {
      state.admit(entry.bytes(), entry.path, true);
    }
  }
  const std::size_t count =
      state.socket.receive(expects_several ? kBatch - state.requests.size() : 1);
  state.prefetch(count);
  for (std::size_t i = 0; i < count; ++i)
    state.admit(state.socket.packet(i), state.socket.path(i), false);
  state.request_due.store(state.delayed_requests.next_due(), std::memory_order_relaxed);
  return state.requests;
}

void DatagramServer::reply(const ReturnPath& path, std::string_view message,
                           DatagramServer& sender) {
  State& state = *state_;
  PacketQueue& replies = sender.state_->replies;
  const Channel* channel = state.activate(path.channel);
  if (channel == nullptr) return;
  ++state.counters.replies;
  ActiveChannel& active = *channel->active;
  const Impairment& way = active.faults.outbound();
  const bool impaired = active.faults.impairs_outbound();
  if (impaired && way != Impairment{.delay = way.delay, .jitter = way.jitter}) {
    queue_fragments(replies, active, path, message);
    return;
  }
  // The delay starts after sealing, so that it comes on top of the real work and hides none.
  active.sealer.seal(message, replies.stage(train_bytes(message.size())).data());
  const bool queued = impaired ? commit_delayed(replies, path, active.faults.draw_packet_delay(way))
                               : replies.commit({}, path);
  if (!queued) ++sender.state_->counters.unsent;
}

void DatagramServer::flush() {
  State& state = *state_;
  if (state.replies.empty()) return;
  const Instant now = Clock::now();
  while (state.replies.next_due() <= now) {
    state.send(state.replies.take_due(now, kBatch));
  }
}

std::optional<Instant> DatagramServer::next_due() const {
  const Instant due = std::min(state_->replies.next_due(), state_->request_due.load());
  return due == Instant::max() ? std::nullopt : std::optional(due);
}

const Endpoint& DatagramServer::endpoint() const { return state_->socket.endpoint(); }

int DatagramServer::fd() const { return state_->socket.fd(); }

const DatagramCounters& DatagramServer::counters() const { return state_->counters; }

}  // namespace farheap::transport
