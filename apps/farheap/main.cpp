// The `farheap` program: its commands and their options. docs/operating/cli.md describes them.
#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <iostream>

#include "base/release.hpp"
#include "base/system_error.hpp"
#include "base/units.hpp"
#include "commands.hpp"
#include "farheap/errors.hpp"
#include "server/disk/data_dir.hpp"
#include "server/plugins/plugins.hpp"
#include "settings_file.hpp"

namespace farheap::cli {
namespace {

constexpr std::uint32_t kMaxShardCount = 1024;

std::string environment_variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

/// Adds an option whose text goes through `parse`.
template <class Value>
CLI::Option* add_parsed(CLI::App& command, const std::string& flag, Value& value,
                        Value (*parse)(std::string_view), const std::string& help) {
  const auto assign = [&value, parse, flag](const std::string& text) {
    try {
      value = parse(text);
    } catch (const InvalidArgument& error) {
      throw CLI::ValidationError(flag, error.what());
    }
  };
  return command.add_option_function<std::string>(flag, assign, help);
}

CLI::Option* add_size(CLI::App& command, const std::string& flag, std::uint64_t& bytes,
                      const std::string& help) {
  return add_parsed(command, flag, bytes, parse_bytes, help)
      ->type_name("SIZE")
      ->default_str(bytes > 0 ? format_bytes(bytes) : "");
}

void add_duration(CLI::App& command, const std::string& flag, Duration& duration,
                  const std::string& help) {
  add_parsed(command, flag, duration, parse_duration, help)
      ->type_name("TIME")
      ->default_str(format_duration(duration));
}

class Program {
 public:
  Program() {
    app_.option_defaults()->always_capture_default();
    app_.set_version_flag("--version", "farheap " + format_release(kThisRelease));
    app_.require_subcommand(1);
    add_cluster(group("cluster", "Start or stop a whole pool on this machine"));
    add_server();
    add_plugin_process();
    add_coordinator();
    add_pool(group("pool", "Start a new pool, or recover one that doubts etcd"));
    add_status();
    add_heap(group("heap", "List, inspect, remove, export or import heaps"));
    add_verify();
    add_key(group("key", "Make or rotate the pool's secret"));
    add_tenant(group("tenant", "Manage tenants' keys and quotas"));
  }

  int run(int argc, char** argv) {
    // Not CLI11's envname: commands share these fields, and it would let the environment of one
    // that was not chosen overwrite the flags of the one that was.
    access_.pool = environment_variable("FARHEAP_POOL");
    access_.secret_file = environment_variable("FARHEAP_SECRET_FILE");
    try {
      app_.parse(argc, argv);
      return chosen_();
    } catch (const CLI::ParseError& error) {
      return app_.exit(error) == 0 ? kExitOk : kExitFailed;
    }
  }

 private:
  CLI::App& group(const std::string& name, const std::string& help) {
    return *app_.add_subcommand(name, help)->require_subcommand(1);
  }

  /// The innermost command on the line is the one that runs.
  CLI::App& command(CLI::App& parent, const std::string& name, const std::string& help,
                    std::function<int()> action) {
    CLI::App& added = *parent.add_subcommand(name, help);
    added.preparse_callback([this, action = std::move(action)](std::size_t) { chosen_ = action; });
    return added;
  }

  CLI::App& operator_command(CLI::App& parent, const std::string& name, const std::string& help,
                             std::function<int()> action) {
    CLI::App& added = command(parent, name, help, std::move(action));
    added.add_option("--pool", access_.pool, "Coordinators' addresses (default: $FARHEAP_POOL)");
    add_secret(added);
    add_duration(added, "--timeout", access_.timeout, "How long to wait for a coordinator");
    added.add_flag("--json", access_.json, "Print JSON");
    return added;
  }

  void add_secret(CLI::App& command) {
    command.add_option("--secret-file", access_.secret_file,
                       "The pool's secret (default: $FARHEAP_SECRET_FILE)");
  }

