// `farheap-bench hot-server`: many clients whose misses all go to one server. `server-cores` is
// the same with a few heavy ones, and counts the cores that they keep busy.
#include <fmt/format.h>
#include <sys/resource.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "cluster/child_process.hpp"
#include "cluster/local_cluster.hpp"
#include "farheap/errors.hpp"
#include "harness/child_process.hpp"
#include "harness/fault_file.hpp"
#include "harness/scenario.hpp"
#include "scenarios/hot_server/bare_sockets.hpp"
#include "scenarios/hot_server/load.hpp"
#include "scenarios/hot_server/server_meter.hpp"

namespace farheap::bench {
namespace {

double number_in(const Report& report, const char* part, const char* name) {
  return nlohmann::json::parse(report.json()).at(part).at(name);
}

class HotServer : public Scenario {
 protected:
  void declare(Flags& flags) override {
    flags.add("--clients", load_.clients, "Clients, each with its own runtime, heap and sockets");
    flags.add("--rate", load_.requests_per_s, "Requests offered a second, in all");
    flags.add("--objects", load_.objects_per_request, "Objects in each request");
    flags.add("--writes", load_.writes_per_read, "Objects written back for each one asked for");
    flags.add("--heavy", load_.heavy_clients, "This many clients send nine requests in ten");
    flags.add("--light", load_.light_client,
              "Times one more client, on a core of its own, beside the same with bare sockets");
    flags.add("--workers", workers_, "The hot server's worker cores");
    flags.add("--second-workers", second_workers_, "Those of the server with the second copies");
    flags.add("--rebalance", rebalance_, "Lets the coordinator move reads off the hot server");
    flags.add("--spare-servers", spares_, "Servers of one worker, which join once all is loaded");
    flags.add("--shards", shards_, "Shards in each heap");
    flags.add("--cores", reader_cores_, "Cores that send the clients' requests");
    flags.add("--background-cores", background_cores_, "Cores for the clients' write-back");
    flags.add("--tasks", load_.tasks, "The most requests in progress on each sending core");
    flags.add("--faults", fault_rules_, "Rules for the servers' network, such as round_trip=3ms");
    flags.add("--stall", stall_, "Stops both servers for this long as the timed part starts");
    flags.add("--store", store_, "farheap, memcached, or sockets, which only echo");
    flags.add_bytes("--data", load_.data_bytes, "Bytes of values that are read");
    flags.add("--warm-up", load_.warm_up_s, "Seconds before the timed ones");
    flags.add("--seconds", load_.seconds, "Seconds that are timed");
    flags.add(
        "--moves", load_.moves,
        "Spreads the load over two like servers, then moves it all to each in turn this often");
  }

  Report run() override {
    check_flags();
    if (load_.moves != 0) {
      load_.clients *= 2;
      second_workers_ = workers_;
    }
    // Each client has about ten descriptors.
    rlimit files{};
    ::getrlimit(RLIMIT_NOFILE, &files);
    files.rlim_cur = files.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &files);
    share_out_cpus();
    Report report = store_ == "farheap"   ? (load_.light_client ? beside_sockets() : on_farheap())
                    : store_ == "sockets" ? on_sockets()
                                          : on_memcached();
    return report.set("store", store_)
        .set("workers", workers_)
        .set("cores", load_.reader_cpus.size());
  }

  void check_flags() const {
    if (store_ != "farheap" && store_ != "memcached" && store_ != "sockets") {
      throw InvalidArgument("--store is farheap, memcached or sockets");
    }
    if (std::min({load_.clients, load_.objects_per_request, workers_, second_workers_,
                  reader_cores_, background_cores_, load_.tasks}) == 0 ||
        load_.requests_per_s <= 0 || load_.seconds <= 0 || load_.writes_per_read < 0) {
      throw InvalidArgument(
          "clients, objects, workers, cores, tasks, --rate and --seconds must be positive");
    }
    if (store_ != "farheap" && (!fault_rules_.empty() || stall_ != Duration::zero())) {
      throw InvalidArgument("--faults and --stall need --store farheap");
    }
    if (load_.heavy_clients > load_.clients) throw InvalidArgument("--heavy is over --clients");
    if (load_.moves != 0 && (store_ != "farheap" || load_.heavy_clients != 0 ||
                             load_.light_client || load_.seconds <= 1)) {
      throw InvalidArgument("--moves needs --seconds over 1, and no --heavy, --light or --store");
    }
  }

