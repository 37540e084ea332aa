#include "coordinator/io/service.hpp"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <ctime>
#include <future>
#include <map>
#include <set>
#include <thread>
#include <utility>

#include "base/file_descriptor.hpp"
#include "base/random_id.hpp"
#include "coordinator/coordinator.hpp"
#include "coordinator/io/key_poll.hpp"
#include "coordinator/io/lifelines.hpp"
#include "coordinator/io/metrics.hpp"
#include "coordinator/io/port_probe.hpp"
#include "coordinator/io/server_memo.hpp"
#include "farheap/errors.hpp"
#include "protocol/control.hpp"
#include "protocol/heartbeat_lists.hpp"
#include "transport/listener.hpp"

namespace farheap::coordinator {
namespace {

using namespace std::chrono_literals;
using transport::Connection;
using transport::Endpoint;

/// Enough for the first heartbeat of a server with 20,000 heaps.
constexpr std::size_t kMaxMessageBytes = 16 * kMiB;
constexpr std::size_t kLongHeartbeatBytes = 16 * kKiB;
constexpr std::size_t kMostBytesBeforeAPing = 4 * kKiB;

/// Coordinators on different machines may all listen on one wildcard or loopback address.
std::string name_of(const Endpoint& address) {
  std::array<char, 256> host{};
  gethostname(host.data(), host.size() - 1);
  return fmt::format("{}@{}", address.to_string(), host.data());
}

protocol::PoolHome home_of(const transport::PoolKeys& keys, const EtcdOptions& etcd) {
  protocol::PoolHome home{.etcd_prefix = etcd.prefix};
  std::memcpy(&home.secret, keys.first().derive("pool identity").data(), sizeof home.secret);
  return home;
}

Duration thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

void run_until_stopped(const std::stop_token& stop, transport::EventLoop& loop) {
  const std::stop_callback stopping(stop, [&] { loop.stop(); });
  loop.run();
}

void try_to_save(const std::function<void()>& save) {
  try {
    save();
  } catch (const Error& error) {
    spdlog::error("{}", error.what());
  }
}

/// Lets through one line a second, for what a peer can cause at will.
class Throttle {
 public:
  void warn(const std::string& line) {
    const Instant now = Clock::now();
    if (now < quiet_until_) return;
    quiet_until_ = now + 1s;
    spdlog::warn("{}", line);
  }

 private:
  Instant quiet_until_;
};

// Each reader holds a link, and a third of the descriptors is kept for everyone else.
Policy within_descriptor_limit(Policy policy) {
  policy.most_readers = std::min(policy.most_readers, descriptor_limit() / 3 * 2);
  return policy;
}

}  // namespace

class Service::Driver {
 public:
  explicit Driver(const ServiceOptions& options)
      : etcd_(options.etcd),
        keyring_(options.secret_file),
        memo_(options.state_dir.empty() ? std::filesystem::path(options.secret_file).parent_path()
                                        : std::filesystem::path(options.state_dir),
              keyring_.keys()->first(), options.etcd.prefix, options.listen),
        listener_(loop_, Endpoint::parse(options.listen), keyring_.in_use(),
                  [this](std::unique_ptr<Connection> connection) { accept(std::move(connection)); },
                  {.stream = {.max_frame_bytes = kMaxMessageBytes, .slice_bytes = kMaxMessageBytes},
                   .max_handshakes = 8192,
                   .on_refused = [this](const auto& reason) { peer_log_.warn(reason.message); },
                   .keyring = &keyring_}),
        machine_(within_descriptor_limit(options.policy), name_of(listener_.endpoint()),
                 random_id(), Clock::now(), home_of(*keyring_.keys(), options.etcd)) {
    machine_.recall_pool(memo_.load_pool());
    if (std::optional<ServerList> noted = memo_.load()) {
      noted_servers_ = noted->size();
      machine_.recall_servers(*std::move(noted), memo_.load_roll_number());
    }
    if (!options.metrics_listen.empty()) {
      metrics_.emplace(options.metrics_listen, [this] { return survey(); });
    }
  }

  void run(int stop_fd) {
    spdlog::info("coordinator listening on {}", listener_.endpoint().to_string());
    const transport::Watcher stopper(loop_, stop_fd, [this](auto) { loop_.stop(); });
    transport::Timer ticker(loop_, [this] { tick(); });
    ticker.start_every(kTickInterval);
    act_soon();
    const std::jthread store_thread(run_until_stopped, std::ref(store_loop_));
    const std::jthread disk_thread(run_until_stopped, std::ref(disk_loop_));
    loop_.run();
  }

 private:
  /// With thousands of heaps in repair, a tick can take longer than the interval of its walks.
  void tick() {
    read_held_heartbeats();
    const Duration before = thread_cpu_time();
    follow_most_servers_keys();
    machine_.tick(Clock::now());
    const Duration spent = thread_cpu_time() - before;
    if (spent >= kTickInterval) machine_.rest_until(Clock::now() + (3 * spent));
    act_soon();
  }

