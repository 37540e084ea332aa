#include "server/server.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <optional>

#include "base/cpus.hpp"
#include "base/file_descriptor.hpp"
#include "base/random_id.hpp"
#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "server/disk/data_dir.hpp"
#include "server/disk/file_disk.hpp"
#include "server/machine_memory.hpp"
#include "server/net/control_link.hpp"
#include "server/net/metrics.hpp"
#include "server/net/worker.hpp"
#include "server/plugins/plugins.hpp"
#include "server/server_flash.hpp"
#include "transport/socket.hpp"

namespace farheap::server {
namespace {

using transport::Endpoint;

constexpr std::uint64_t kMinCapacityBytes = kMiB;
constexpr std::uint32_t kMaxWorkers = 256;
constexpr std::uint64_t kDiskBytesPerStored = 3;

std::uint64_t buffer_bytes(const ServerOptions& options) {
  return (options.data_dir.empty() ? 0 : kDiskBufferBytes) +
         (options.flash_file.empty() ? 0 : options.workers * kFlashBufferBytes);
}

StoreOptions store_options(const ServerOptions& options, ServerFlash& flash) {
  if (options.workers == 0 || options.workers > kMaxWorkers) {
    throw InvalidArgument(
        fmt::format("workers is {}: it must be from 1 to {}", options.workers, kMaxWorkers));
  }
  const bool has_flash = !options.flash_file.empty();
  if (!has_flash && options.memory_bytes != 0)
    throw InvalidArgument("memory is for a server with a flash_file: set capacity instead");
  const char* const setting = has_flash ? "memory" : "capacity";
  std::uint64_t memory_bytes = MachineMemory::read().choose_capacity(
      has_flash ? options.memory_bytes : options.capacity_bytes, options.workers,
      buffer_bytes(options), setting);
  if (has_flash && options.memory_bytes == 0 && options.capacity_bytes != 0)
    memory_bytes = std::min(memory_bytes, options.capacity_bytes);
  if (memory_bytes < kMinCapacityBytes) {
    throw InvalidArgument(fmt::format("{} is {}: it must be at least {}", setting,
                                      format_bytes(memory_bytes), format_bytes(kMinCapacityBytes)));
  }
  if (options.preallocated_bytes > memory_bytes) {
    throw InvalidArgument(fmt::format("preallocate is {}: it must be at most the {} of {}",
                                      format_bytes(options.preallocated_bytes), setting,
                                      format_bytes(memory_bytes)));
  }
  return {.capacity_bytes = has_flash ? options.capacity_bytes : memory_bytes,
          .lanes = options.workers,
          .preallocated_bytes = options.preallocated_bytes,
          .flash = flash.open(options, memory_bytes)};
}

// Workers share their port, so the kernel would just as quietly let a second server share it.
Endpoint unused_address(const ServerOptions& options, const transport::Credentials& secret) {
  const Endpoint wanted = Endpoint::parse(options.listen);
  if (options.workers == 1) return wanted;
  transport::EventLoop loop;
  return transport::Listener(loop, wanted, secret, {}).endpoint();
}

// Several servers on one host may have neighbouring ports, so a default that is taken is no error.
std::uint16_t datagram_port(const ServerOptions& options, std::size_t worker) {
  const Endpoint wanted = Endpoint::parse(options.listen);
  const bool chosen = options.datagram_port != 0;
  if (!chosen && wanted.port() == 0) return 0;
  const std::size_t port = (chosen ? options.datagram_port : wanted.port()) + worker;
  try {
    if (port > UINT16_MAX) throw InvalidArgument("there is no such port");
    return transport::bind_socket(transport::open_socket(wanted, SOCK_DGRAM),
                                  wanted.with_port(static_cast<std::uint16_t>(port)))
        .port();
  } catch (const InvalidArgument& error) {
    const std::string problem =
        fmt::format("worker {} cannot have UDP port {} ({})", worker, port, error.what());
    if (chosen) throw InvalidArgument(problem + ": choose another datagram_port");
    spdlog::warn("{}, so it takes any: set datagram_port if a firewall must name it", problem);
    return 0;
  }
}

Endpoint advertised(const ServerOptions& options, const Endpoint& listening) {
  Endpoint address = options.advertise.empty() ? listening : Endpoint::parse(options.advertise);
  if (address.is_wildcard()) {
    throw InvalidArgument(fmt::format(
        "peers cannot dial {}: set advertise to an address of this machine", address.to_string()));
  }
  if (address.port() == 0) address = address.with_port(listening.port());
  return address;
}

/// Whether a connection to `address` ends at this server's own socket, with nothing in between.
bool is_direct(const Endpoint& address, const Endpoint& listening) {
  if (!listening.is_wildcard()) return address == listening;
  const Endpoint host = address.with_port(0);
  const FileDescriptor socket = transport::open_socket(host, SOCK_DGRAM);
  return address.port() == listening.port() &&
         ::bind(socket.get(), host.address(), host.address_length()) == 0;
}

transport::FaultInjector& faults_for(const ServerOptions& options,
                                     std::optional<transport::FaultInjector>& own) {
  if (options.faults.empty()) return transport::FaultInjector::for_process();
  own.emplace().set_rules(options.faults);
  return *own;
}

}  // namespace

struct Server::Parts {
  explicit Parts(const ServerOptions& options)
      : disk(options.data_dir.empty() ? nullptr : std::make_unique<FileDisk>(options.data_dir)),
        archive(disk ? std::make_unique<Archive>(*disk) : nullptr),
        holdings(archive ? archive->self() : random_id(), store_options(options, flash),
                 random_id()),
        group{holdings,
              agents,
              transport::Keyring(options.key_file),
              faults_for(options, own_faults),
              Trimmer(holdings.store().pages(), options.preallocated_bytes),
              !options.metrics_listen.empty()} {
    tune_allocator();
    holdings.reader_places().limit_descriptors(descriptor_limit());
    const auto coordinators = transport::Address::parse_list(options.coordinators);
    for (const std::string& plugin : options.plugins) agents.load_plugin(plugin);
    if (const std::vector<std::string>& command = options.plugin_command; !command.empty()) {
      const auto files =
          std::make_shared<std::vector<PluginFile>>(options.plugins.begin(), options.plugins.end());
      agents.launch_plugins_with(
          [command, files](std::string_view name, std::string_view arguments) {
            return start_apart(command, *files, name, arguments);
          });
    }
    if (archive) restore(options.data_dir);
    group.keyring.catch_up_with_file();
    Endpoint listening = unused_address(options, group.keyring.in_use());
    for (std::size_t index = 0; index < options.workers; ++index) {
      group.workers.push_back(
          std::make_unique<Worker>(group, index, listening, datagram_port(options, index)));
      listening = group.workers.front()->endpoint();
    }
    const Endpoint reached_at = advertised(options, listening);
    address = reached_at.to_string();
    spdlog::info("serving at {} with a capacity of {}, in at most {} of memory", address,
                 format_bytes(holdings.capacity_bytes()),
                 format_bytes(holdings.memory_bound_bytes()));

    protocol::Join join{holdings.self(), address, options.failure_domain, holdings.capacity_bytes(),
                        options.workers};
    control.emplace(holdings, coordinators, group.keyring, std::move(join),
                    !is_direct(reached_at, listening),
                    [this](auto message) { deliver(std::move(message)); });
    group.control = &*control;
    group.disk = disk.get();
    if (!options.metrics_listen.empty())
      metrics.emplace(options.metrics_listen, holdings, *control, options.data_dir);
    if (archive) {
      archive->on_progress = [this] {
        for (const auto& worker : group.workers) worker->wake();
        group.control->release_synced();
      };
      disk->keeps_reads_waiting = [this] {
        return std::ranges::any_of(group.workers, &Worker::has_readers);
      };
    }
    control->start();
    // With exactly one CPU for each worker, two must never share one. Otherwise the kernel knows
    // best.
    const Cpus cpus = allowed_cpus();
    if (options.workers > usable_cpu_count()) {
      spdlog::warn("{} workers share {} CPUs, so reads will wait for each other; lower `workers`",
                   options.workers, usable_cpu_count());
    }
    if (usable_cpu_count() > 1) {
      group.prefault_thread = &prefault_thread.emplace(holdings.store().pages(),
                                                       [this, cpus] { return idle_among(cpus); });
    }
    for (std::size_t index = 0; index < options.workers; ++index) {
      group.workers[index]->start(cpus.size() == options.workers ? Cpus{cpus[index]} : cpus);
    }
  }