  /// Splits the CPUs in the given proportion. One CPU serves both.
  static std::pair<Cpus, Cpus> split(const Cpus& cpus, unsigned first, unsigned second) {
    if (cpus.size() < 2) return {cpus, cpus};
    const auto count =
        std::clamp<std::size_t>(cpus.size() * first / (first + second), 1, cpus.size() - 1);
    const auto middle = cpus.begin() + static_cast<std::ptrdiff_t>(count);
    return {{cpus.begin(), middle}, {middle, cpus.end()}};
  }

  void share_out_cpus() {
    const unsigned readers = reader_cores_ + (load_.light_client ? 1 : 0);
    plan_ = CpuPlan::share_out(readers + background_cores_, workers_ + second_workers_ + spares_);
    std::tie(load_.reader_cpus, load_.background_cpus) =
        split(plan_.process, readers, background_cores_);
    if (load_.light_client && load_.reader_cpus.size() == 1) {
      load_.reader_cpus.push_back(load_.reader_cpus.front());
    }
    Cpus two = plan_.servers;
    if (spares_ != 0) std::tie(two, spare_cpus_) = split(two, workers_ + second_workers_, spares_);
    std::tie(hot_cpus_, second_cpus_) = split(two, workers_, second_workers_);
  }

  std::uint64_t room_bytes() const {
    return (4 * load_.data_bytes) +
           (std::uint64_t{load_.clients} * (load_.objects_per_request + 16) * 256 * kKiB);
  }

  static bool prefers_first_server(const cluster::LocalCluster& pool, const std::string& heap) {
    const auto shown =
        nlohmann::json::parse(pool.call("heap.show", nlohmann::json{{"heap", heap}}.dump()));
    return shown.at("shards").at(0).at("copies").at(0).at("address") ==
           pool.address(cluster::NodeKind::kServer, 0);
  }

  Report on_farheap() {
    ChildProcess child([&](Parent& parent) {
      const auto open = [&](unsigned number) {
        return open_farheap_client(number, has_large_clients_ || number < load_.heavy_clients);
      };
      const auto is_first_preferred = [&](unsigned number) {
        return parent.ask(heap_name_of(number)).number("prefers_hot") != 0;
      };
      return run_hot_load(load_, open,
                          {[&](bool on) { parent.ask(on ? "begin" : "end"); },
                           [&] { return parent.ask("mark"); }, is_first_preferred});
    });
    ServerMeter hot;
    ServerMeter second;
    std::vector<ServerMeter> spares(spares_);
    // A heap reads from one server, and the roomier one is always chosen.
    const std::uint64_t hot_bytes = (load_.moves == 0 ? 8 : 1) * room_bytes();
    cluster::ClusterOptions options{
        .uneven_servers = {{hot_bytes, workers_, hot_cpus_, {}, {hot.flag()}},
                           {room_bytes(), second_workers_, second_cpus_, {}, {second.flag()}}},
        .control_cpus = plan_.control,
        .coordinator_flags = {"--read-width=1", fmt::format("--rebalance={}", rebalance_),
                              fmt::format("--shards={}", shards_)}};
    // New heaps then prefer each server in turn. Otherwise all may follow one late report of load.
    if (load_.moves != 0 && !rebalance_)
      options.coordinator_flags.emplace_back("--scatter-width=1");
    FaultFile faults;
    if (!fault_rules_.empty()) faults.attach(options);
    cluster::LocalCluster pool(std::move(options));
    pin_process(plan_.control);
    return child.run(pool.client_environment(), [&](const std::string& request) {
      if (request == "begin" || request == "end") {
        if (!fault_rules_.empty()) faults.set({}, request == "begin" ? fault_rules_ : "");
        if (request == "begin") add_spares(pool, spares);
        return Report();
      }
      if (request != "mark")
        return Report().set("prefers_hot", prefers_first_server(pool, request));
      Report rates = Report().set("hot_server", hot.read()).set("second_server", second.read());
      std::vector<Report> spare_rates;
      std::ranges::transform(spares, std::back_inserter(spare_rates), &ServerMeter::read);
      if (!spares.empty()) rates.set("spare_servers", spare_rates);
      if (rebalance_) rates.merge(count_load_shifts(pool));
      stall_servers(pool, std::exchange(stall_, {}));
      return rates;
    });
  }

  // They are small, so that evening out the servers gives them next to nothing.
  void add_spares(cluster::LocalCluster& pool, const std::vector<ServerMeter>& meters) const {
    for (std::size_t i = 0; i < meters.size(); ++i) {
      pool.add_server(
          {load_.data_bytes, 1, {spare_cpus_[i % spare_cpus_.size()]}, {}, {meters[i].flag()}});
    }
    if (!meters.empty()) pool.wait_until_healthy();
  }

