// The commands that change servers, keys and tenants.
#include <fmt/core.h>

#include <thread>

#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "operator_session.hpp"

namespace farheap::cli {
namespace {

int conclude(const Access& access, const Json& answer, const std::string& sentence) {
  if (!printed_as_json(access, answer)) fmt::print("{}\n", sentence);
  return kExitOk;
}

/// An address passes to the next server that starts there, and a call may be repeated.
Json id_of_server(const Access& access, const std::string& name) {
  return call(access, "server.show", {{"server", name}})["id"];
}

}  // namespace

int init_pool(const Access& access) {
  const Json answer = call(access, "pool.init");
  return conclude(access, answer,
                  fmt::format("The pool is ready, and has {} heaps.", text_of(answer["heaps"])));
}

int drain_server(const Access& access, const DrainOptions& options) {
  const Json id = id_of_server(access, options.server);
  Json server = call(access, "server.drain",
                     {{"server", id}, {"cancel", options.cancel}, {"force", options.force}});
  if (options.cancel) return conclude(access, server, "The server takes shards again.");
  if (!options.wait) return conclude(access, server, "The server is draining.");
  for (Json shown; server["shards"] > 0;) {
    if (server["draining"] == false) throw Error("the drain was cancelled");
    if (server.value("lacks_room", false)) {
      throw Error(fmt::format(
          "no other server has room for the {} shards that are left; the drain goes on when one "
          "has, unless it is cancelled",
          text_of(server["shards"])));
    }
    if (server.value("awaits_return", false)) {
      throw Error(fmt::format(
          "the server is not running, and other servers have all of its shards; bring it back to "
          "end the drain, or give it up with `farheap server forget {}`",
          text_of(id)));
    }
    if (shown != server["shards"])
      fmt::print(stderr, "{} shards left\n", text_of(server["shards"]));
    shown = server["shards"];
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    server = call(access, "server.show", {{"server", id}, {"confirmed", true}});
    if (server.value("replaced", false)) {
      throw Error("the server has restarted, which ended its drain; drain it again");
    }
  }
  // Its shards may have been repaired before it was back.
  if (server["draining"] == false) {
    throw Error("the drain was cancelled, or the server has ended; drain it again if it returns");
  }
  return conclude(access, server, "The server holds nothing, and can be stopped.");
}

int forget_server(const Access& access, const std::string& server) {
  const Json answer = call(access, "server.forget", {{"server", id_of_server(access, server)}});
  return conclude(access, answer,
                  answer.value("stored", true)
                      ? "The server counts as gone."
                      : "The server counts as gone. Repeat this if the leader changes while the "
                        "pool is still WAITING.");
}

int new_secret(const std::string& file) {
  transport::Credentials::generate_pool_secret().save(file);
  fmt::print("Wrote {}. Give it to servers, coordinators and operators only.\n", file);
  return kExitOk;
}

int write_tenant_key(const Access& access, const std::string& tenant, bool only_reads,
                     const std::string& file) {
  load_secret(access).for_tenant(tenant);  // Refuses a bad name.
  load_keys(access).newest_key(transport::Identity{tenant, only_reads}.key_name()).save(file);
  fmt::print("Wrote {}. Programs with FARHEAP_KEY_FILE set to it {} {}'s {}heaps.\n", file,
             only_reads ? "can only read" : "open", tenant, only_reads ? "published " : "");
  return kExitOk;
}

int list_tenants(const Access& access) {
  const Json tenants = call(access, "tenant.list");
  if (printed_as_json(access, tenants)) return kExitOk;
  Table table{{"TENANT", "HEAPS", "USED", "QUOTA", "READS/S", "WRITES/S", "PAGES/S"}};
  for (const Json& tenant : tenants) {
    table.push_back({text_of(tenant["name"]), text_of(tenant["heaps"]),
                     size_of(tenant["committed_bytes"]), size_of(tenant["quota_bytes"])});
    for (const char* rate : {"reads_per_s", "writes_per_s", "pages_per_s"})
      table.back().push_back(text_of(tenant.value(rate, Json())));
  }
  fmt::print("{}", format_table(table));
  return kExitOk;
}

int set_quota(const Access& access, const std::string& tenant, const std::string& size) {
  // A name that no key can have would be a quota on nobody.
  load_secret(access).for_tenant(tenant);
  const Json bytes = size == "none" ? Json() : Json(parse_bytes(size));
  return conclude(
      access, call(access, "tenant.quota", {{"tenant", tenant}, {"bytes", bytes}}),
      fmt::format("The quota of {} is {}.", tenant, bytes.is_null() ? size : size_of(bytes)));
}

}  // namespace farheap::cli