  /// A node's settings come from its flags, and failing those from its file.
  CLI::App& node_command(const std::string& name, const std::string& help,
                         const std::vector<std::string>& required,
                         const std::function<int()>& action) {
    CLI::App& added = command(app_, name, help, [=, this] {
      complete_settings(*app_.get_subcommand(name), required);
      return action();
    });
    added.add_option("--config", settings_file_,
                     "A TOML file of these settings; flags override it");
    return added;
  }

  void complete_settings(CLI::App& node, const std::vector<std::string>& required) const {
    for (const Setting& setting : read_settings(settings_file_)) {
      CLI::Option* option = node.get_option_no_throw(setting.flag);
      if (option == nullptr || setting.flag == "--config" || setting.flag == "--help" ||
          setting.flag == "--init") {
        throw InvalidArgument(setting.place + ": there is no such setting; see `farheap " +
                              node.get_name() + " --help`");
      }
      if (option->count() > 0) continue;
      try {
        const bool takes_list = option->get_items_expected_max() > 1;
        option->add_result(takes_list ? setting.values : std::vector{setting.joined()});
        option->run_callback();
      } catch (const CLI::Error& error) {
        throw InvalidArgument(setting.place + ": " + error.what());
      }
    }
    require(node, required);
  }

  static void require(const CLI::App& node, const std::vector<std::string>& required) {
    for (const std::string& flag : required) {
      if (node.count(flag) == 0) throw CLI::RequiredError(flag);
    }
  }

  int init_or_run_server() {
    const CLI::App& node = *app_.get_subcommand("server");
    if (initialises_) {
      require(node, {"--data-dir"});
      server::initialise_data_dir(server_.data_dir);
      return kExitOk;
    }
    require(node, {"--coordinators", "--secret-file"});
    return run_server(server_);
  }

  void add_server() {
    server_.listen = "127.0.0.1:7500";
    CLI::App& node = node_command("server", "Run a memory server, or drain or forget one", {},
                                  [this] { return init_or_run_server(); });
    node.add_option("--listen", server_.listen, "The address to serve on");
    node.add_option("--datagram-port", server_.datagram_port,
                    "The first of its UDP ports, one for each worker (default: as --listen)");
    node.add_option("--advertise", server_.advertise, "Where peers reach it, if not there");
    node.add_option("--coordinators", server_.coordinators,
                    "All their addresses, separated by commas");
    node.add_option("--secret-file", server_.key_file, "The pool's secret");
    add_size(node, "--capacity", server_.capacity_bytes,
             "How much it holds, such as 48GiB (default: what fits)");
    add_size(node, "--preallocate", server_.preallocated_bytes, "Memory to touch at the start");
    node.add_option("--data-dir", server_.data_dir,
                    "The folder that keeps its shards across a restart");
    node.add_flag("--init", initialises_, "Prepare an empty --data-dir for a new server, and exit");
    node.add_option("--flash-file", server_.flash_file,
                    "A scratch file, of three times --capacity, for what does not fit in memory");
    add_size(node, "--memory", server_.memory_bytes,
             "With --flash-file, how much of the capacity is in memory (default: what fits)");
    node.add_option("--workers", server_.workers, "Threads that serve")->check(CLI::Range(1, 256));
    node.add_option("--failure-domain", server_.failure_domain,
                    "Its rack or zone (default: its host)");
    node.add_option("--metrics-listen", server_.metrics_listen, "Where Prometheus scrapes it");
    node.add_option("--plugin", server_.plugins, "A library of agents to load")->default_str("");
    node.add_option("--faults", server_.faults, "Network faults to inject, for tests");
    server::ServerOptions::FlashTrial& trial = server_.flash_trial;
    node.add_flag("--flash-spill-all", trial.spills_everything)->group("");
    node.add_option("--flash-fault-percent", trial.fault_percent)->group("");
    add_size(node, "--flash-file-size", trial.file_bytes, "")->group("");

    CLI::App& drain = operator_command(node, "drain", "Move every shard off a server",
                                       [this] { return drain_server(access_, drain_); });
    drain.add_option("server", drain_.server, "Its address or ID")->required();
    drain.add_flag("!--no-wait", drain_.wait, "Return once the drain has started");
    drain.add_flag("--force", drain_.force, "Drain it even if that leaves the pool full");
    drain.add_flag("--cancel", drain_.cancel, "Let the server take shards again");
    operator_command(node, "forget", "Declare that a silent server will never come back",
                     [this] { return forget_server(access_, drain_.server); })
        .add_option("server", drain_.server, "Its address or ID")
        ->required();
  }

