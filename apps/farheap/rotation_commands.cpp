// The commands that rotate keys. Each step changes the operator's secret file, once every node has
// shown that it has the step before.
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <thread>

#include "farheap/errors.hpp"
#include "operator_session.hpp"
#include "transport/connection.hpp"
#include "transport/keyring.hpp"

namespace farheap::cli {
namespace {

using transport::KeyReport;
using transport::KeyUser;
using transport::PoolKeys;

/// Peers are back on one node before the next one cuts them off.
constexpr auto kPauseBetweenCuts = std::chrono::milliseconds(500);
/// Longer than any running peer waits to dial again, so that each heap of a process shows its key.
constexpr auto kTimeToReturn = std::chrono::seconds(2);
constexpr auto kPauseBetweenLooks = std::chrono::milliseconds(50);

struct KeyedNode {
  std::string kind;
  std::string address;
  KeyReport report;
  bool is_silent = false;
};
using KeyedNodes = std::vector<KeyedNode>;

KeyedNodes find_nodes(const Access& access) {
  KeyedNodes nodes;
  for (const auto& address : transport::Address::parse_list(find_pool(access))) {
    nodes.push_back({"coordinator", address.text()});
  }
  const Json status = call(access, "status");
  std::set<std::string> servers;
  for (const Json& server : status["servers"]) {
    if (server["state"] != "gone") servers.insert(server["address"].get<std::string>());
  }
  for (const std::string& address : servers) nodes.push_back({"server", address});
  return nodes;
}

void note_no_answer(KeyedNode& node, const transport::CloseReason& reason) {
  using Kind = transport::CloseReason::Kind;
  if (reason.kind == Kind::kWrongVersion) {
    node.report.error = "its release cannot rotate keys: upgrade it";
  } else if (reason.kind == Kind::kWrongKey) {
    node.report.error = "it refuses your secret: restart it with your file";
  } else {
    node.report.error = reason.message;
    node.is_silent = true;
  }
}

void ask_nodes(const Access& access, std::span<KeyedNode> nodes, const std::string& request) {
  transport::EventLoop loop;
  std::map<KeyedNode*, std::unique_ptr<transport::Connection>> waiting;
  for (KeyedNode& node : nodes) {
    node.report = {};
    node.is_silent = false;
    const auto answered = [&waiting, &node](std::string_view frame) {
      node.report = KeyReport::parse(frame);
      waiting.erase(&node);
    };
    const auto closed = [&waiting, &node](const transport::CloseReason& reason) {
      note_no_answer(node, reason);
      waiting.erase(&node);
    };
    waiting[&node] = transport::Connection::connect(
        loop, transport::Address(node.address), load_secret(access),
        {.on_frame = answered, .on_close = closed}, {.asks_about_keys = true});
    waiting[&node]->send(request);
  }
  const Instant deadline = Clock::now() + access.timeout;
  for (Instant now = Clock::now(); !waiting.empty() && now < deadline; now = Clock::now()) {
    loop.run_once(deadline - now);
  }
  for (const auto& [node, connection] : waiting) {
    note_no_answer(*node, {transport::CloseReason::Kind::kTimedOut, "it does not answer"});
  }
}

/// Throws unless every node then runs with the operator's file, and would restart with it.
void reload_nodes(const Access& access, KeyedNodes& nodes, const RotationOptions& options) {
  const PoolKeys& keys = load_keys(access);
  ask_nodes(access, nodes, "reload " + keys.fingerprint());
  std::string troubles;
  for (const KeyedNode& node : nodes) {
    if (node.report.error.empty()) continue;
    const auto line = fmt::format("{} {}: {}", node.kind, node.address, node.report.error);
    if (node.is_silent && options.skips_silent) {
      fmt::print(stderr, "Skipped {}\n", line);
    } else {
      troubles += "\n  " + line + (node.is_silent ? " (--skip-silent goes on without it)" : "");
    }
  }
  if (troubles.empty()) return;
  throw Error(
      fmt::format("not every node has your secret file, at step {}:{}", keys.step(), troubles));
}

/// Throws if a server is linked to a coordinator that is behind, which the operator did not list.
void require_current_coordinators(const Access& access, KeyedNodes nodes,
                                  const RotationOptions& options) {
  if (options.skips_silent && std::ranges::any_of(nodes, [](const KeyedNode& node) {
        return node.is_silent && node.kind == "coordinator";
      })) {
    return;
  }
  const auto has_no_complaint = [](const KeyedNode& node) {
    return node.is_silent || node.report.error.empty() ||
           node.report.error == KeyReport::kUnknownRequest;
  };
  std::erase_if(nodes, [](const KeyedNode& node) { return node.is_silent; });
  // One that has just reloaded takes a moment to tell the servers.
  for (const Instant deadline = Clock::now() + access.timeout;;) {
    ask_nodes(access, nodes, "coordinators");
    std::erase_if(nodes, has_no_complaint);
    if (nodes.empty()) return;
    if (Clock::now() >= deadline) break;
    std::this_thread::sleep_for(kPauseBetweenLooks);
  }
  throw Error(
      fmt::format("not every node has your secret file, at step {}:\n  server {}: {}\n"
                  "Copy the file there, and name every coordinator in FARHEAP_POOL.",
                  load_keys(access).step(), nodes.front().address, nodes.front().report.error));
}

/// Every node, once each runs with the operator's file.
KeyedNodes reload_pool(const Access& access, const RotationOptions& options) {
  KeyedNodes nodes = find_nodes(access);
  reload_nodes(access, nodes, options);
  require_current_coordinators(access, nodes, options);
  return nodes;
}

/// Its tenant, host and name.
std::array<std::string, 3> process_of(const KeyUser& user) {
  return {user.tenant, user.address.substr(0, user.address.rfind(':')), user.name};
}

/// One entry for each key, host and process name.
Json users_where(const KeyedNodes& nodes, const std::function<bool(const KeyUser&)>& is_wanted) {
  std::map<std::array<std::string, 3>, std::size_t> connections;
  for (const KeyedNode& node : nodes) {
    for (const KeyUser& user : node.report.users) {
      if (is_wanted(user)) ++connections[process_of(user)];
    }
  }
  Json users = Json::array();
  for (const auto& [who, count] : connections) {
    users.push_back({{"tenant", who[0].empty() ? Json() : Json(who[0])},
                     {"host", who[1]},
                     {"process", who[2]},
                     {"connections", count}});
  }
  return users;
}

std::string table_of_users(const Json& users) {
  Table table{{"TENANT", "HOST", "PROCESS", "CONNECTIONS"}};
  for (const Json& user : users) {
    table.push_back({text_of(user["tenant"]), text_of(user["host"]), text_of(user["process"]),
                     text_of(user["connections"])});
  }
  return format_table(table);
}

/// Those who used a key that `next` refuses `before`, and have not shown yet which key they hold.
Json users_not_back(const KeyedNodes& before, const KeyedNodes& now, const PoolKeys& next) {
  std::set<std::array<std::string, 3>> cut;
  for (const KeyedNode& node : before) {
    for (const KeyUser& user : node.report.users) {
      if (!next.accepts(user.tenant, user.key)) cut.insert({node.address, user.address, user.key});
    }
  }
  std::set<std::array<std::string, 3>> connected;
  std::set<std::array<std::string, 3>> yet_to_be_cut;
  for (const KeyedNode& node : now) {
    for (const KeyUser& user : node.report.users) {
      const bool lingers = cut.contains({node.address, user.address, user.key});
      (lingers ? yet_to_be_cut : connected).insert(process_of(user));
    }
  }
  return users_where(before, [&](const KeyUser& user) {
    return !next.accepts(user.tenant, user.key) &&
           (yet_to_be_cut.contains(process_of(user)) || !connected.contains(process_of(user)));
  });
}

/// Makes those whom `next` would shut out connect again, and throws unless all come with a new key.
void move_users_on(const Access& access, KeyedNodes& nodes, const PoolKeys& next,
                   const RotationOptions& options) {
  const auto is_shut_out = [&](const KeyUser& user) {
    return !next.accepts(user.tenant, user.key);
  };
  if (users_where(nodes, is_shut_out).empty()) return;
  const KeyedNodes before = nodes;
  for (KeyedNode& node : nodes) {
    std::set<std::string> old_keys;
    for (const KeyUser& user : node.report.users) {
      if (is_shut_out(user)) old_keys.insert(user.key);
    }
    for (const std::string& key : old_keys) ask_nodes(access, {&node, 1}, "cut " + key);
    if (!old_keys.empty()) std::this_thread::sleep_for(kPauseBetweenCuts);
  }
  std::this_thread::sleep_for(kTimeToReturn);
  reload_nodes(access, nodes, options);
  const Instant deadline = Clock::now() + access.timeout;
  while (!users_not_back(before, nodes, next).empty() && Clock::now() < deadline) {
    std::this_thread::sleep_for(kPauseBetweenCuts);
    reload_nodes(access, nodes, options);
  }
  if (const Json users = users_where(nodes, is_shut_out); !users.empty()) {
    throw Error("the old key is still in use, so it stays:\n" + table_of_users(users) +
                "Replace their key files, and restart programs of 0.4. --force shuts them out.");
  }
  if (const Json users = users_not_back(before, nodes, next); !users.empty()) {
    throw Error("these used the old key and have not connected again, so it stays:\n" +
                table_of_users(users) + "If they have ended, run this command again.");
  }
}

int take_step(const Access& access, const RotationOptions& options, const PoolKeys& next,
              const std::string& effect) {
  KeyedNodes nodes = reload_pool(access, options);
  if (!options.force) move_users_on(access, nodes, next, options);
  const std::filesystem::path file = find_secret_file(access);
  if (std::filesystem::is_regular_file(file) &&
      PoolKeys::load(file).fingerprint() != load_keys(access).fingerprint()) {
    throw Error(file.string() + " was changed while this command ran");
  }
  next.replace(file);
  if (printed_as_json(access, {{"step", next.step()}})) return kExitOk;
  fmt::print("{} is at step {}. Copy it to every node, and run `farheap key reload`.\nThen {}.\n",
             file.string(), next.step(), effect);
  return kExitOk;
}

std::string key_name_in(const RotationOptions& options) {
  return transport::Identity{options.tenant, options.only_reads}.key_name();
}

std::string state_of_keys(const KeyedNode& node, const PoolKeys& keys) {
  if (!node.report.error.empty()) return node.report.error;
  if (node.report.fingerprint == keys.fingerprint()) return "current";
  return fmt::format("has another file, at step {}", node.report.step);
}

}  // namespace

int rotate_key(const Access& access, const RotationOptions& options) {
  return take_step(access, options, load_keys(access).rotated(key_name_in(options)),
                   "old and new both work, and `farheap tenant key` writes new keys");
}

int switch_secret(const Access& access, const RotationOptions& options) {
  return take_step(access, options, load_keys(access).switched(),
                   "nodes connect with the new secret");
}

int retire_key(const Access& access, const RotationOptions& options) {
  return take_step(access, options, load_keys(access).retired(key_name_in(options)),
                   "the old key is refused");
}

int reload_keys(const Access& access, const RotationOptions& options) {
  const KeyedNodes nodes = reload_pool(access, options);
  const auto count = std::ranges::count(nodes, false, &KeyedNode::is_silent);
  const std::uint64_t step = load_keys(access).step();
  if (printed_as_json(access, {{"step", step}, {"nodes", count}})) return kExitOk;
  fmt::print("{} nodes are at step {}.\n", count, step);
  return kExitOk;
}

int show_keys(const Access& access) {
  const PoolKeys& keys = load_keys(access);
  KeyedNodes nodes = find_nodes(access);
  ask_nodes(access, nodes, "list");
  const Json users = users_where(nodes, [&](const KeyUser& user) {
    return user.key != keys.accepted(user.tenant).front().fingerprint();
  });
  Json answer{{"step", keys.step()}, {"rotating", Json::array()}, {"old_key_users", users}};
  std::string text = fmt::format("Your secret file is at step {}.\n", keys.step());
  for (const std::string& tenant : keys.rotating()) {
    answer["rotating"].push_back(tenant.empty() ? Json() : Json(tenant));
    text += fmt::format("Being rotated: {}\n", transport::name_of_key(tenant));
  }
  Table table{{"NODE", "ADDRESS", "KEYS"}};
  for (const KeyedNode& node : nodes) {
    const std::string state = text_of(state_of_keys(node, keys));
    answer["nodes"].push_back({{"kind", node.kind}, {"address", node.address}, {"keys", state}});
    table.push_back({node.kind, node.address, state});
  }
  if (printed_as_json(access, answer)) return kExitOk;
  fmt::print("{}\n{}\n{}", text, format_table(table),
             users.empty() ? "No node reports a connection with an old key.\n"
                           : "Connected with an old key:\n" + table_of_users(users));
  return kExitOk;
}

}  // namespace farheap::cli
