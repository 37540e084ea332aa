// `farheap-bench big-heap`: the life of one very large heap. It is loaded, serves the main job's
// traffic, loses a server, loses its process, and is reopened and checked.
//
// With --pool, the servers are someone else's to destroy, and --check is a command of its own.
#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "cluster/operator_client.hpp"
#include "farheap/errors.hpp"
#include "harness/histogram.hpp"
#include "harness/rig.hpp"
#include "scenarios/big_heap/steps.hpp"
#include "transport/pool_keys.hpp"

namespace farheap::bench::big_heap {
namespace {

using StatusCall = std::function<std::string()>;

// Calls `cause`, and times the repair from the moment that the leader misses a server.
Report time_a_repair(const StatusCall& call, const std::function<void()>& cause) {
  const auto await = [&](const auto& test) {
    for (;; std::this_thread::sleep_for(std::chrono::milliseconds(50))) {
      nlohmann::json status = nlohmann::json::parse(call());
      if (status.at("lost_shards") != 0) throw DataLost("the pool has lost shards");
      if (test(status)) return status;
    }
  };
  const nlohmann::json before = await([](const auto& now) -> bool { return now.at("healthy"); });
  cause();
  const nlohmann::json after =
      await([&](const auto& now) { return now.at("servers_up") < before.at("servers_up"); });
  const Instant missed = Clock::now();
  await([](const auto& now) -> bool { return now.at("healthy"); });
  return Report()
      .set("degraded_shards", after.at("degraded_shards").get<std::uint64_t>())
      .set("repair_s", to_seconds(Clock::now() - missed));
}

class BigHeap : public Scenario {
  void declare(Flags& flags) override {
    flags.add("--objects", objects_, "Keys in the heap");
    flags.add_bytes("--value", value_bytes_, "The mean size of a value");
    flags.add_bytes("--cap", rig_.cap_bytes, "The process's memory limit, without the ledger");
    flags.add("--rate", plan_.rate, "Accesses a second");
    flags.add("--length", plan_.length, "Of the run flat out, and of the steady one");
    flags.add("--cores", rig_.cores, "Cores for the measured process");
    flags.add("--threads", plan_.crew.threads, "Query threads; 0 is one for each free core");
    flags.add("--servers", rig_.servers, "Memory servers, if it starts its own pool");
    flags.add("--pool", pool_, "The coordinators of a running pool. Needs FARHEAP_KEY_FILE.");
    flags.add("--secret-file", secret_file_, "With --pool: its secret, to watch the repair");
    flags.add("--ledger", ledger_path_, "With --pool: the checker's file, best on a tmpfs");
    flags.add("--check", check_, "With --pool: reopens and checks the heap of an earlier run");
  }

  Report run() override {
    if (pool_.empty()) {
      if (check_) throw InvalidArgument("--check needs --pool");
      return on_own_pool();
    }
    if (ledger_path_.empty()) throw InvalidArgument("--pool needs --ledger");
    if (check_) return check_on_named_pool();
    if (secret_file_.empty()) throw InvalidArgument("--pool needs --secret-file");
    return serve_on_named_pool();
  }

  Report on_own_pool() {
    if (rig_.servers < 4) throw InvalidArgument("two servers die, so --servers must be at least 4");
    const Ledger ledger = Ledger::create({}, objects_, value_bytes_);
    constexpr std::uint64_t kOverheadBytes = 64;
    rig_.data_bytes = objects_ * (value_bytes_ + kOverheadBytes);
    return rig_.run({
        .measure =
            [&](Parent& parent) {
              serve_until_killed(plan_, ledger,
                                 {.lose_a_server = [&] { return parent.ask(kLose); },
                                  .crash = [&](const Report& last) { Rig::crash(parent, last); }});
              return Report();
            },
        .answer =
            [](cluster::LocalCluster& pool, const std::string& /*request*/) {
              // The rig does not count a signalled server, and kills another with the process.
              return time_a_repair([&] { return pool.status().json; },
                                   [&] { signal_server(pool, busiest_server(pool), SIGKILL); });
            },
        .check_after_crash = [&] { return reopen_and_check(plan_, ledger); },
    });
  }

  Report serve_on_named_pool() const {
    const cluster::OperatorClient client(pool_, transport::PoolKeys::load(secret_file_).in_use());
    const Ledger ledger = Ledger::create(ledger_path_, objects_, value_bytes_);
    const MemoryCap cap(rig_.cap_bytes);
    ChildProcess child(capped(cap, [&](Parent& parent) {
      serve_until_killed(plan_, ledger,
                         {.lose_a_server = [&] { return parent.ask(kLose); },
                          .crash = [&](const Report& last) { parent.ask(last.json()); }});
      return Report();
    }));
    return child.run({"FARHEAP_POOL=" + pool_}, [&](const std::string& request) {
      if (request == kLose) {
        return time_a_repair([&] { return client.call("status", "{}", std::chrono::minutes(1)); },
                             [] { note("Destroy one of the heap's servers now."); });
      }
      Report last = Report::parse(request).merge(cap.report(child.pid()));
      child.kill();
      note("The process has been killed. Run --check next.");
      return last;
    });
  }

  Report check_on_named_pool() const {
    const Ledger ledger = Ledger::open(ledger_path_);
    const MemoryCap cap(rig_.cap_bytes);
    ChildProcess child(capped(cap, [&](Parent& /*parent*/) {
      return reopen_and_check(plan_, ledger).merge(cap.report());
    }));
    return child.run({"FARHEAP_POOL=" + pool_});
  }

  static ChildProcess::Body capped(const MemoryCap& cap, ChildProcess::Body body) {
    return [&cap, body = std::move(body)](Parent& parent) {
      cap.enter();
      return body(parent);
    };
  }

  static constexpr const char* kLose = "lose a server";

  Rig rig_;
  Plan plan_;
  std::uint64_t objects_ = 50'000'000;
  std::uint64_t value_bytes_ = 64;
  std::string pool_;
  std::string secret_file_;
  std::string ledger_path_;
  bool check_ = false;
};

const Registered<BigHeap> kBigHeap("big-heap",
                                   "Takes one very large heap through a failure and a crash");

}  // namespace
}  // namespace farheap::bench::big_heap
