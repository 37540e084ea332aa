#include "faults/readership.hpp"

#include <fmt/format.h>

#include <csignal>
#include <fstream>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>
#include <utility>

#include "farheap/errors.hpp"
#include "faults/scenarios.hpp"
#include "transport/credentials.hpp"
#include "workload/published.hpp"

namespace farheap::chaos {

Readership::Readership(cluster::LocalCluster& pool, std::filesystem::path folder,
                       std::size_t readers, std::uint64_t seed, Report& report)
    : pool_(pool), folder_(std::move(folder)), seed_(seed), report_(report) {
  if (readers == 0) return;
  const std::ofstream made(readers_record_in(folder_));
  start(members_.emplace_back(Member{"publisher"}));
  if (!await_progress()) return;
  for (std::size_t i = 0; i < readers; ++i) start(members_.emplace_back(Member{"reader"}));
}

void Readership::start(Member& member) {
  member.name = fmt::format("client-{}-{}", member.role, ++starts_);
  const transport::Identity holder{"default", /*only_reads=*/member.role == "reader"};
  member.process = std::make_unique<cluster::ChildProcess>(cluster::ChildOptions{
      .command = {std::filesystem::read_symlink("/proc/self/exe"), member.role,
                  "--folder=" + folder_.string(), "--name=" + member.name,
                  fmt::format("--seed={}", Dice(seed_, starts_).below(UINT32_MAX))},
      .environment = {"FARHEAP_POOL=" + pool_.pool(),
                      "FARHEAP_KEY_FILE=" + pool_.tenant_key_file(holder.key_name()),
                      "FARHEAP_NAME=" + member.name},
      .log_file = folder_ / "readers.log"});
}

void Readership::fault(Dice& dice) {
  if (members_.empty() || dice.one_in(2)) return;
  Member& member = members_[dice.below(members_.size())];
  if (member.process->poll()) return;  // `settle` reports it.
  const bool kills = dice.one_in(2);
  fmt::print(stderr, "  ({} {})\n", kills ? "kill" : "pause", member.name);
  if (!kills) return member.process->pause();
  member.process->kill();
  start(member);
}

bool Readership::settle() {
  for (const Member& member : members_) {
    if (!member.process->poll()) member.process->signal(SIGCONT);
  }
  return members_.empty() || await_progress();
}

bool Readership::await_progress() {
  std::set<std::pair<std::string, std::string>> awaited;
  for (const Member& member : members_) {
    if (member.role == "publisher") {
      awaited.emplace(member.name, "published");
    } else {
      awaited.insert({{member.name, "opened"}, {member.name, "read"}});
    }
  }
  std::ifstream record(readers_record_in(folder_), std::ios::ate);
  for (const Instant deadline = Clock::now() + kRecoveryLimit; Clock::now() < deadline;
       std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
    record.clear();
    for (std::string name, verb, rest; record >> name >> verb && std::getline(record, rest);)
      awaited.erase({name, verb});
    for (const Member& member : members_) {
      const std::optional<int> status = member.process->poll();
      if (!status) continue;
      // Otherwise the record says why.
      if (status != 0)
        report_.add(Violation::kCrash,
                    fmt::format("{} ended with status {}", member.name, *status));
      return false;
    }
    if (awaited.empty()) return true;
  }
  report_.add(Violation::kHang, fmt::format("{} has not {} since every fault ended",
                                            awaited.begin()->first, awaited.begin()->second));
  return false;
}

void Readership::finish() {
  if (members_.empty()) return;
  members_.clear();
  for (const nlohmann::json& heap : nlohmann::json::parse(pool_.call("heap.list", "{}"))) {
    if (!heap.at("name").get<std::string>().starts_with(kPublishedTable)) continue;
    try {
      pool_.call("heap.remove", nlohmann::json{{"id", heap.at("id")}, {"force", true}}.dump());
    } catch (const NotFound&) {  // NOLINT(bugprone-empty-catch): it was old, and had no readers.
    }
  }
}

}  // namespace farheap::chaos