  void accept(std::unique_ptr<Connection> connection) {
    const LinkId link = ++last_link_;
    machine_.link_opened(link, connection->identity().tenant, connection->identity().only_reads);
    connection->set_handlers({.on_frame = [this, link](auto frame) { receive(link, frame); },
                              .on_close =
                                  [this, link](const transport::CloseReason& reason) {
                                    if (reason.orderly) machine_.host_closed(link);
                                    drop(link);
                                  }});
    links_[link] = std::move(connection);
  }

  /// Long heartbeats that have piled up on a link are read as one, or the pile could only grow.
  void receive(LinkId link, std::string_view frame) {
    const auto held = held_heartbeats_.find(link);
    const bool may_wait = (held != held_heartbeats_.end() || frame.size() >= kLongHeartbeatBytes) &&
                          servers_.contains(link) && protocol::is_heartbeat(frame);
    if (may_wait && held == held_heartbeats_.end()) {
      held_heartbeats_.emplace(link, frame);
      return act_soon();
    }
    if (may_wait) {
      if (auto both = protocol::merge_heartbeats(held->second, frame)) {
        held->second = std::move(*both);
        return;
      }
    }
    read_held_heartbeat(link);
    if (links_.contains(link)) read(link, frame);
  }

  void read_held_heartbeat(LinkId link) {
    if (const auto held = held_heartbeats_.extract(link)) read(link, held.mapped());
  }

  void read_held_heartbeats() {
    while (!held_heartbeats_.empty()) read_held_heartbeat(held_heartbeats_.begin()->first);
  }

  void read(LinkId link, std::string_view frame) {
    const auto last = last_lists_.find(link);
    if (last != last_lists_.end()) {
      std::optional<protocol::Heartbeat> rest = last->second.decode_rest(frame);
      if (rest && machine_.receive_rest(link, std::move(*rest), Clock::now())) return act_soon();
    }
    std::optional<protocol::ControlMessage> message = protocol::decode_control(frame);
    if (!message) {
      peer_log_.warn("a malformed message came from " + links_.at(link)->peer().to_string());
      drop(link);
      return;
    }
    if (servers_.contains(link) && std::holds_alternative<protocol::Heartbeat>(*message))
      last_lists_[link].remember(frame);
    if (const auto* update = std::get_if<protocol::KeyUpdate>(&*message);
        update != nullptr && servers_.contains(link)) {
      if (const auto news = transport::KeyNews::parse(update->news)) hear_key_news(link, *news);
    } else {
      machine_.receive(link, std::move(*message), Clock::now());
    }
    act_soon();
  }

  void drop(LinkId link) {
    read_held_heartbeat(link);
    machine_.link_closed(link, Clock::now());
    act_soon();
    forget(link);
  }

  /// Once for each turn of the loop, so that what arrives together is decided and stored together.
  void act_soon() {
    if (!std::exchange(act_posted_, true)) loop_.post([this] { act(); });
  }

  void act() {
    read_held_heartbeats();
    act_posted_ = false;
    Actions actions = machine_.take_actions();
    for (const std::string& event : actions.events) spdlog::info("{}", event);
    if (actions.servers_to_note) note_servers(std::move(*actions.servers_to_note));
    tell_key_news(actions);
    for (const Outgoing& outgoing : actions.sends) {
      const auto link = links_.find(outgoing.link);
      if (link == links_.end()) continue;
      if (std::holds_alternative<protocol::OwnerPing>(outgoing.message)) {
        // Pings for a paused owner would pile up until its link stalled, and was closed.
        const std::size_t waiting =
            link->second->unacknowledged_bytes() + link->second->queued_bytes();
        if (waiting > kMostBytesBeforeAPing) continue;
      }
      link->second->send(protocol::encode_control(outgoing.message));
    }
    for (const LinkId link : actions.closes) forget(link);
    for (const protocol::ServerAddress& server : actions.probes) probe(server);
    for (const auto& [link, server] : actions.joins) watch(link, server);
    if (actions.pool_to_note) note([this, id = *actions.pool_to_note] { memo_.save_pool(id); });
    if (const auto number = actions.roll_number_to_note)
      note([this, number = *number] { memo_.save_roll_number(number); });
    if (actions.store) {
      store_loop_.post([this, request = std::move(*actions.store)] { ask_store(request); });
    }
  }

  void hear_key_news(LinkId link, const transport::KeyNews& news) {
    if (news.is_confirmed) keyring_.hear(news.latest);
    key_poll_.note(link, news.latest, Clock::now());
    follow_most_servers_keys();
  }

