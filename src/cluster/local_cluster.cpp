#include "cluster/local_cluster.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <deque>
#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>
#include <utility>

#include "cluster/certificates.hpp"
#include "cluster/kept_pool.hpp"
#include "cluster/launch_plan.hpp"
#include "cluster/operator_client.hpp"
#include "cluster/scratch.hpp"
#include "farheap/errors.hpp"
#include "transport/pool_keys.hpp"

namespace farheap::cluster {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::json;

constexpr std::array kKinds{NodeKind::kServer, NodeKind::kCoordinator, NodeKind::kEtcd};
constexpr Duration kStartTimeout = 120s;
constexpr Duration kRestartPatience = 30s;

ClusterStatus parse_status(std::string text, Instant asked_at) {
  const Json json = Json::parse(text);
  ClusterStatus status{.healthy = json.at("healthy"),
                       .awaits_recovery = json.value("awaits_recovery", false),
                       .servers_up = json.at("servers_up"),
                       .heaps = json.at("heaps"),
                       .used_bytes = json.at("used_bytes"),
                       .degraded_shards = json.at("degraded_shards"),
                       .moving_shards = json.at("moving_shards"),
                       .lost_shards = json.at("lost_shards"),
                       .json = std::move(text)};
  for (const Json& server : json.at("servers")) {
    status.servers.push_back({.id = std::stoull(server.at("id").get<std::string>(), nullptr, 16),
                              .address = server.at("address"),
                              .up = server.at("state") == "up",
                              .capacity_bytes = server.at("capacity_bytes"),
                              .used_bytes = server.at("used_bytes"),
                              .shards = server.at("shards"),
                              .joined_after = asked_at - std::chrono::milliseconds(server.value(
                                                             "linked_ms", std::int64_t{0}))});
  }
  return status;
}

std::string tail_of(const std::filesystem::path& log) {
  std::deque<std::string> lines;
  std::ifstream file(log);
  for (std::string line; std::getline(file, line);) {
    lines.push_back(line);
    if (lines.size() > 40) lines.pop_front();
  }
  std::string tail = fmt::format("--- {}\n", log.filename().string());
  for (const std::string& line : lines) tail += line + '\n';
  return tail;
}

}  // namespace

class LocalCluster::Nodes {
 public:
  struct Node {
    Launch launch;
    std::unique_ptr<ChildProcess> process;
    bool paused = false;
  };

  explicit Nodes(ClusterOptions given) : options(std::move(given)) {
    if (options.keeps_folder && holds_kept_pool(options.folder)) {
      layout.folder = std::filesystem::absolute(options.folder);
      addresses_ = recall_kept_pool(options);
      keys = transport::PoolKeys::load(layout.secret_file());
      remove_retired_keys();
    } else {
      layout.folder = new_folder_.emplace(options.folder).path();
      keys.in_use().save(layout.secret_file());
      if (options.etcd_tls) write_etcd_certificates(layout.folder);
    }
    bool have_peers_moved = false;
    for (std::size_t i = 0; i < options.etcd_members; ++i) {
      layout.etcd_clients.push_back(reserve_address());
      const std::string before = is_new() ? "" : addresses_.at(ports_.size());
      have_peers_moved |= layout.etcd_peers.emplace_back(reserve_address()) != before;
    }
    if (!is_new() && options.etcd_members > 1 && have_peers_moved) found_etcd_again();
    for (std::size_t i = 0; i < options.coordinators; ++i) {
      layout.coordinators.push_back(reserve_address());
    }
  }

  ~Nodes() {
    // A large server takes a while to die, so all do it at once.
    for (const NodeKind kind : kKinds) {
      for (const Node& node : of(kind)) node.process->signal(SIGKILL);
    }
  }

  Nodes(const Nodes&) = delete;
  Nodes& operator=(const Nodes&) = delete;

  std::vector<Node>& of(NodeKind kind) { return by_kind_.at(static_cast<std::size_t>(kind)); }