  static Report count_load_shifts(const cluster::LocalCluster& pool) {
    std::size_t swaps = 0;
    std::size_t moves = 0;
    std::ifstream log(pool.log_file(cluster::NodeKind::kCoordinator, 0));
    for (std::string line; std::getline(log, line);) {
      swaps += line.ends_with("is hot, so some reads go to other copies") ? 1 : 0;
      moves += line.ends_with("is hot, so some shards move off it") ? 1 : 0;
    }
    return Report().set("swaps", swaps).set("moves", moves);
  }

  static void stall_servers(cluster::LocalCluster& pool, Duration time) {
    if (time == Duration::zero()) return;
    for (const std::size_t server : {0, 1}) pool.pause(cluster::NodeKind::kServer, server);
    std::this_thread::sleep_for(time);
    for (const std::size_t server : {0, 1}) pool.resume(cluster::NodeKind::kServer, server);
  }

  Report beside_sockets() {
    const Report echo = on_sockets();
    Report report = on_farheap();
    const auto ratio = [&](const char* part, const char* name) {
      return number_in(report, part, name) / number_in(echo, part, name);
    };
    return report.set("echo", echo)
        .set("light_p99_to_echo", ratio("light_client", "p99_us"))
        .set("read_p99_to_echo", ratio("hot_server", "read_p99_us"));
  }

  Report on_sockets() {
    EchoServer server(workers_);
    ChildProcess child([&](Parent& parent) {
      return run_hot_load(load_, [&](unsigned number) { return server.open_client(number); },
                          {.mark = [&] { return parent.ask("mark"); }});
    });
    server.start(hot_cpus_);
    return child.run({}, [&](const std::string& /*request*/) {
      return Report().set("hot_server", server.mark());
    });
  }

  Report on_memcached() {
    const cluster::ReservedPort port;
    ChildProcess child([&](Parent& /*parent*/) {
      const auto server = transport::Endpoint::parse(port.address());
      return run_hot_load(load_, [&](unsigned /*number*/) { return open_memcached_client(server); },
                          {});
    });
    const cluster::ChildProcess server(
        {.command = {"memcached", "--listen=" + port.address(), "--user=root",
                     "--disable-evictions", fmt::format("--threads={}", workers_),
                     fmt::format("--conn-limit={}", (8 * load_.clients) + 2048),
                     fmt::format("--memory-limit={}", room_bytes() / kMiB)},
         .cpus = hot_cpus_});
    std::vector<std::jthread> spinners;
    if (plan_.servers != plan_.process) {
      for (const int cpu : hot_cpus_) spinners.emplace_back(keep_awake, cpu);
    }
    return child.run({});
  }

  HotLoad load_;
  bool has_large_clients_ = false;
  unsigned workers_ = 8;
  unsigned second_workers_ = 2;
  unsigned spares_ = 0;
  bool rebalance_ = false;
  unsigned shards_ = 64;
  unsigned reader_cores_ = 17;
  unsigned background_cores_ = 4;
  std::string fault_rules_;
  Duration stall_{};
  std::string store_ = "farheap";
  CpuPlan plan_;
  Cpus hot_cpus_;
  Cpus second_cpus_;
  Cpus spare_cpus_;
};

/// One server's share of the pool in docs/operating/sizing.md.
class ServerCores : public HotServer {
  void declare(Flags& flags) override {
    load_ = {
        .clients = 15, .requests_per_s = 1.5e6, .writes_per_read = 1.8, .data_bytes = 2 * kGiB};
    has_large_clients_ = true;
    workers_ = 4;
    reader_cores_ = 15;
    background_cores_ = 10;
    HotServer::declare(flags);
  }

  Report run() override {
    if (store_ != "farheap" || load_.moves != 0)
      throw InvalidArgument("--store and --moves are for hot-server");
    Report report = HotServer::run();
    // Clients may fall behind, or take some reads to the second copy.
    const double reads_per_s = load_.requests_per_s * load_.objects_per_request;
    const auto share = [&](const char* name, double offered) {
      return offered > 0 ? number_in(report, "hot_server", name) / offered : 1;
    };
    return report.set("busy_cores", number_in(report, "hot_server", "busy_cores"))
        .set("share_of_reads", share("reads_per_s", reads_per_s))
        .set("share_of_writes", share("writes_per_s", reads_per_s * load_.writes_per_read));
  }
};

const Registered<ServerCores> kServerCores("server-cores",
                                           "Counts the cores that a heavily used server needs");
const Registered<HotServer> kHotServer("hot-server", "Sends many clients' misses to one server");

}  // namespace
}  // namespace farheap::bench