  void follow_most_servers_keys() {
    if (const auto* step =
            key_poll_.winner(std::max(servers_.size(), noted_servers_.value_or(0)), Clock::now()))
      keyring_.hear(*step);
  }

  /// A server hears them before it is given anything to serve.
  void tell_key_news(const Actions& actions) {
    const std::string news = keyring_.news();
    const auto tell = [&](LinkId link) {
      if (!links_.contains(link)) return;
      servers_.insert(link);
      links_.at(link)->send(protocol::encode_control(protocol::KeyUpdate{news}));
    };
    if (std::exchange(key_news_, news) != news) std::ranges::for_each(servers_, tell);
    for (const auto& [link, server] : actions.joins) tell(link);
  }

  void forget(LinkId link) {
    servers_.erase(link);
    last_lists_.erase(link);
    held_heartbeats_.erase(link);
    key_poll_.forget(link);
    links_.erase(link);
  }

  void probe(const protocol::ServerAddress& server) {
    std::erase_if(probes_, [](const auto& entry) { return entry.second.finished(); });
    probes_.erase(server.server);
    try {
      probes_.try_emplace(server.server, loop_, Endpoint::parse(server.address),
                          [this, id = server.server] {
                            machine_.probe_refused(id, Clock::now());
                            act_soon();
                          });
    } catch (const InvalidArgument& error) {
      peer_log_.warn(error.what());
    }
  }

  void watch(LinkId link, const protocol::ServerAddress& join) {
    const std::uint64_t run = machine_.run_of(join.server);
    const auto dial = [&](std::function<bool()> is_wanted) {
      return std::make_unique<Lifeline>(
          loop_, join.server, run, Endpoint::parse(join.address),
          [this] { return keyring_.in_use(); }, std::move(is_wanted),
          [this, id = join.server] {
            machine_.server_ended(id, Clock::now());
            act_soon();
          },
          [this, join](bool answered) {
            machine_.server_dialled(join, answered, Clock::now());
            act_soon();
          });
    };
    try {
      if (lifelines_.watch(link, join, run, dial).is_welcomed())
        machine_.server_dialled(join, true, Clock::now());
    } catch (const InvalidArgument& error) {
      peer_log_.warn(error.what());
    }
  }

  /// The first note is on the disk before anything is sent, since a power cut that left none would
  /// need an operator.
  void note_servers(ServerList servers) {
    const bool is_first = !noted_servers_;
    noted_servers_ = servers.size();
    auto save = [this, servers = std::move(servers)] { memo_.save(servers); };
    is_first ? try_to_save(save) : note(std::move(save));
  }

  /// Has `save` run on the disk's thread.
  void note(std::function<void()> save) {
    disk_loop_.post([save = std::move(save)] { try_to_save(save); });
  }

  /// Runs on the store's thread.
  void ask_store(const StoreRequest& request) {
    std::optional<StoreReply> reply;
    try {
      reply = etcd_.apply(request);
    } catch (const Unavailable& error) {
      store_log_.warn(error.what());
    }
    loop_.post([this, reply = std::move(reply)]() mutable {
      machine_.store_answered(std::move(reply), Clock::now());
      act_soon();
    });
  }

  /// Runs on the metrics thread.
  std::optional<PoolStatus> survey() {
    auto promise = std::make_shared<std::promise<PoolStatus>>();
    std::future<PoolStatus> status = promise->get_future();
    loop_.post([this, promise] { promise->set_value(machine_.status(Clock::now())); });
    if (status.wait_for(2s) != std::future_status::ready) return std::nullopt;
    return status.get();
  }

  transport::EventLoop loop_;
  transport::EventLoop store_loop_;
  transport::EventLoop disk_loop_;
  EtcdClient etcd_;
  Throttle peer_log_;
  Throttle store_log_;
  transport::Keyring keyring_;
  const ServerMemo memo_;
  transport::Listener listener_;
  Coordinator machine_;
  std::map<LinkId, std::unique_ptr<Connection>> links_;
  std::set<LinkId> servers_;  // The links of those that were let into the pool.
  std::map<LinkId, protocol::LastLists> last_lists_;
  std::map<LinkId, std::string> held_heartbeats_;  // Until the end of the loop's turn.
  std::string key_news_;                           // As they were last told.
  KeyPoll key_poll_;
  std::optional<std::size_t> noted_servers_;
  std::map<ServerId, PortProbe> probes_;
  Lifelines lifelines_{[this](LinkId link) { return links_.contains(link); }};
  LinkId last_link_ = 0;
  bool act_posted_ = false;
  std::optional<MetricsEndpoint> metrics_;
};

Service::Service(const ServiceOptions& options) : driver_(std::make_unique<Driver>(options)) {}

Service::~Service() = default;

void Service::run(int stop_fd) { driver_->run(stop_fd); }

}  // namespace farheap::coordinator