  void add_coordinator() {
    CLI::App& node = node_command("coordinator", "Run a coordinator", {"--etcd", "--secret-file"},
                                  [this] { return run_coordinator(coordinator_); });
    coordinator::EtcdOptions& etcd = coordinator_.etcd;
    coordinator::Policy& policy = coordinator_.policy;
    node.add_option("--listen", coordinator_.listen, "The address to serve on");
    node.add_option("--secret-file", coordinator_.secret_file, "The pool's secret");
    node.add_option("--state-dir", coordinator_.state_dir,
                    "Where it notes the pool's servers; by default, beside the secret")
        ->check(CLI::ExistingDirectory);
    node.add_option("--etcd", etcd.endpoints, "Its members' URLs")->delimiter(',')->default_str("");
    node.add_option("--etcd-ca-file", etcd.ca_file,
                    "The authority that signed etcd's certificates");
    node.add_option("--etcd-cert-file", etcd.cert_file, "The client certificate to show etcd");
    node.add_option("--etcd-key-file", etcd.key_file, "That certificate's key");
    node.add_option("--etcd-prefix", etcd.prefix, "Where in etcd the pool's keys go");
    node.add_option("--etcd-compact-after", etcd.compact_after_writes,
                    "Writes between compactions of etcd; 0 for none");
    node.add_option("--metrics-listen", coordinator_.metrics_listen, "Where Prometheus scrapes it");
    const CLI::Range count(std::uint32_t{1}, kMaxShardCount);
    node.add_option("--read-width", policy.read_width, "Servers that a heap reads from")
        ->check(count);
    node.add_option("--scatter-width", policy.scatter_width, "Servers for its second copies")
        ->check(count);
    node.add_option("--shards", policy.shard_count, "Shards in a new heap")->check(count);
    add_duration(node, "--server-timeout", policy.server_timeout,
                 "Silence before a server is replaced");
    add_duration(node, "--restart-wait", policy.restart_wait,
                 "How long repairs wait for a stopped server that has a disk");
    add_duration(node, "--owner-timeout", policy.owner_timeout,
                 "How long a heap's owner goes unheard before it counts as silent");
    node.add_option("--rebalance", policy.rebalance, "Whether to even out the servers")
        ->default_str("true");
    node.add_option("--hot-percent", policy.hot_percent, "How busy a server is before reads move")
        ->check(CLI::Range(protocol::kLeastHotPercent, std::uint32_t{100}));
  }

  void add_cluster(CLI::App& parent) {
    cluster_.folder = kClusterFolder;
    cluster_.server.capacity_bytes = kGiB;
    cluster_.etcd_tls = true;
    CLI::App& up = command(parent, "up", "Start a pool, and print how to connect to it",
                           [this] { return cluster_up(cluster_, foreground_); });
    up.add_option("--servers", cluster_.servers, "How many servers")->check(CLI::Range(2, 1024));
    add_size(up, "--capacity", cluster_.server.capacity_bytes, "How much each holds");
    up.add_option("--workers", cluster_.server.workers, "Threads in each")
        ->check(CLI::Range(1, 256));
    up.add_option("--coordinators", cluster_.coordinators, "How many")->check(CLI::Range(1, 9));
    up.add_option("--etcd-members", cluster_.etcd_members, "How many")->check(CLI::Range(1, 9));
    add_duration(up, "--delay", cluster_.injected_delay, "Added to each round trip");
    up.add_flag("!--no-etcd-tls", cluster_.etcd_tls, "Reach etcd without TLS or certificates");
    up.add_flag("--disk", cluster_.server.disk,
                "Give each server a disk, so that the pool can be started again");
    up.add_flag("--flash", cluster_.server.flash,
                "Give each server a flash file, and memory for 60% of its capacity");
    add_size(up, "--memory", cluster_.server.memory_bytes, "Another size for that memory")
        ->needs("--flash");
    up.add_flag("--metrics", cluster_.metrics, "Serve metrics, and write a Prometheus target list");
    up.add_flag("--foreground", foreground_, "Stay, and stop the pool on an interrupt");
    CLI::App& down =
        command(parent, "down", "Stop that pool, and remove its folder unless it has disks",
                [this] { return cluster_down(cluster_.folder, force_); });
    down.add_flag("--erase", force_, "Remove its disks too, and so its heaps");
    for (CLI::App* both : {&up, &down}) {
      both->add_option("--folder", cluster_.folder, "Where its keys, logs and etcd data are");
    }
  }

