#include "server/net/read_port.hpp"

#include <array>

namespace farheap::server {

ReadPort::ReadPort(const transport::Endpoint& address, transport::FaultInjector& faults,
                   WorkerCounts& counts)
    : socket_(address, faults), counts_(counts), reads_(counts) {}

void ReadPort::add_channel(const transport::ChannelKeys& keys, Owner owner,
                           const std::string& client_name) {
  socket_.add_channel(keys, &(channels_[keys.id] = std::move(owner)), client_name);
}

void ReadPort::remove_channel(transport::ChannelId id) {
  socket_.remove_channel(id);
  channels_.erase(id);
}

bool ReadPort::serve() {
  const auto requests = socket_.receive();
  std::array<std::optional<std::size_t>, transport::DatagramServer::kBatch> numbers;
  reads_.clear();
  for (std::size_t i = 0; i < requests.size(); ++i) {
    numbers[i] = reads_.add(*static_cast<const Owner*>(requests[i].context), requests[i].message);
  }
  reads_.prefetch();
  const auto load = static_cast<std::uint8_t>(requests.size() * 255 / numbers.size());
  for (std::size_t i = 0; i < requests.size(); ++i) {
    if (numbers[i]) socket_.reply(requests[i].path, reads_.answer(*numbers[i], {64, load}));
  }
  socket_.flush();
  counts_.rejected_datagrams.add(socket_.counters().rejected - counts_.rejected_datagrams.get());
  return !requests.empty();
}

}  // namespace farheap::server