  Node& at(NodeKind kind, std::size_t index) {
    if (index >= of(kind).size()) throw InvalidArgument("there is no " + node_name(kind, index));
    return of(kind)[index];
  }

  std::string reserve_address() {
    if (addresses_.size() == ports_.size()) addresses_.emplace_back();
    std::string& address = addresses_[ports_.size()];
    return address = ports_.emplace_back(address).address();
  }

  /// Its members would dial each other's old ports for ever. The servers have all that it held.
  void found_etcd_again() const {
    for (std::size_t i = 0; i < options.etcd_members; ++i)
      std::filesystem::remove_all(layout.folder / node_name(NodeKind::kEtcd, i));
    note_pool_in(layout.folder, options, addresses_);
  }

  void remove_retired_keys() const {
    for (const std::filesystem::path& file : std::filesystem::directory_iterator(layout.folder)) {
      if (!file.filename().string().starts_with("tenant-") || file.extension() != ".key") continue;
      const auto key = transport::Credentials::load(file);
      if (!keys.accepts(key.identity.key_name(), key.fingerprint())) std::filesystem::remove(file);
    }
  }

  bool is_new() const { return new_folder_.has_value(); }

  void keep_new_folder() {
    if (!options.keeps_folder || !new_folder_) return;
    keep_pool_in(layout.folder, options, addresses_);
    new_folder_->keep();
  }

  void init_disk(std::size_t server) const {
    const std::filesystem::path log = log_of({.index = server});
    if (ChildProcess({.command = disk_init_command(options, layout, server), .log_file = log})
            .wait() != 0) {
      throw Error("cannot make a server's disk\n" + tail_of(log));
    }
  }

  std::filesystem::path log_of(const Launch& launch) const {
    return layout.folder / (node_name(launch.kind, launch.index) + ".log");
  }

  std::size_t add(Launch launch) {
    if (options.metrics && launch.kind != NodeKind::kEtcd) {
      launch.metrics_address = reserve_address();
      launch.command.push_back("--metrics-listen=" + launch.metrics_address);
    }
    if (options.before_launch) options.before_launch(launch);
    Node node{std::move(launch)};
    start(node);
    return of(node.launch.kind).emplace_back(std::move(node)).launch.index;
  }

  void start(Node& node) const {
    const Launch& launch = node.launch;
    node.process = std::make_unique<ChildProcess>(
        ChildOptions{launch.command, launch.environment, log_of(launch), launch.cpus});
    node.paused = false;
  }

  void throw_if_any_ended() {
    for (const NodeKind kind : kKinds) {
      for (const Node& node : of(kind)) {
        if (const std::optional<int> status = node.process->poll()) {
          throw Error(fmt::format("{} ended with status {}\n{}", node_name(kind, node.launch.index),
                                  *status, tail_of(log_of(node.launch))));
        }
      }
    }
  }

  ClusterOptions options;
  transport::PoolKeys keys{transport::Credentials::generate_pool_secret()};
  Layout layout;

 private:
  std::optional<ScratchFolder> new_folder_;
  std::vector<std::string> addresses_;  // In the order in which they are reserved.
  std::vector<ReservedPort> ports_;
  std::array<std::vector<Node>, kKinds.size()> by_kind_;
};