  void add_status() {
    operator_command(app_, "status", "Show the pool's health, space and load", [this] {
      return show_status(access_, watch_);
    }).add_flag("--watch", watch_, "Show it again every second");
  }

  void add_pool(CLI::App& parent) {
    operator_command(parent, "init", "Declare that no server out of reach holds a heap",
                     [this] { return init_pool(access_); });
    CLI::App& recover =
        operator_command(parent, "recover", "Go on from what the servers that are heard hold",
                         [this] { return recover_pool(access_, recovery_); });
    recover.add_flag("--dry-run", recovery_.dry_run, "Only show the servers and heaps");
    recover.add_flag("--force", recovery_.force, "Give up what missing servers hold, if need be");
  }

  void add_heap_name(CLI::App& command) {
    command.add_option("heap", heap_.heap, "Its name or ID")->required();
    command.add_option("--tenant", heap_.tenant, "Whose heap it is");
  }

  void add_heap(CLI::App& parent) {
    operator_command(parent, "list", "List heaps, with their owners and sizes", [this] {
      return list_heaps(access_, tenant_);
    }).add_option("--tenant", tenant_, "Only this tenant's");
    add_heap_name(operator_command(parent, "show", "Show where a heap's shards are",
                                   [this] { return show_heap(access_, heap_); }));
    add_heap_name(operator_command(parent, "roots", "List a heap's roots, while it serves",
                                   [this] { return list_roots(access_, heap_); }));
    add_heap_get(parent);
    CLI::App& remove = operator_command(parent, "remove", "Delete a heap that is not in use",
                                        [this] { return remove_heap(access_, heap_, force_); });
    add_heap_name(remove);
    remove.add_flag("--force", force_, "Even if it is in use: its owner is fenced");
    CLI::App& adopt = operator_command(parent, "adopt",
                                       "Keep a heap that etcd lacks, or one of its two histories",
                                       [this] { return adopt_heap(access_, heap_, adoption_); });
    add_heap_name(adopt);
    adopt.add_option("--from", adoption_.server, "A server that holds the history to keep");
    adopt.add_option("--as", adoption_.name, "A new name, if its own is taken");
    add_heap_name(operator_command(parent, "release",
                                   "Let a heap open whose owner's machine is dead",
                                   [this] { return release_heap(access_, heap_); }));
    add_heap_name(operator_command(parent, "accept-loss", "Give up a heap's lost shards for good",
                                   [this] { return accept_loss(access_, heap_); }));

    CLI::App& publisher =
        operator_command(parent, "publish", "Close a heap for ever, as the next version of a name",
                         [this] { return publish_heap(access_, heap_, clone_name_, read_width_); });
    add_heap_name(publisher);
    publisher.add_option("name", clone_name_, "The name that readers open")->required();
    publisher.add_option("--read-width", read_width_, "Over how many servers to spread it");
    add_heap_name(operator_command(parent, "readers",
                                   "List a published name's versions, and who reads each",
                                   [this] { return list_readers(access_, heap_); }));

    CLI::App& cloner =
        operator_command(parent, "clone", "Copy a heap at one instant, while it serves",
                         [this] { return clone_heap(access_, heap_, clone_name_, copy_rate_); });
    add_heap_name(cloner);
    cloner.add_option("clone", clone_name_, "The new heap's name")->required();
    CLI::App& exporter =
        operator_command(parent, "export", "Write a heap to a file, while it serves",
                         [this] { return export_heap(access_, heap_, file_, copy_rate_, force_); });
    add_heap_name(exporter);
    exporter.add_option("file", file_, "It must not exist; - is standard output")->required();
    exporter.add_flag("--accept-loss", force_, "Even if shards are lost: the file lacks them");
    for (CLI::App* copier : {&cloner, &exporter})
      add_size(*copier, "--rate", copy_rate_, "The most to copy in a second, to spare the owner");
    CLI::App& importer =
        operator_command(parent, "import", "Make a new heap from such a file",
                         [this] { return import_heap(access_, heap_, file_, force_); });
    importer.add_option("file", file_, "- is standard input")->required();
    importer.add_option("heap", heap_.heap, "Its name (default: the one that it had)");
    importer.add_option("--tenant", heap_.tenant, "Whose heap it is to be");
    importer.add_flag("--ignore-abi", force_, "Even if the file is from another kind of machine");
    add_heap_upgrade(parent);
  }