  Parts(const Parts&) = delete;
  Parts& operator=(const Parts&) = delete;
  ~Parts() {
    for (const auto& worker : group.workers) worker->stop();
    if (disk) disk->abandon();
  }

  void deliver(protocol::ControlMessage message) const {
    group.workers.front()->deliver(std::move(message));
  }

  void restore(const std::string& data_dir) {
    spdlog::info("loading {}", data_dir);
    const Instant start = Clock::now();
    archive->restore(holdings);
    std::map<Standing, std::size_t> copies;
    for (const auto heaps = holdings.heaps(); const auto& heap : *heaps) {
      for (protocol::ShardIndex shard = 0; shard < heap->shard_count(); ++shard)
        ++copies[heap->shard(shard).standing()];
    }
    spdlog::info("loaded {} in {} shards from {} of files, in {:.3f} s",
                 format_bytes(holdings.ledger().server_balance().used_bytes),
                 copies[Standing::kRestored], format_bytes(archive->log().disk_bytes()),
                 std::chrono::duration<double>(Clock::now() - start).count());
    if (copies[Standing::kMissing] != 0) {
      spdlog::error("{} shards are damaged or missing on the disk, and need their other copies",
                    copies[Standing::kMissing]);
    }
    const std::uint64_t room_bytes =
        std::filesystem::space(data_dir).available + archive->log().disk_bytes();
    if (room_bytes / kDiskBytesPerStored < holdings.capacity_bytes()) {
      spdlog::warn("data_dir has room for {}, and a full server may need {}",
                   format_bytes(room_bytes),
                   format_bytes(kDiskBytesPerStored * holdings.capacity_bytes()));
    }
  }

