// `farheap status`: whether everything is on two copies, how full the pool is, which server is
// hot, and how long repair will take.
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <set>
#include <thread>

#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "operator_session.hpp"

namespace farheap::cli {
namespace {

std::string health_of(const Json& status) {
  if (status["lost_shards"] > 0) {
    return fmt::format("DATA LOST: {} shards have no complete copy",
                       text_of(status["lost_shards"]));
  }
  // This comes first, since no server that has loaded a disk is up until the wait ends.
  if (const Json reason = status.value("standstill", Json()); !reason.is_null()) {
    return "WAITING: " + text_of(reason);
  }
  if (const int frozen = status.value("frozen_heaps", 0); frozen > 0) {
    const int for_owners = status.value("frozen_for_owners", 0);
    if (for_owners == frozen) {
      return fmt::format(
          "FROZEN: {} heaps wait for owners that `pool recover` did not hear, and are not "
          "repaired; resume those programs, or run `farheap heap release` for any that has ended",
          frozen);
    }
    return fmt::format(
        "FROZEN: {} heaps wait for servers that `pool recover` did not hear, and are not repaired; "
        "if those cannot return, run `farheap heap accept-loss` and clone what is left",
        frozen - for_owners);
  }
  if (status["servers_up"] < 2) return "DEGRADED: nothing can be saved with fewer than two servers";
  if (const int offline = status.value("offline_shards", 0); offline > 0) {
    return fmt::format(
        "UNAVAILABLE: {} shards wait for servers to return with their disks; `farheap server "
        "forget ID` gives one up. If `farheap heap show` calls a copy missing, restart its server "
        "once its disk can be read, or give it up with `farheap heap accept-loss`",
        offline);
  }
  if (const int unchecked = status.value("unchecked_shards", 0); unchecked > 0) {
    return fmt::format(
        "UNAVAILABLE: {} shards wait for a restarted copy to be compared with another; if that one "
        "is gone, run `farheap heap accept-loss`",
        unchecked);
  }
  if (status["degraded_shards"] > 0) {
    return fmt::format("DEGRADED: {} shards have fewer than two usable copies",
                       text_of(status["degraded_shards"]));
  }
  if (const int disputed = status.value("disputed_heaps", 0); disputed > 0)
    return fmt::format("DISPUTED: {} heaps do not open, and are not repaired", disputed);
  if (const int together = status.value("shards_in_one_domain", 0); together > 0) {
    return fmt::format(
        "DEGRADED: {} shards have both copies in one failure domain, until another has room",
        together);
  }
  for (const Json& server : status["servers"]) {
    for (const auto& [field, lost] : {std::pair("no_datagram_heaps", "UDP datagrams"),
                                      std::pair("small_datagram_heaps", "large UDP datagrams")}) {
      if (server.value(field, 0) == 0) continue;
      return fmt::format("SLOW: {} are lost between {} and the owners of {} heaps", lost,
                         text_of(server["address"]), text_of(server[field]));
    }
  }
  if (!status.value("sealed_heaps", Json::array()).empty())
    return "SEALED HEAPS: all is on two copies, but the heaps named below do not open";
  return "healthy: everything is on two copies";
}

std::string space_of(const Json& status) {
  const std::uint64_t usable =
      status["capacity_bytes"].get<std::uint64_t>() - status["headroom_bytes"].get<std::uint64_t>();
  return fmt::format("{} of {} used ({}), {} more prepaid, {} kept for repair",
                     size_of(status["used_bytes"]), format_bytes(usable),
                     percent_of(status["used_bytes"], static_cast<double>(usable)),
                     size_of(status["credit_bytes"]), size_of(status["headroom_bytes"]));
}

std::string repair_of(const Json& status) {
  if (status["degraded_shards"] == 0 && status["moving_shards"] == 0) return "none needed";
  const Json& seconds = status["transfer_seconds_left"];
  return fmt::format(
      "{} shards to repair, {} moving, {} to copy, {}", text_of(status["degraded_shards"]),
      text_of(status["moving_shards"]), size_of(status["transfer_bytes_left"]),
      seconds.is_null()
          ? "no estimate yet"
          : "about " + format_duration(std::chrono::seconds(seconds.get<int>())) + " left");
}

double operations_per_s(const Json& server) {
  return server["reads_per_s"].get<double>() + server["writes_per_s"].get<double>();
}

std::string hottest_of(const Json& servers) {
  const auto hottest = std::ranges::max_element(servers, {}, operations_per_s);
  if (hottest == servers.end() || operations_per_s(*hottest) == 0) return "none: the pool is idle";
  return fmt::format("{}, with {:.0f} objects a second, {}% busy", text_of((*hottest)["address"]),
                     operations_per_s(*hottest), text_of((*hottest)["busy_percent"]));
}

bool has_disk(const Json& server) { return server.value("disk", false); }

std::string heaps_of(const Json& status) {
  if (std::ranges::none_of(status["servers"], has_disk)) return text_of(status["heaps"]);
  if (status["heaps_on_disk"] == status["heaps"])
    return text_of(status["heaps"]) + ", all wholly on disk";
  return fmt::format("{}, of which {} wholly on disk; `farheap heap list` says which",
                     text_of(status["heaps"]), text_of(status["heaps_on_disk"]));
}

/// Empty if no server has flash.
std::string describe_flash(const Json& status) {
  Table table{{"SERVER", "IN MEMORY", "OF", "ON FLASH", "SLOW OBJECTS", "FLASH READS", "WRITTEN"}};
  for (const Json& server : status["servers"]) {
    const Json flash = server.value("flash", Json());
    if (flash.is_null()) continue;
    table.push_back({text_of(server["address"]), size_of(flash["memory_used_bytes"]),
                     size_of(flash["memory_bytes"]), size_of(flash["spilled_bytes"]),
                     text_of(flash["preferred_objects"]), text_of(flash["reads"]),
                     size_of(flash["written_bytes"])});
  }
  return table.size() == 1 ? "" : '\n' + format_table(table);
}

std::string describe(const Json& status) {
  Table servers{
      {"SERVER", "ID", "STATE", "DOMAIN", "USED", "FULL", "SHARDS", "READS/S", "WRITES/S", "BUSY"}};
  for (const Json& server : status["servers"]) {
    servers.push_back(
        {text_of(server["address"]), text_of(server["id"]),
         text_of(server["state"]) + (server["draining"] == true ? ", draining" : "") +
             (server.value(Json::json_pointer("/flash/has_failed"), false) ? ", flash failed"
                                                                           : "") +
             (server.value("awaited", false) ? ", awaited" : "") +
             (server.value("avoided", false) ? ", avoided" : ""),
         text_of(server["failure_domain"]), size_of(server["used_bytes"]),
         percent_of(server["used_bytes"], server["capacity_bytes"]), text_of(server["shards"]),
         text_of(server["reads_per_s"]), text_of(server["writes_per_s"]),
         text_of(server["busy_percent"]) + "%"});
  }
  if (std::ranges::any_of(status["servers"], has_disk)) {
    auto row = servers.begin();
    row->emplace_back("DISK");
    for (const Json& server : status["servers"])
      (++row)->emplace_back(has_disk(server) ? "yes" : "no");
  }
  Table summary{{"Health", health_of(status)}, {"Space", space_of(status)},
                {"Repair", repair_of(status)}, {"Hottest", hottest_of(status["servers"])},
                {"Heaps", heaps_of(status)},   {"Leader", text_of(status["leader"])}};
  if (status.value("domain_at_risk", false)) {
    summary.push_back(
        {"At risk",
         "saving would stop without the largest failure domain; add servers to the others"});
  }
  if (const int disputed = status.value("disputed_heaps", 0); disputed > 0) {
    summary.push_back(
        {"Disputed", fmt::format("{} heaps do not open until `farheap heap adopt` or `farheap heap "
                                 "remove`; `farheap heap list` names them",
                                 disputed)});
  }
  for (const Json& heap : status.value("sealed_heaps", Json::array())) {
    summary.push_back({"Sealed", fmt::format("heap {} of tenant {} never opens again; `farheap "
                                             "heap clone` gives what is left of it",
                                             text_of(heap["name"]), text_of(heap["tenant"]))});
  }
  for (const Json& line : status.value("refused", Json::array())) {
    summary.push_back({"Refused", text_of(line)});
  }
  return format_table(summary) + '\n' + format_table(servers) + describe_flash(status);
}

/// Empty while the pool is idle.
std::string describe_load(const Json& status) {
  constexpr std::size_t kMostHeapsShown = 8;
  Table table{{"TENANT", "HEAP", "READS/S", "WRITES/S", "PAGES/S"}};
  const auto add = [&](const Json& tenant, const std::string& heap, const Json& load) {
    table.push_back({text_of(tenant), heap, text_of(load["reads_per_s"]),
                     text_of(load["writes_per_s"]), text_of(load["pages_per_s"])});
  };
  std::set<Json> tenants;
  for (const Json& heap : status.value("busiest_heaps", Json::array())) {
    if (table.size() <= kMostHeapsShown) add(heap["tenant"], text_of(heap["name"]), heap);
    if (tenants.size() < kMostHeapsShown) tenants.insert(heap["tenant"]);
  }
  for (const Json& tenant : status.value("tenants", Json::array())) {
    if (tenants.contains(tenant["name"])) add(tenant["name"], "(all)", tenant);
  }
  return tenants.empty() ? "" : '\n' + format_table(table);
}

int show_once(const Access& access, const char* lead_in) {
  const Json status = call(access, "status");
  if (!printed_as_json(access, status))
    fmt::print("{}{}{}", lead_in, describe(status), describe_load(status));
  if (status["lost_shards"] > 0) return kExitDamaged;
  return status["healthy"] == true ? kExitOk : kExitDegraded;
}

}  // namespace

int show_status(const Access& access, bool watch) {
  if (!watch) return show_once(access, "");
  const char* lead_in = isatty(STDOUT_FILENO) == 1 ? "\x1b[H\x1b[2J" : "\n";
  for (; std::fflush(stdout) == 0; std::this_thread::sleep_for(std::chrono::seconds(1))) {
    try {
      show_once(access, lead_in);
    } catch (const Unavailable& error) {
      if (!printed_as_json(access, {{"healthy", false}, {"error", error.what()}})) {
        fmt::print("{}{}\n", lead_in, error.what());
      }
    }
  }
  return kExitFailed;
}

}  // namespace farheap::cli