  void add_heap_get(CLI::App& parent) {
    CLI::App& get = operator_command(parent, "get", "Print one value of a heap, while it serves",
                                     [this] { return get_value(access_, heap_, get_); });
    add_heap_name(get);
    get.add_option("root", get_.root, "The root's name")->required();
    // CLI11 would take an empty key for none.
    CLI::Option* key =
        get.add_option("key", "An index, or a key: a string as it is, others as JSON")
            ->each([this](const std::string& text) { get_.key = text; });
    CLI::Option* hex =
        get.add_flag("--hex", get_.is_hex, "The key is its stored bytes, in hexadecimal")
            ->needs(key);
    CLI::Option* pointer =
        get.add_flag("--pointer", get_.is_pointer, "The key is a $pointer that this root leads to")
            ->needs(key)
            ->excludes(hex);
    get.add_option("--type", get_.pointer_type, "That pointer's $type, if the root has several")
        ->needs(pointer);
  }

  void add_heap_upgrade(CLI::App& parent) {
    CLI::App& upgrade = operator_command(
        parent, "upgrade", "Bring heaps that are not in use up to this release",
        [this] { return upgrade_heaps(access_, all_ ? std::nullopt : std::optional(heap_)); });
    CLI::Option_group& which = *upgrade.add_option_group("Which");
    which.add_option("heap", heap_.heap, "Its name or ID");
    CLI::Option* all = which.add_flag("--all", all_, "Every heap of every tenant");
    which.require_option(1);
    upgrade.add_option("--tenant", heap_.tenant, "Whose heap it is")->excludes(all);
  }

  void add_verify() {
    add_heap_name(operator_command(app_, "verify", "Compare the copies of a heap",
                                   [this] { return verify_heap(access_, heap_); }));
  }

  /// Only servers run it, so the help leaves it out.
  void add_plugin_process() {
    server_.plugin_command = {"farheap", "serve-plugins", "--"};
    const auto serve = [this] {
      server::serve_plugins(server_.plugins);
      return kExitOk;
    };
    command(app_, "serve-plugins", "", serve).group("")->add_option("library", server_.plugins);
  }

  void add_key(CLI::App& parent) {
    command(parent, "new", "Write a new pool secret", [this] { return new_secret(file_); })
        .add_option("file", file_, "Where to; it must not exist")
        ->required();
    operator_command(parent, "status", "Show each node's keys, and who uses an old one",
                     [this] { return show_keys(access_); });
    rotation_command(parent, "rotate", "Add a new secret beside the old one", rotate_key);
    rotation_command(parent, "switch", "Have nodes connect with the new secret", switch_secret);
    add_retire(parent);
    rotation_command(parent, "reload", "Have every node read its secret file", reload_keys);
  }

