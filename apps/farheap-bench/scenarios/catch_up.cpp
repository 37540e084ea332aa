// `farheap-bench catch-up`: takes servers away under the main job, brings them back, and counts
// what the pool copies. It then reads everything back.
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "farheap/errors.hpp"
#include "job/loaded_job.hpp"

namespace farheap::bench {
namespace {

using cluster::LocalCluster;
using cluster::NodeKind;

enum class Absence : std::uint8_t { kPause, kCrash, kStop };

class Absences {
 public:
  Absences(LocalCluster& pool, Absence kind, Duration length)
      : pool_(pool), kind_(kind), length_(length), copied_before_(copied_once_still()) {}

  void take_away(const std::vector<std::size_t>& servers) {
    const auto [held, others_held] = sum("used_bytes", servers);
    held_bytes_ += held;
    if (kind_ != Absence::kPause) copied_by_ended_ += sum("repaired_bytes", servers).first;
    leave(servers);
    std::this_thread::sleep_for(length_);
    missed_bytes_ += sum("used_bytes", servers).second - others_held;
    const Instant returned = Clock::now();
    for (const std::size_t server : servers) {
      kind_ == Absence::kPause ? pool_.resume(NodeKind::kServer, server)
                               : pool_.restart(NodeKind::kServer, server);
    }
    pool_.wait_until_healthy(kPatience);
    longest_return_ = std::max<Duration>(longest_return_, Clock::now() - returned);
  }

  Report report() const {
    // Evening out would begin within this time, and its moves count too.
    std::this_thread::sleep_for(std::chrono::seconds(3));
    const double copied = copied_once_still() + copied_by_ended_ - copied_before_;
    return Report()
        .set("held_mb", held_bytes_ / 1e6)
        .set("taken_by_others_mb", missed_bytes_ / 1e6)
        .set("copied_mb", copied / 1e6)
        .set("copied_share", copied / held_bytes_)
        .set("longest_return_s", to_seconds(longest_return_));
  }

 private:
  static constexpr Duration kPatience = std::chrono::minutes(10);

  double copied_once_still() const {
    pool_.wait_until([](const auto& status) { return status.moving_shards == 0; }, kPatience);
    return sum("repaired_bytes", {}).second;
  }

  void leave(const std::vector<std::size_t>& servers) {
    for (const std::size_t server : servers) {
      if (kind_ == Absence::kPause) pool_.pause(NodeKind::kServer, server);
      if (kind_ == Absence::kCrash) pool_.kill(NodeKind::kServer, server);
      if (kind_ == Absence::kStop) pool_.ask_to_stop(NodeKind::kServer, server);
    }
    if (kind_ != Absence::kStop) return;
    const auto has_ended = [this](std::size_t server) {
      return pool_.exit_status(NodeKind::kServer, server).has_value();
    };
    pool_.wait_until([&](const auto&) { return std::ranges::all_of(servers, has_ended); },
                     kPatience);
  }

  /// Over these servers, and over the others.
  std::pair<double, double> sum(const char* field, const std::vector<std::size_t>& servers) const {
    std::pair<double, double> sums;
    const nlohmann::json status = nlohmann::json::parse(pool_.status().json);
    for (const nlohmann::json& server : status.at("servers")) {
      const bool is_named = std::ranges::any_of(servers, [&](std::size_t index) {
        return server.at("address") == pool_.address(NodeKind::kServer, index);
      });
      (is_named ? sums.first : sums.second) += server.at(field).get<double>();
    }
    return sums;
  }

  LocalCluster& pool_;
  Absence kind_;
  Duration length_;
  double copied_before_;  // By moves while the heap was loaded.
  double held_bytes_ = 0;
  double missed_bytes_ = 0;
  double copied_by_ended_ = 0;
  Duration longest_return_{};
};

class CatchUp : public Scenario {
  void declare(Flags& flags) override {
    rig_.declare(flags);
    flags.add("--absence", absence_,
              "'pause' or 'crash' of one server, or 'stop' of each rack in turn");
    flags.add("--away", away_, "How long each absence lasts");
    flags.add("--racks", racks_, "Failure domains, among which the servers are dealt");
    flags.add("--rate", rate_, "Accesses a second");
  }

  Absence kind() const {
    if (absence_ == "pause") return Absence::kPause;
    if (absence_ == "crash") return Absence::kCrash;
    if (absence_ == "stop") return Absence::kStop;
    throw InvalidArgument("--absence must be pause, crash or stop");
  }

  Report run() override {
    if (racks_ < 2 || racks_ > rig_.servers)
      throw InvalidArgument("--racks must be from 2 to the number of servers");
    return rig_.run({
        .measure = [&](Parent& parent) { return measure(parent); },
        .answer = [&, absence = kind()](LocalCluster& pool,
                                        const std::string&) { return take_turns(pool, absence); },
        .shape_pool = [&](cluster::ClusterOptions& pool) { deal_racks(pool); },
        .bookkeeping_bytes = Bookkeeping::bytes_for(rig_.data_bytes),
    });
  }

  void deal_racks(cluster::ClusterOptions& pool) const {
    for (std::size_t index = 0; index < rig_.servers; ++index) {
      cluster::ServerOptions& server = pool.uneven_servers.emplace_back(pool.server);
      server.cpus = {pool.server.cpus[index % pool.server.cpus.size()]};
      server.failure_domain = fmt::format("rack-{}", index % racks_);
    }
  }

  Report take_turns(LocalCluster& pool, Absence absence) const {
    Absences absences(pool, absence, away_);
    if (absence != Absence::kStop) absences.take_away({busiest_server(pool)});
    for (std::size_t rack = 0; absence == Absence::kStop && rack < racks_; ++rack) {
      std::vector<std::size_t> servers;
      for (std::size_t index = rack; index < rig_.servers; index += racks_)
        servers.push_back(index);
      absences.take_away(servers);
    }
    return absences.report();
  }

  Report measure(Parent& parent) const {
    LoadedJob loaded(rig_, {});
    Report report;
    RunPlan plan{.accesses_per_s = rate_, .length = {}, .patience = std::chrono::minutes(1)};
    plan.event = [&] {
      std::this_thread::sleep_for(std::chrono::seconds(2));
      report = parent.ask("take turns");
    };
    const RunResult result = loaded.job.run({}, plan);
    note(result.summary());
    loaded.store.flush();
    return Report().set("wrong", loaded.finish()).merge(report).merge(result.report(true));
  }

  Rig rig_;
  std::string absence_ = "pause";
  Duration away_ = std::chrono::seconds(2);
  unsigned racks_ = 4;
  double rate_ = 2e6;
};

const Registered<CatchUp> kCatchUp("catch-up", "Takes servers away, and counts what is copied");

}  // namespace
}  // namespace farheap::bench
