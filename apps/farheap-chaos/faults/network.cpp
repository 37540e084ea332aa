#include "faults/network.hpp"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fnmatch.h>

#include <algorithm>
#include <fstream>

#include "base/units.hpp"
#include "cluster/launch_plan.hpp"
#include "farheap/errors.hpp"

namespace farheap::chaos {
namespace {

using cluster::NodeKind;

/// Five times as long as a process takes to read new rules.
constexpr auto kTimeToTakeEffect = std::chrono::milliseconds(100);

bool matches(const std::string& pattern, const std::string& name) {
  return ::fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

}  // namespace

Network::Network(std::filesystem::path rules_file)
    : rules_file_(std::move(rules_file)),
      relay_([this](const std::string& from, const std::string& to) { return blocked(from, to); }) {
}

void Network::connect(cluster::Launch& launch) {
  launch.environment.push_back("FARHEAP_FAULTS=" + rules_file_.string());
  for (std::string& argument : launch.command)
    reroute(argument, cluster::node_name(launch.kind, launch.index));
}

void Network::block(const std::string& from, const std::string& to) { add({{from, to, "block"}}); }

void Network::partition(const std::string& one, const std::string& other) {
  add({{one, other, "block"}, {other, one, "block"}});
}

void Network::impair(const std::string& name, const std::string& effects) {
  add({{name, "*", effects}});
  if (name != "*") add({{"*", name, effects}});
}

void Network::delay(const std::string& from, const std::string& to, Duration time) {
  add({{from, to, "delay=" + format_duration(time)}});
}

void Network::heal() {
  if (!rules_.empty()) publish({});
}

void Network::add(std::initializer_list<Rule> rules) {
  std::vector<Rule> all = rules_;
  all.insert(all.end(), rules);
  publish(std::move(all));
}

void Network::publish(std::vector<Rule> rules) {
  const std::string draft = rules_file_.string() + ".new";
  std::ofstream file(draft);
  for (const Rule& rule : rules)
    file << fmt::format("from={} to={} {}\n", rule.from, rule.to, rule.effects);
  if (!file.flush()) throw Error("cannot write " + draft);
  std::filesystem::rename(draft, rules_file_);
  {
    const std::scoped_lock lock(mutex_);
    rules_ = std::move(rules);
  }
  std::this_thread::sleep_for(kTimeToTakeEffect);
}

bool Network::blocked(const std::string& from, const std::string& to) {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(rules_, [&](const Rule& rule) {
    return rule.effects == "block" && matches(rule.from, from) && matches(rule.to, to);
  });
}

std::string Network::relayed(const std::string& url, const std::string& to,
                             const std::string& from) {
  std::string& stand_in = relayed_urls_[{url, from}];
  if (!stand_in.empty()) return stand_in;
  const std::size_t port_at = url.rfind(':') + 1;
  const std::uint16_t port =
      relay_.add_route(static_cast<std::uint16_t>(std::stoul(url.substr(port_at))), to,
                       [this, from](std::string_view request) {
                         return from.empty() ? peer_that_sent(request) : from;
                       });
  stand_in = url.substr(0, port_at) + std::to_string(port);
  const std::scoped_lock lock(mutex_);
  if (from.empty()) peers_[stand_in] = to;
  return stand_in;
}

// Raft's requests carry the sender's advertised URL.
std::string Network::peer_that_sent(std::string_view request) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [url, name] : peers_) {
    if (request.find(": " + url + "\r") != std::string_view::npos) return name;
  }
  return "etcd-unknown";
}

void Network::reroute(std::string& argument, const std::string& name) {
  const std::pair<std::string, std::string> flag =
      absl::StrSplit(argument, absl::MaxSplits('=', 1));
  std::vector<std::string> items = absl::StrSplit(flag.second, ',');
  for (std::size_t i = 0; i < items.size(); ++i) {
    const std::string member = cluster::node_name(NodeKind::kEtcd, i);
    if (flag.first == "--etcd") {
      items[i] = relayed(items[i], member, name);
    } else if (flag.first == "--initial-advertise-peer-urls") {
      items[i] = relayed(items[i], name, "");
    } else if (flag.first == "--initial-cluster") {
      items[i] = member + "=" + relayed(items[i].substr(member.size() + 1), member, "");
    } else {
      return;
    }
  }
  argument = flag.first + "=" + absl::StrJoin(items, ",");
}

}  // namespace farheap::chaos