LocalCluster::LocalCluster(ClusterOptions options)
    : nodes_(std::make_unique<Nodes>(std::move(options))) {
  const ClusterOptions& shape = nodes_->options;
  if (shape.etcd_members == 0 || shape.coordinators == 0) {
    throw InvalidArgument("a pool needs at least one etcd member and one coordinator");
  }
  tenant_key_file("default");
  for (std::size_t i = 0; i < shape.etcd_members; ++i) {
    nodes_->add(plan_etcd(shape, nodes_->layout, i));
  }
  for (std::size_t i = 0; i < shape.coordinators; ++i) {
    nodes_->add(plan_coordinator(shape, nodes_->layout, i));
  }
  for (const ServerOptions& server : shape.uneven_servers) add_server(server);
  while (shape.uneven_servers.empty() && count(NodeKind::kServer) < shape.servers) add_server();

  const Instant patient_until = Clock::now() + kRestartPatience;
  const auto ready = [&](const ClusterStatus& now) {
    const Json pool = Json::parse(now.json);
    if (nodes_->is_new() && pool.value("awaits_init", false)) call("pool.init", "{}", 1s);
    // Its folder names every server that it has had, so it can give an operator's word.
    if (now.awaits_recovery) recover_if_all_are_heard();
    // After the loss of a disk it may wait for an operator, who needs it running.
    if (!nodes_->is_new() && Clock::now() > patient_until) return true;
    return now.servers_up == count(NodeKind::kServer) && pool.value("standstill", Json()).is_null();
  };
  const Instant deadline = Clock::now() + kStartTimeout;
  for (;;) {
    nodes_->throw_if_any_ended();
    try {
      wait_until(ready, 1s);
      break;
    } catch (const Unavailable& error) {
      if (Clock::now() < deadline) continue;
      throw Unavailable(fmt::format("the pool did not start: {}\n{}{}", error.what(),
                                    log_tails(NodeKind::kCoordinator), log_tails(NodeKind::kEtcd)));
    }
  }
  nodes_->keep_new_folder();
}

LocalCluster::~LocalCluster() = default;

std::string LocalCluster::pool() const { return nodes_->layout.pool(); }

std::string LocalCluster::key_file() const { return tenant_key_file("default"); }

std::vector<std::string> LocalCluster::client_environment() const {
  return {"FARHEAP_POOL=" + pool(), "FARHEAP_KEY_FILE=" + key_file()};
}

std::string LocalCluster::tenant_key_file(const std::string& tenant) const {
  const transport::Credentials key = nodes_->keys.settled_key(tenant);
  const std::filesystem::path path = folder() / ("tenant-" + tenant + ".key");
  if (!std::filesystem::exists(path)) key.save(path);
  return path;
}

std::string LocalCluster::secret_file() const { return nodes_->layout.secret_file(); }

const std::filesystem::path& LocalCluster::folder() const { return nodes_->layout.folder; }

const ClusterOptions& LocalCluster::options() const { return nodes_->options; }

std::size_t LocalCluster::count(NodeKind kind) const { return nodes_->of(kind).size(); }

pid_t LocalCluster::pid(NodeKind kind, std::size_t index) const {
  return nodes_->at(kind, index).process->pid();
}

std::optional<int> LocalCluster::exit_status(NodeKind kind, std::size_t index) const {
  return nodes_->at(kind, index).process->poll();
}

std::string LocalCluster::address(NodeKind kind, std::size_t index) const {
  return nodes_->at(kind, index).launch.address;
}

std::string LocalCluster::metrics_address(NodeKind kind, std::size_t index) const {
  return nodes_->at(kind, index).launch.metrics_address;
}

std::string LocalCluster::metrics_targets() const {
  Json targets = Json::array();
  for (const NodeKind kind : {NodeKind::kCoordinator, NodeKind::kServer}) {
    for (const Nodes::Node& node : nodes_->of(kind)) targets.push_back(node.launch.metrics_address);
  }
  return Json::array({{{"targets", targets}}}).dump();
}

std::filesystem::path LocalCluster::log_file(NodeKind kind, std::size_t index) const {
  return nodes_->log_of(nodes_->at(kind, index).launch);
}

std::string LocalCluster::log_tails(NodeKind kind) const {
  std::string tails;
  for (std::size_t i = 0; i < count(kind); ++i) tails += tail_of(log_file(kind, i));
  return tails;
}

std::filesystem::path LocalCluster::etcd_data(std::size_t index) const {
  return folder() / node_name(NodeKind::kEtcd, index);
}

std::filesystem::path LocalCluster::data_dir(std::size_t server) const {
  return nodes_->layout.data_dir(server);
}

void LocalCluster::replace_disk(std::size_t server) {
  std::filesystem::remove_all(data_dir(server));
  nodes_->init_disk(server);
}