  CLI::App& rotation_command(CLI::App& parent, const std::string& name, const std::string& help,
                             int (*action)(const Access&, const RotationOptions&)) {
    CLI::App& added =
        operator_command(parent, name, help, [this, action] { return action(access_, rotation_); });
    added.add_flag("--skip-silent", rotation_.skips_silent, "Go on without nodes that are down");
    return added;
  }

  CLI::App& add_retire(CLI::App& parent) {
    CLI::App& retire = rotation_command(parent, "retire", "End a rotation", retire_key);
    retire.add_flag("--force", rotation_.force, "Even if the old key is in use");
    return retire;
  }

  void add_tenant(CLI::App& parent) {
    CLI::App& key = command(parent, "key", "Write a tenant's key", [this] {
      return write_tenant_key(access_, tenant_, rotation_.only_reads, file_);
    });
    key.add_option("tenant", tenant_, "Its name")->required();
    key.add_option("file", file_, "Where to; it must not exist")->required();
    key.add_flag("--read-only", rotation_.only_reads, "A key that opens only its published heaps");
    add_secret(key);
    CLI::App& rotate =
        rotation_command(parent, "rotate", "Add a new key beside the old one", rotate_key);
    for (CLI::App* step : {&rotate, &add_retire(parent)}) {
      step->add_flag("--read-only", rotation_.only_reads, "Its read-only key, and not the other");
      step->add_option("tenant", rotation_.tenant, "Its name")
          ->required()
          ->check([](const std::string& name) { return name.empty() ? "the name is empty" : ""; });
    }
    operator_command(parent, "list", "List tenants that have heaps or quotas",
                     [this] { return list_tenants(access_); });
    CLI::App& quota = operator_command(parent, "quota", "Limit a tenant's bytes, over both copies",
                                       [this] { return set_quota(access_, tenant_, quota_); });
    quota.add_option("tenant", tenant_, "Its name")->required();
    quota.add_option("size", quota_, "Such as 2TiB, or none")->required();
  }

  CLI::App app_{"Runs and operates a pool of far memory.", "farheap"};
  std::function<int()> chosen_;
  server::ServerOptions server_;
  bool initialises_ = false;
  coordinator::ServiceOptions coordinator_;
  cluster::ClusterOptions cluster_;
  Access access_;
  HeapName heap_;
  bool all_ = false;
  GetOptions get_;
  DrainOptions drain_;
  RecoveryOptions recovery_;
  AdoptionOptions adoption_;
  RotationOptions rotation_;
  std::string settings_file_;
  std::string tenant_;
  std::string clone_name_;
  std::uint32_t read_width_ = 0;
  std::uint64_t copy_rate_ = 0;
  std::string file_;
  std::string quota_;
  bool foreground_ = false;
  bool watch_ = false;
  bool force_ = false;
};

/// Otherwise the next file or socket would get a closed stream's number, and all that is printed to
/// it. Input and output are opened the wrong way round, so that using them still fails.
void occupy_closed_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) >= 0) continue;
    if (open("/dev/null", stream == STDOUT_FILENO ? O_RDONLY : O_WRONLY) < 0) {
      throw_errno("cannot open /dev/null");
    }
  }
}

/// A short answer is still in the buffer, and `exit` would drop it in silence.
void finish_output() {
  if (std::fflush(stdout) != 0) throw_errno("cannot write to standard output");
}

/// A node has a socket for each client, and the usual soft limit is 1,024.
void raise_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace
}  // namespace farheap::cli

int main(int argc, char** argv) {
  try {
    farheap::cli::occupy_closed_streams();
    farheap::cli::raise_file_limit();
    const int status = farheap::cli::Program().run(argc, argv);
    farheap::cli::finish_output();
    return status;
  } catch (const std::exception& error) {
    std::cerr << "farheap: " << error.what() << '\n';
    return farheap::cli::kExitFailed;
  }
}