  /// Where workers are not pinned, it trusts the kernel to find a CPU that is left over.
  Cpus idle_among(const Cpus& cpus) const {
    Cpus found;
    for (std::size_t index = 0; index < cpus.size(); ++index) {
      if (index >= group.workers.size() || group.workers[index]->can_lend_cpu()) {
        found.push_back(cpus[index]);
      }
    }
    return found.empty() || cpus.size() == group.workers.size() ? found : cpus;
  }

  std::unique_ptr<FileDisk> disk;
  std::unique_ptr<Archive> archive;
  ServerFlash flash;
  Holdings holdings;
  agents::Registry agents;
  std::optional<transport::FaultInjector> own_faults;
  WorkerGroup group;
  std::string address;
  std::optional<ControlLink> control;
  std::optional<Metrics> metrics;
  std::optional<PrefaultThread> prefault_thread;
};

Server::Server(const ServerOptions& options) : parts_(std::make_unique<Parts>(options)) {}

Server::~Server() = default;

void Server::hand_over() { parts_->control->hand_over(); }

protocol::ServerId Server::id() const { return parts_->holdings.self(); }

std::string Server::address() const { return parts_->address; }

std::string Server::metrics_address() const {
  return parts_->metrics ? parts_->metrics->address() : std::string();
}

}  // namespace farheap::server