void LocalCluster::kill(NodeKind kind, std::size_t index) {
  nodes_->at(kind, index).process->kill();
}

void LocalCluster::ask_to_stop(NodeKind kind, std::size_t index) {
  nodes_->at(kind, index).process->signal(SIGTERM);
}

void LocalCluster::pause(NodeKind kind, std::size_t index) {
  nodes_->at(kind, index).process->pause();
  nodes_->at(kind, index).paused = true;
}

void LocalCluster::resume(NodeKind kind, std::size_t index) {
  nodes_->at(kind, index).process->signal(SIGCONT);
  nodes_->at(kind, index).paused = false;
}

void LocalCluster::restart(NodeKind kind, std::size_t index) {
  kill(kind, index);
  nodes_->start(nodes_->at(kind, index));
}

std::size_t LocalCluster::add_server() {
  const ServerOptions& shared = nodes_->options.server;
  ServerOptions server = shared;
  server.cpus.clear();
  for (std::size_t worker = 0; worker < shared.workers && !shared.cpus.empty(); ++worker) {
    const std::size_t turn = count(NodeKind::kServer) * shared.workers + worker;
    server.cpus.push_back(shared.cpus[turn % shared.cpus.size()]);
  }
  return add_server(server);
}

std::size_t LocalCluster::add_server(const ServerOptions& options) {
  const std::size_t index = count(NodeKind::kServer);
  if (options.disk && (!exists(data_dir(index)) || is_empty(data_dir(index))))
    nodes_->init_disk(index);
  return nodes_->add(
      plan_server(nodes_->options, nodes_->layout, index, options, nodes_->reserve_address()));
}

ClusterStatus LocalCluster::status(Duration timeout) const {
  const Instant asked_at = Clock::now();
  return parse_status(call("status", "{}", timeout), asked_at);
}

ClusterStatus LocalCluster::wait_until(const std::function<bool(const ClusterStatus&)>& test,
                                       Duration timeout) const {
  const Instant deadline = Clock::now() + timeout;
  for (;; std::this_thread::sleep_for(25ms)) {
    ClusterStatus now = status(std::max<Duration>(deadline - Clock::now(), 1s));
    if (test(now)) return now;
    if (Clock::now() >= deadline) {
      throw Unavailable("the pool did not reach the state waited for: " + now.json);
    }
  }
}

ClusterStatus LocalCluster::wait_until_healthy(Duration timeout) const {
  const auto running = static_cast<std::size_t>(std::ranges::count_if(
      nodes_->of(NodeKind::kServer),
      [](const Nodes::Node& node) { return node.process->pid() != 0 && !node.paused; }));
  return wait_until([&](const auto& now) { return now.healthy && now.servers_up == running; },
                    timeout);
}

void LocalCluster::drain(std::size_t server, Duration timeout) const {
  const std::string arguments = Json{{"server", address(NodeKind::kServer, server)}}.dump();
  const Instant deadline = Clock::now() + timeout;
  while (Json::parse(call("server.drain", arguments, timeout)).at("shards") > 0) {
    if (Clock::now() >= deadline) throw Unavailable("the drain did not end: " + status().json);
    std::this_thread::sleep_for(50ms);
  }
}

void LocalCluster::recover() const {
  wait_until([](const ClusterStatus& now) { return now.awaits_recovery; });
  call("pool.recover");
}

void LocalCluster::recover_if_all_are_heard() const {
  if (!Json::parse(call("status", "{}", 1s)).value("awaits_recovery", false)) return;
  if (Json::parse(call("pool.survey", "{}", 2s))["heard"].size() != count(NodeKind::kServer))
    return;
  try {
    call("pool.recover", "{}", 2s);
  } catch (const InvalidArgument&) {
    return;  // It needs some other server, which only a person may give up.
  }
}

std::string LocalCluster::call(const std::string& command, const std::string& arguments,
                               Duration timeout) const {
  return OperatorClient(pool(), nodes_->keys.in_use()).call(command, arguments, timeout);
}

}  // namespace farheap::cluster
