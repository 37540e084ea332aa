// These take the place of the library's own definitions: its sockets, with their TLS and sealing,
// and what it reads of the machine.
#include <absl/strings/str_split.h>

#include "base/cgroup.hpp"
#include "base/cpus.hpp"
#include "base/pause_point.hpp"
#include "program_sim/machine/machine.hpp"

// NOLINTBEGIN(*-convert-member-functions-to-static,*-unnecessary-value-param)
namespace farheap {
namespace {

sim::Host& this_host() { return *sim::Machine::get().host(); }

}  // namespace

std::optional<MemoryCgroup> MemoryCgroup::find(const std::filesystem::path& /*root*/) { return {}; }
std::optional<std::string> KernelFiles::read(const std::filesystem::path& /*path*/) { return {}; }
std::size_t usable_cpu_count() { return sim::Machine::get().cores; }

void PauseAction::run(std::string_view /*name*/) {
  if (sim::Threads::self() != nullptr) sim::Machine::get().threads.pass_pause_point();
}

namespace transport {

std::string default_key_file() { return {}; }
Credentials Credentials::load(const std::filesystem::path& /*path*/) { return {}; }

Address::Address(std::string_view text) : text_(text) {}

std::vector<Address> Address::parse_list(std::string_view text) {
  const std::vector<std::string> names = absl::StrSplit(std::string(text), ',');
  return {names.begin(), names.end()};
}

std::unique_ptr<Connection> Connection::connect(EventLoop& /*loop*/, const Address& peer,
                                                const Credentials& /*credentials*/,
                                                Handlers handlers,
                                                const StreamOptions& /*options*/) {
  auto connection = std::make_unique<Connection>(nullptr);
  this_host().connect(*connection, peer.text(), std::move(handlers));
  return connection;
}

Connection::~Connection() { this_host().close(*this); }

void Connection::send(std::span<const SharedBytes> parts) {
  std::string frame;
  for (const SharedBytes& part : parts) frame += part.bytes;
  this_host().send(*this, std::move(frame));
}

std::size_t Connection::queued_bytes() const { return 0; }
std::size_t Connection::unacknowledged_bytes() const { return 0; }
std::uint64_t Connection::sent_bytes() const { return this_host().stream(*this).sent_bytes; }
Release Connection::peer_release() const { return kThisRelease; }

std::uint64_t Connection::received_bytes() const {
  return this_host().stream(*this).received_bytes;
}

const Endpoint& Connection::peer() const {
  static const Endpoint kUnused = Endpoint::loopback();
  return kUnused;
}

ChannelKeys ChannelKeys::derive(const Connection& connection, ChannelId id) {
  this_host().add_channel(id, connection);
  return {.id = id};
}

struct DatagramClient::Channel {
  ChannelId id = 0;
};
struct DatagramClient::Halves {
  std::shared_ptr<sim::Host::Inbox> replies = std::make_shared<sim::Host::Inbox>();
};

DatagramClient::DatagramClient(const Endpoint& /*server*/, const ChannelKeys& keys)
    : DatagramClient(std::make_shared<Channel>(Channel{keys.id})) {}
DatagramClient::DatagramClient(std::shared_ptr<Channel> channel)
    : channel_(std::move(channel)), halves_(std::make_unique<Halves>()) {}
DatagramClient::~DatagramClient() = default;

std::unique_ptr<DatagramClient> DatagramClient::open_sibling() const {
  return std::unique_ptr<DatagramClient>(new DatagramClient(channel_));
}

bool DatagramClient::send(std::string_view request) {
  this_host().send_datagram(channel_->id, std::string(request), halves_->replies);
  return true;
}

std::size_t DatagramClient::receive(ReceiveBuffer& /*buffer*/,
                                    absl::FunctionRef<void(std::string_view)> on_reply,
                                    bool /*expects_several*/) {
  if (halves_->replies->empty()) return 0;
  const sim::Host::Inbox replies = [this] {
    const sim::Shield shield;
    return std::exchange(*halves_->replies, {});
  }();
  for (const std::string& reply : replies) on_reply(reply);
  return replies.size();
}

void DatagramClient::list_state(PrefetchList& /*list*/) const {}
std::uint64_t DatagramClient::refusals() const { return 0; }
std::size_t DatagramClient::receive_capacity_bytes() const { return kMiB; }

}  // namespace transport
}  // namespace farheap
// NOLINTEND(*-convert-member-functions-to-static,*-unnecessary-value-param)
